package protocols

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
)

// A line of text could be anyone's, so only the commands with data or keys begin a session.
var memcachedStart = regexp.MustCompile(`^((set|add|replace|append|prepend|cas) \S+ \d+ -?\d+ \d+( \d+)?|(gets?|gats? -?\d+)( \S+)+|delete \S+|(incr|decr|touch) \S+ \d+)( noreply)?\r\n`)

// memcachedKeys matches the start of a longer line, which only a read of many keys has. A key is at most 250 bytes.
var memcachedKeys = regexp.MustCompile(`^(gets?|gats? -?\d+)( [^\x00-\x20]{1,250})+ ?$`)

func beginsMemcached(b []byte) bool {
	const longLine = 2 << 10 // less than a client's buffer, which may cut the line anywhere
	return memcachedStart.Match(b[:min(len(b), maxText)]) || len(b) >= longLine && memcachedKeys.Match(b[:longLine])
}

var (
	memcachedStores = setOf("set add replace append prepend cas")
	memcachedOthers = setOf("get gets gat gats delete incr decr touch version stats flush_all quit")
)

// memcached decodes the classic text protocol. Answers come in the order of their commands.
type memcached struct{ pending []*Operation }

// NextMemcached returns the words of the line that b begins with, and any data that follows it.
func NextMemcached(b []byte) (words []string, data []byte, size int) {
	line, rest, found := bytes.Cut(b, []byte("\r\n"))
	if !found {
		return nil, nil, 0
	}
	words = strings.FieldsFunc(string(line), func(r rune) bool { return r == ' ' }) // a key may hold any other space
	var length string
	switch {
	case len(words) == 0:
		return nil, nil, malformed
	case memcachedStores[words[0]] && len(words) > 4:
		length = words[4]
	case words[0] == "VALUE" && len(words) > 3:
		length = words[3]
	default:
		return words, nil, len(line) + 2
	}
	n, err := strconv.ParseUint(length, 10, 31)
	switch {
	case err != nil:
		return nil, nil, malformed
	case len(rest) < int(n)+2:
		return nil, nil, 0
	}
	return words, rest[:n], len(line) + int(n) + 4
}

func (c *memcached) request(b []byte, m *message) int {
	words, data, size := NextMemcached(b)
	if size <= 0 {
		return size
	}
	if !memcachedStores[words[0]] && !memcachedOthers[words[0]] || len(c.pending) > maxPending {
		return malformed
	}
	o := &Operation{Protocol: Memcached, Verb: strings.ToUpper(words[0]), Answered: words[len(words)-1] == "noreply"}
	line := []byte(strings.Join(words, " "))
	if data != nil {
		line = append(append(line, ' '), data...)
	}
	m.asks(o, line)
	if !o.Answered {
		c.pending = append(c.pending, o)
	}
	return size
}

func (c *memcached) answer(b []byte, m *message) int {
	words, data, size := NextMemcached(b)
	if size <= 0 {
		return size
	}
	if len(c.pending) == 0 {
		return malformed
	}
	switch o := c.pending[0]; {
	case data != nil:
		m.answers(o, append([]byte(words[1]+"="), data...))
	case words[0] == "STAT":
		m.answers(o, b[:size-2])
	default:
		line := b[:size-2]
		if words[0] == "END" && o.Answer == "" {
			line = []byte("(miss)")
		} else if words[0] == "END" {
			line = nil
		}
		m.answers(o, line)
		o.Answered, o.Failed, o.Outcome = true, strings.HasSuffix(words[0], "ERROR"), o.Answer
		c.pending = c.pending[1:]
	}
	return size
}
