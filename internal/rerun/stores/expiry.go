package stores

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/query/protocols"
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

// redisCounts answer 0 if they find nothing. For others, such as ZRANK, that is a hit.
var redisCounts = setOf("del exists hdel hexists hlen llen scard sismember srem strlen unlink xlen zcard zcount zrem")

// findLifetime notes what a command of Redis and its answer show of when its key ends.
func (o *op) findLifetime(name string, args [][]byte, answer protocols.RESP) {
	form, at := expiryOptions[expiryCommands[name]], 1
	keeps, onlyIfAbsent := false, false
	for i := map[string]int{"set": 2, "getex": 1}[name]; i > 0 && i < len(args); i++ {
		option := strings.ToLower(string(args[i]))
		keeps, onlyIfAbsent = keeps || option == "keepttl", onlyIfAbsent || option == "nx"
		if expiryOptions[option].unit != 0 {
			form, at = expiryOptions[option], i+1
		}
	}
	if form.unit != 0 && at < len(args) {
		const longest = 1 << 60
		n, _ := strconv.ParseInt(string(args[at]), 10, 64) // the server refuses what is not a number
		o.expires = min(max(n, 0), longest/form.unit) * form.unit
		if form.absolute {
			o.expires -= o.call.Clock
		}
		o.expires = max(o.expires, 1)
	}
	said := string(answer.Kind) + string(answer.Text)
	switch name {
	case "set", "setex", "psetex", "mset":
		o.setsLifetime = o.blind || said == "+OK" && !keeps
		o.findsNothing = said == "+OK" && onlyIfAbsent
	case "expire", "pexpire", "expireat", "pexpireat":
		o.setsLifetime = len(args) == 2 || said == ":1"
	case "del", "getdel", "getset", "persist", "unlink":
		o.setsLifetime = true
	case "incr", "lpush", "rpush", "setnx":
		o.setsLifetime = said == ":1" // the key is new
		o.findsNothing = o.setsLifetime
	case "hset", "hsetnx", "zadd": // it added every pair
		o.findsNothing = said == ":"+strconv.Itoa((len(args)-1)/2)
	case "sadd":
		o.findsNothing = said == ":"+strconv.Itoa(len(args)-1)
	case "incrby", "hincrby":
		o.findsNothing = len(args) > 0 && said == ":"+string(args[len(args)-1])
	case "hmset", "publish", "subscribe", "unsubscribe":
		o.findsNothing = true
	}
	isEmpty := strings.ContainsRune("_*%~", rune(answer.Kind)) && len(answer.Items) == 0
	o.findsNothing = o.findsNothing || isEmpty && name != "set" && name != "exec" || said == "+none" || said == ":0" && redisCounts[name]
	o.setsLifetime = o.setsLifetime || o.findsNothing && (name == "get" || name == "exists")
}

// mayHaveExpired reports whether a key of a recorded command may have ended between its time and its new one, with nothing in the recording to say when.
func (c *comparison) mayHaveExpired(twin *op, sent int64) bool {
	if twin.verb != commands || sent > twin.call.Sent && twin.findsNothing {
		return false
	}
	return c.hasUnknownLifetime(twin, sent)
}

// hasUnknownLifetime reports whether a key of a recorded command, which is now sent at another time, may have a time to live that the recording does not set.
func (c *comparison) hasUnknownLifetime(twin *op, sent int64) bool {
	was := twin.call.Sent
	isKnown := func(key string) bool {
		return slices.ContainsFunc(c.lifetimes[key], func(o *op) bool {
			return lifetime(o.call).to <= min(was, sent) && !c.unknownWriteIn(span{o.call.Sent, max(was, sent)})
		})
	}
	return slices.ContainsFunc(twin.scope.tables, func(key string) bool { return !isKnown(key) })
}

// redisAdders may answer alike whether or not their key exists, and keep its time to live if it does.
var redisAdders = setOf("hincrby hmset hset hsetnx incrby sadd zadd")

// mayOutliveKey reports whether what a late write adds may now survive an unseen expiry, which took it away before a recorded command.
// That command then found nothing, or else another write had made the key again.
func (c *comparison) mayOutliveKey(w *write, o *op) bool {
	if w.twin == nil || !redisAdders[w.statement] || w.shift < 0 || !c.isLateOrEarly(w) || !o.scope.overlaps(w.scope) || !c.hasUnknownLifetime(w.twin, w.call.Sent) {
		return false
	}
	return o.findsNothing || o.in.explicit || o.verb != commands || holdsNull(o.call.Answer) ||
		slices.ContainsFunc(c.writesIn(span{w.held[0].from, o.call.Sent}), func(other *write) bool {
			return other != w && other.twin != nil && other.twin != o && other.scope.overlaps(w.scope) && !strings.Contains(other.statement, "expire")
		})
}

// holdsNull reports whether an answer of Redis lists something as missing, as that to HMGET may.
func holdsNull(answer []byte) bool {
	values, _ := redisValues(answer)
	return slices.ContainsFunc(values, func(v protocols.RESP) bool {
		return slices.ContainsFunc(v.Items, func(item protocols.RESP) bool {
			return item.Kind == '_' || item.Kind == ':' && string(item.Text) == "0"
		})
	})
}

// unknownWriteIn reports whether the recording has a write that is not understood in a span.
func (c *comparison) unknownWriteIn(s span) bool {
	return slices.ContainsFunc(c.writesIn(s), func(w *write) bool { return w.scope.tables == nil })
}

// mayFollowUp reports whether a recorded request in no known protocol may be about something that an earlier one made, and that
// may expire, such as a hold or a token. Of HTTP it may only if the two share an id.
func (c *comparison) mayFollowUp(call *Call) bool {
	ids := slices.DeleteFunc(MessageWords(call.Request), func(word string) bool { return !strings.ContainsAny(word, "0123456789") })
	isHTTP := httpRoute.Match(call.Request)
	return slices.ContainsFunc(c.Recorded, func(earlier *Call) bool {
		if earlier.Sent >= call.Sent || len(earlier.Request) == 0 {
			return false
		}
		isToken := func(word string) bool { return len(word) >= 8 && bytes.Contains(call.Request, []byte(word)) }
		isID := func(word string) bool { return slices.Contains(ids, word) }
		return !isHTTP || slices.ContainsFunc(MessageWords(earlier.Request), isID) ||
			slices.ContainsFunc(MessageWords(earlier.Answer), func(word string) bool { return isID(word) || isToken(word) })
	})
}
