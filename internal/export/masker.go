package export

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/export/mask"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/inspect"
	"reprise.dev/reprise/internal/window"
)

// A masker masks lines on their way to an encoder.
//
// A value may follow its name in a later write, so each output is masked as a stream. Segments are
// replayed in no order, though, and the state in which one begins is known only when the one before it
// has ended. So the first writes of each segment are held until the end. If a value proves to go on
// beyond those, the export fails with an Overrun.
type masker struct {
	mask    mask.Mask
	next    func(line) error
	outputs map[descriptor]*output
	sockets map[descriptor]*socket
	overrun Overrun // of an earlier attempt
}

// An Overrun is the error of an export in which a masked value went on for so long after a checkpoint
// that some of it may have been written. Export again with it in Options, and those outputs are
// withheld from that checkpoint on. It has that checkpoint's event number for each.
type Overrun map[processOutput]uint64

func (Overrun) Error() string { return "a masked value goes on for too long after a checkpoint" }

type processOutput struct {
	process format.ProcessID
	fd      int32
}

func (d descriptor) output() processOutput { return processOutput{d.segment.Process.ID, d.fd} }

func (m *masker) withholds(d descriptor) bool {
	first, found := m.overrun[d.output()]
	return found && d.segment.First >= first
}

// A descriptor is one direction of one of a segment's descriptors.
type descriptor struct {
	segment *window.Segment
	fd      int32
	kind    inspect.Kind
}

type output struct {
	held      []line
	stream    *mask.Stream // it began at an unknown place, and masks the writes after those that are held
	afterHeld *mask.Stream // its state after the held writes, or nil if there were no more
}

// A socket is masked as if each segment began outside any value. If one did not, the export fails with an Overrun.
type socket struct {
	stream *mask.Stream
	shown  bool // some piece was not withheld
}

// heldWrites bounds the memory of one segment's output.
const heldWrites = 256

func newMasker(m mask.Mask, next func(line) error) *masker {
	return &masker{mask: m, next: next, outputs: map[descriptor]*output{}, sockets: map[descriptor]*socket{}}
}

func (m *masker) add(l line) error {
	if len(m.mask) == 0 {
		return m.next(l)
	}
	isHTTP := method(l.Line) != "" && !strings.HasPrefix(method(l.Line), "/")
	if isHTTP {
		l.Method = new(m.mask.Text(*l.Method))
	}
	if l.Traceparent != "" && m.mask.Text("traceparent") != "traceparent" {
		l.Traceparent = ""
	}
	l.Traceparent = m.mask.Text(l.Traceparent)

	l.metadata = m.metadata(l.metadata)

	key := descriptor{l.Segment, l.Record.FD, l.Kind}
	switch {
	case l.body == "":
	case l.Kind == inspect.Output && m.withholds(key):
		l.body = mask.Withheld(l.body) + "\n"
	case l.Kind == inspect.Output:
		o := m.outputs[key]
		if o == nil {
			o = &output{stream: m.mask.Resume()}
			m.outputs[key] = o
		}
		if len(o.held) == heldWrites && o.afterHeld == nil {
			o.afterHeld = new(*o.stream)
		}
		masked := o.stream.Output(l.body)
		if len(o.held) < heldWrites {
			o.held = append(o.held, l)
			return nil
		}
		l.body = masked
	case l.Kind == inspect.More, l.Call == 0 && m.withholds(key):
		l.body = mask.Withheld(l.body)
	case l.Call == 0:
		s := m.sockets[key]
		if s == nil {
			s = &socket{stream: m.mask.Stream()}
			m.sockets[key] = s
		}
		masked := s.stream.Body(l.body)
		l.body, s.shown = masked, s.shown || masked != mask.Withheld(l.body)
	case isHTTP:
		l.body = m.mask.HTTP(l.body)
	default:
		l.body = m.mask.Body(l.body)
	}
	return m.next(l)
}

// metadata masks lines of "name: value".
func (m *masker) metadata(lines string) (masked string) {
	for line := range strings.Lines(lines) {
		line = strings.TrimSuffix(line, "\n")
		if !strings.Contains(line, ": ") {
			line = mask.Withheld(line)
		}
		masked += m.mask.Field(line) + "\n"
	}
	return masked
}

func compareDescriptors(a, b descriptor) int {
	return cmp.Or(cmp.Compare(a.segment.Process.ID, b.segment.Process.ID), cmp.Compare(a.fd, b.fd), cmp.Compare(a.kind, b.kind), cmp.Compare(a.segment.First, b.segment.First))
}

func (o Overrun) add(d descriptor) {
	if first, found := o[d.output()]; !found || d.segment.First < first {
		o[d.output()] = d.segment.First
	}
}

// socketOverruns finds the pieces that were shown after an earlier segment had ended inside a value.
func (m *masker) socketOverruns() Overrun {
	overrun, inside := Overrun{}, false
	var last descriptor
	for _, key := range slices.SortedFunc(maps.Keys(m.sockets), compareDescriptors) {
		inside = inside && last.output() == key.output() && last.kind == key.kind
		if inside && m.sockets[key].shown {
			overrun.add(key)
		}
		inside, last = inside || m.sockets[key].stream.InsideValue(), key
	}
	return overrun
}

// finish masks the writes that were held, each segment's in the state that the one before it left.
func (m *masker) finish() error {
	keys := slices.SortedFunc(maps.Keys(m.outputs), compareDescriptors)
	var stream *mask.Stream
	overrun := m.socketOverruns()
	for i, key := range keys {
		if key.segment.First == 0 {
			stream = m.mask.Stream()
		} else if i == 0 || keys[i-1].segment.Process != key.segment.Process || keys[i-1].fd != key.fd {
			stream = m.mask.Resume()
		}
		o := m.outputs[key]
		for _, l := range o.held {
			l.body = stream.Output(l.body)
			if err := m.next(l); err != nil {
				return err
			}
		}
		if o.afterHeld == nil {
			continue
		}
		if stream.Outlasts(o.afterHeld) {
			overrun.add(key)
		}
		stream = o.stream
	}
	if len(overrun) > 0 {
		return overrun
	}
	return nil
}
