package stores

import (
	"strconv"
	"strings"
)

// An expiryForm says how a number gives the end of a key.
type expiryForm struct {
	unit     int64 // in µs
	absolute bool
}

// expiryOptions are those of SET and GETEX, and expiryCommands take the number after their key.
var (
	expiryOptions  = map[string]expiryForm{"ex": {1e6, false}, "px": {1e3, false}, "exat": {1e6, true}, "pxat": {1e3, true}}
	expiryCommands = map[string]string{"expire": "ex", "setex": "ex", "pexpire": "px", "psetex": "px", "expireat": "exat", "pexpireat": "pxat"}
)

// findExpiry notes the time to live that a command of Redis gives its key.
func (o *op) findExpiry(name string, args [][]byte) {
	form, at := expiryOptions[expiryCommands[name]], 1
	for i := map[string]int{"set": 2, "getex": 1}[name]; i > 0 && i < len(args); i++ {
		if option := expiryOptions[strings.ToLower(string(args[i]))]; option.unit != 0 {
			form, at = option, i+1
		}
	}
	if form.unit == 0 || at >= len(args) {
		return
	}
	const longest = 1 << 60
	n, _ := strconv.ParseInt(string(args[at]), 10, 64) // the server refuses what is not a number
	o.expires = min(max(n, 0), longest/form.unit) * form.unit
	if form.absolute {
		o.expires -= o.call.Clock
	}
	o.expires = max(o.expires, 1)
}
