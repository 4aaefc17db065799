package stores

import (
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/query/protocols"
)

// The commands of memcached's text protocol that name keys. Any other may touch every key.
var (
	memcachedReads  = setOf("get gets")
	memcachedWrites = setOf("set add replace append prepend cas delete incr decr touch")
)

// memcachedCommands returns the words of each command in a request, with its data last. It reports false unless all of it is such commands.
func memcachedCommands(b []byte) (commands [][]string, ok bool) {
	for len(b) > 0 {
		words, data, size := protocols.NextMemcached(b)
		if size <= 0 || len(words) < 2 || !memcachedReads[words[0]] && !memcachedWrites[words[0]] {
			return nil, false
		}
		if data != nil {
			words = append(words, string(data))
		}
		commands, b = append(commands, words), b[size:]
	}
	return commands, len(commands) > 0
}

// memcachedSession is a decoder. A connection has no state.
type memcachedSession struct{}

func (memcachedSession) setUp(int, []byte) {}

func (memcachedSession) decode(c *Call) (ops []*op, ok bool) {
	commands, ok := memcachedCommands(c.Request)
	for _, words := range commands {
		ops = append(ops, memcachedOp(c, words))
	}
	c.troubled = strings.HasPrefix(string(c.Answer), "SERVER_ERROR")
	return ops, ok
}

func memcachedOp(c *Call, words []string) *op {
	name, shape := words[0], withoutClock([]byte(strings.Join(words, " ")), c.Clock)
	o := &op{call: c, in: &transaction{begin: c, end: c}, text: abridge(shape), shape: shape, statement: name, verb: commands, scope: scope{tables: words[1:]}}
	if memcachedReads[name] {
		return o
	}
	o.writes, o.writesClock, o.scope.tables = true, strings.Contains(shape, clockMark), words[1:2]
	o.blind = name == "set" && string(c.Answer) == "STORED\r\n"
	if at := map[string]int{"set": 3, "add": 3, "replace": 3, "cas": 3, "touch": 2}[name]; at > 0 && at < len(words) {
		o.expires = MemcachedLifetime(words[at], c.Clock)
	}
	return o
}

// MemcachedLifetime returns how long after a clock's reading a key expires, in µs, or 0 if it never does.
func MemcachedLifetime(text string, clock int64) int64 {
	const longestRelative = 30 * 24 * 3600       // s; a greater number is a date
	seconds, _ := strconv.ParseInt(text, 10, 32) // the server refuses what is not a number
	switch {
	case seconds == 0:
		return 0
	case seconds > longestRelative:
		return max(seconds*1e6-clock, 1)
	}
	return max(seconds*1e6, 1)
}
