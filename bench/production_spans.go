package main

import (
	"slices"
	"time"
)

// A span is a stretch of time.
type span struct{ From, To time.Time }

func (s span) length() time.Duration { return max(0, s.To.Sub(s.From)) }

func (s span) holds(t time.Time) bool { return !t.Before(s.From) && !t.After(s.To) }

// widened moves both ends outwards, or inwards if by is negative.
func (s span) widened(by time.Duration) span { return span{s.From.Add(-by), s.To.Add(by)} }

func (s span) intersect(other span) span {
	if other.From.After(s.From) {
		s.From = other.From
	}
	if other.To.Before(s.To) {
		s.To = other.To
	}
	return s
}

// divide cuts s into windows of at most some length. One of an epoch or more ends a little after a round of checkpoints,
// so that the next has a short run-up, and its pull need not look back into the epoch before.
func (s span) divide(length, epoch time.Duration) (windows []span) {
	round := epoch / 6
	for s.length() > length {
		next := s.From.Add(length)
		if length >= epoch {
			next = next.Add(-time.Duration(next.Add(-round).UnixNano()) % epoch)
		}
		windows, s.From = append(windows, span{s.From, next.Add(-time.Microsecond)}), next
	}
	return append(windows, s)
}

func (s span) flags() []string {
	return []string{"--from", s.From.Format(time.RFC3339Nano), "--to", s.To.Format(time.RFC3339Nano)}
}

// A level is how much a window has of a process that is not exact.
type level string

const (
	messagesLevel level = "messages"
	missingLevel  level = "missing"
)

// A gap is a time in which a window lacks something of a process, of a host, or with neither named, of all.
type gap struct {
	span
	Host, Process string
	Level         level
	Cause         string
}

type gaps []gap

// of returns the times at which a node is at one of some levels, in order and with no overlaps.
func (all gaps) of(n *instance, levels ...level) (merged spans) {
	var found []span
	for _, g := range all {
		if (g.Host == "" || g.Host == n.Host) && (g.Process == "" || g.Process == n.Name) && slices.Contains(levels, g.Level) {
			found = append(found, g.span)
		}
	}
	slices.SortFunc(found, func(a, b span) int { return a.From.Compare(b.From) })
	for _, s := range found {
		switch last := len(merged) - 1; {
		case last < 0 || s.From.Sub(merged[last].To) > time.Microsecond: // Reprise's spans include both ends
			merged = append(merged, s)
		case s.To.After(merged[last].To):
			merged[last].To = s.To
		}
	}
	return merged
}

// spans do not overlap.
type spans []span

func (all spans) lengthWithin(limits span) (total time.Duration) {
	for _, s := range all {
		total += s.intersect(limits).length()
	}
	return total
}
