package preamble

import (
	"sync/atomic"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
)

// Redis's answers do not name their commands. A reader who joins a connection at a checkpoint cannot tell one that is in lock step
// from one that always has another command in flight. So commands and answers are counted, and each write that is made
// while an answer is awaited is marked with abi.Overlaps.
//
// Invariant: a write with no mark has no earlier command unanswered. An answer is counted only after its read, so a mark may be needless.

// A pipeline counts one connection's commands that await answers.
type pipeline struct {
	awaited           atomic.Int64
	marks             uint32 // so far
	commands, answers valueCounter
}

var overlaps = []byte(abi.Overlaps)

func (p *pipeline) see(fd int, b []byte) {
	if p.awaited.Load() > 0 {
		p.marks++
		q := port.Message{Call: port.Call{Op: abi.OpBody}, Seq: abi.StatementOf}
		q.Args[0], q.Args[1] = uintptr(fd), uintptr(p.marks) // the messages level logs only one part with each digest
		Show(q, "", overlaps)
	}
	if n := p.commands.count(b, true); n > 0 {
		p.awaited.Add(n)
	}
}

func (p *pipeline) hear(b []byte) {
	n := p.answers.count(b, false)
	if n == 0 {
		return
	}
	if left := p.awaited.Add(-n); left < 0 { // a subscriber's messages look like answers in version 2 of the protocol
		p.awaited.Add(-left)
	}
}

// A valueCounter follows the framing of one direction, and passes over the bytes of strings.
type valueCounter struct {
	owed   int  // how many items the value lacks, with the one that is under way; 0 between values
	skip   int  // how many bytes that item's string lacks
	kind   byte // of the line that is under way, or 0
	number int  // in that line so far, or -1 for a null
	items  int  // how many the value has begun
	pushed bool // it is no answer, or a command that gets none
}

// count returns how many commands or answers end in some bytes.
func (c *valueCounter) count(b []byte, areCommands bool) (ended int64) {
	const largest = 1 << 40
	for len(b) > 0 {
		next := b[0]
		if skip := min(c.skip, len(b)); skip > 0 {
			if b, c.skip = b[skip:], c.skip-skip; c.skip > 0 {
				break
			}
		} else if b = b[1:]; c.kind == 0 {
			if c.owed <= 0 {
				c.owed, c.items, c.pushed = 1, 0, next == '>'
			}
			c.kind, c.number, c.items = next, 0, c.items+1
			continue
		} else if next != '\n' {
			if next == '-' {
				c.number = -1
			} else if next-'0' <= 9 && c.number >= 0 && c.number < largest {
				c.number = 10*c.number + int(next-'0')
			}
			continue
		} else if c.endLine(b, areCommands); c.skip > 0 {
			continue
		}
		if c.owed--; c.owed == 0 && !c.pushed {
			ended++
		}
	}
	return ended
}

// endLine takes the end of an item's first line, which rest follows.
func (c *valueCounter) endLine(rest []byte, isCommand bool) {
	const subscribe = "subscribe"
	kind, n := c.kind, c.number
	if c.kind = 0; n < 0 {
		return
	}
	switch kind {
	case '$', '!', '=':
		c.skip = n + len("\r\n")
		if isCommand && c.items == 2 && n >= len(subscribe) && n <= len(rest) {
			c.pushed = isNamed(rest[n-len(subscribe):n], subscribe)
		}
	case '*', '~', '>':
		c.owed += n
	case '%':
		c.owed += 2 * n
	case '|': // attributes, and then the value that they are about
		c.owed += 2*n + 1
	}
}
