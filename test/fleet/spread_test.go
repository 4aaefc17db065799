package fleet

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A parting is the first event of a process that differs between two runs.
type parting struct{ Event, Process string }

// followSpread checks that each process parts from its log only where a chain of messages leads
// from the change: to what it had read before, or to what it reads now.
//
// The future is built up a process at a time, since one link of a chain may be a message that
// no longer comes, which only the original has, and the next a new one, which only the rerun has.
func (f *fleet) followSpread(original, changed string, spread []parting) {
	reached := map[string]string{spread[0].Process: spread[0].Event}
	for _, p := range spread[1:] {
		var causes []string
		for _, path := range []string{original, changed} {
			for _, in := range f.inputsAt(path, p.Process, p.Event) {
				if len(causes) == 0 && f.comesOf(reached, path, in) {
					causes = append(causes, in.ID)
				}
			}
		}
		if len(causes) == 0 {
			f.Errorf("%s differs, though nothing that it takes in there, in either run, comes of the change", p.Event)
		}
		reached[p.Process] = slices.MinFunc(append(causes, p.Event), func(a, b string) int { return f.number(a) - f.number(b) })
	}
}

// comesOf reports whether an input follows from the events at which the change has reached other processes.
func (f *fleet) comesOf(reached map[string]string, path string, in message) bool {
	ofTheChange := func(read message) bool {
		cause := reached[read.Peer]
		return cause != "" && one[struct{ Relation string }](f, f.ok("why", path, cause, read.ID)).Relation == "before"
	}
	if in.Kind == "read" {
		return ofTheChange(in)
	}
	// A connection has no tag until it carries something. So a changed process must have
	// dialled about then, and the first bytes to come over this very connection must be its.
	// Only if none ever come will its bytes over another do.
	_, later := f.eventsAround(path, in.Process, in.ID)
	if first, ok := firstRead(in, later); ok {
		later = []message{first}
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(reached)), func(process string) bool {
		_, since := f.eventsAround(path, process, reached[process])
		return slices.ContainsFunc(since, func(m message) bool {
			return strings.HasPrefix(m.Detail, connects) && m.Time.Sub(in.Time).Abs() < blur
		}) && slices.ContainsFunc(later, func(m message) bool { return m.Kind == "read" && m.Peer == process && ofTheChange(m) })
	})
}

// How events describes three system calls.
const closes, connects, accepts = "call 3 ", "call 42 ", "call 288 "

// firstRead finds, among later events, the first bytes of the connection that an accept returned.
func firstRead(accept message, later []message) (message, bool) {
	_, descriptor, _ := strings.Cut(accept.Detail, "returned ")
	for _, m := range later {
		if strings.HasPrefix(m.Detail, closes+"on descriptor "+descriptor+" ") {
			break
		}
		if m.Kind == "read" && strconv.Itoa(m.Descriptor) == descriptor {
			return m, true
		}
	}
	return message{}, false
}

func (f *fleet) number(event string) int {
	n, err := strconv.Atoi(event[strings.LastIndex(event, ".")+1:])
	f.must(err)
	return n
}

// eventsAround lists a process's dealings with the kernel before an event, and from it on.
func (f *fleet) eventsAround(path, process, event string) (before, from []message) {
	all := list[message](f, f.ok("events", path, "--kind", "read,poll,syscall", "--process", process))
	i, _ := slices.BinarySearchFunc(all, f.number(event), func(m message, n int) int { return f.number(m.ID) - n })
	return all[:i], all[i:]
}

// inputsAt lists the bytes and connections that a process takes from an event on, until it next looks for more.
// It adds those that it took since it last looked: a changed sender can make the same write under the same
// number, and then the read that brings the change is just as it was, and only what follows it differs.
func (f *fleet) inputsAt(path, process, event string) []message {
	before, from := f.eventsAround(path, process, event)
	var ahead, behind []message
	for _, m := range from {
		if m.Kind == "poll" && len(ahead) > 0 {
			break
		}
		if isInput(m) {
			ahead = append(ahead, m)
		}
	}
	for _, m := range slices.Backward(before) {
		if m.Kind == "poll" {
			break
		}
		if isInput(m) {
			behind = append(behind, m)
		}
	}
	slices.Reverse(behind)
	return append(behind, ahead...)
}

func isInput(m message) bool {
	return m.Kind == "read" || strings.HasPrefix(m.Detail, accepts) && !strings.Contains(m.Detail, "returned -")
}
