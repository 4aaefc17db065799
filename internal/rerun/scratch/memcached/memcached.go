// Package memcached is the engine for scratch copies of memcached. It takes the classic text protocol.
//
// A cache has no backup, so each key starts as it was first read; see seed.go. Two things are not left to the real server that
// runs the copy: expiry, since it counts seconds by a clock that cannot be set (expiry.go), and the ids of compare-and-swap,
// which it would number afresh (versions.go).
package memcached

import (
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// An Engine is an engine.Engine. A request is one command.
type Engine struct {
	Bindir  string // may be ""
	Lasting engine.Lasting
}

// Protocol is for engine.Engine.
func (*Engine) Protocol() stores.Protocol { return stores.Memcached }

// NeedsWholeWindow is for engine.Engine. A longer history gives more keys a known value.
func (*Engine) NeedsWholeWindow() bool { return true }

// CutRequest is for engine.Engine.
func (*Engine) CutRequest(b []byte) int {
	const binaryMagic = 0x80
	_, _, size := protocols.NextMemcached(b)
	if size < 0 || len(b) > 0 && b[0] == binaryMagic {
		return len(b) // the decoder refuses it
	}
	return size
}

// CutAnswer is for engine.Engine.
func (*Engine) CutAnswer(_, b []byte) (size int, whole bool) {
	a := parseAnswer(b)
	return a.size, a.size > 0
}

// A command is a request, taken apart.
type command struct {
	words []string
	data  []byte
	keys  []string
	// lifetimeAt is the index of the word that gives a time to live, or 0.
	lifetimeAt int
}

// forms has, for each command that a copy takes, its number of words (0 for any), and the index of its time to live.
var forms = map[string]struct{ words, lifetimeAt int }{
	"get": {}, "gets": {}, "version": {words: 1},
	"set": {5, 3}, "add": {5, 3}, "replace": {5, 3}, "cas": {6, 3}, "append": {words: 5}, "prepend": {words: 5},
	"delete": {words: 2}, "incr": {words: 3}, "decr": {words: 3}, "touch": {3, 2},
}

// parseCommand reports false for one that a copy does not take. With noreply, a command has a word too many.
func parseCommand(b []byte) (c command, ok bool) {
	if c.words, c.data, _ = protocols.NextMemcached(b); len(c.words) == 0 {
		return c, false
	}
	form, ok := forms[c.words[0]]
	switch {
	case !ok, form.words != 0 && len(c.words) != form.words:
		return c, false
	case c.reads():
		c.keys = c.words[1:]
	default:
		c.keys, c.lifetimeAt = c.words[1:min(2, len(c.words))], form.lifetimeAt
	}
	return c, true
}

func (c *command) name() string { return c.words[0] }
func (c *command) reads() bool  { return c.name() == "get" || c.name() == "gets" }

// appendLine adds a line, and the data that follows it if it has any.
func appendLine(b []byte, words []string, data []byte) []byte {
	b = append(append(b, strings.Join(words, " ")...), "\r\n"...)
	if data != nil {
		b = append(append(b, data...), "\r\n"...)
	}
	return b
}

// An answer is any items, and then one line.
type answer struct {
	items []item
	last  []string
	size  int // 0 if it is not whole
}

// An item is the words VALUE, key, flags, length and perhaps an id, with the data.
type item struct {
	words []string
	data  []byte
}

func parseAnswer(b []byte) (a answer) {
	for at := 0; ; {
		words, data, size := protocols.NextMemcached(b[at:])
		if at += size; size <= 0 {
			return answer{}
		}
		if words[0] != "VALUE" || data == nil {
			return answer{a.items, words, at}
		}
		a.items = append(a.items, item{words, data})
	}
}

// outcome is the first word of the last line, or "".
func (a *answer) outcome() string {
	if len(a.last) == 0 {
		return ""
	}
	return a.last[0]
}

// item returns a key's, or nil.
func (a *answer) item(key string) *item {
	if i := slices.IndexFunc(a.items, func(it item) bool { return it.words[1] == key }); i >= 0 {
		return &a.items[i]
	}
	return nil
}

func (a *answer) bytes() (b []byte) {
	for _, it := range a.items {
		b = appendLine(b, it.words, it.data)
	}
	return appendLine(b, a.last, nil)
}

func subjectOf(key string) string { return "key " + strconv.Quote(key) }

func decode(r *engine.Request) {
	c, ok := parseCommand(r.Bytes)
	r.Meaning = engine.Meaning{Text: stores.Quote(strings.Join(c.words, " ")), Detail: &c, Values: c.keys}
	if !ok {
		r.Unsupported = "is a command that a scratch copy does not take"
		return
	}
	for _, key := range c.keys {
		r.Subjects = append(r.Subjects, subjectOf(key))
	}
	r.Statement, r.Asks, r.Fixed, r.Repeatable = c.name(), r.Bytes, c.name() == "version", c.reads()
	if !c.reads() {
		r.Changes = r.Subjects
	}
	switch c.name() {
	case "set":
		r.Defines, r.Subjects, r.Asks = r.Subjects, nil, nil
	case "delete":
		r.Defines = r.Subjects
	}
	if lifetime := c.lifetime(r.ClientClock); lifetime != 0 {
		r.Lifetimes = []int64{lifetime}
	}
}

func commandOf(r *engine.Request) *command { return r.Detail.(*command) }
