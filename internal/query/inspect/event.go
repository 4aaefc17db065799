// Package inspect answers the questions that every front end asks of a window: what happened, in
// what order, and why.
package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/schema"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// HasRecordedPeer reports whether an event is linked to a recorded process.
func (e *Event) HasRecordedPeer() bool { return e.Peer != "" && e.Peer != unknownPeer && !e.Outside }

// Outside is the name of every peer that is not recorded, unless the operator has named it.
const Outside = "outside"

// An Event is a record as an engineer sees it.
type Event struct {
	ID      format.EventID `json:"id"`
	Process string         `json:"process"` // the topology's name
	Kind    Kind           `json:"kind"`
	Time    time.Time      `json:"time"`             // hybrid logical time, which respects causes
	Wall    time.Time      `json:"wall_time"`        // what the process's own clock said, which need not
	RunUp   bool           `json:"run_up,omitempty"` // it is before the window's From
	// OrderUncertain says, in a list, that a cause of this event may have passed outside the record and be listed later.
	OrderUncertain bool `json:"order_uncertain,omitempty"`
	// WaitedFrom is set, in a list, for a line that waited for its reader. That may have had it at any time since.
	WaitedFrom time.Time `json:"waited_from,omitzero"`
	// Unconfirmed marks a write that may never have been made, since its process was killed or stopped just then.
	Unconfirmed bool `json:"unconfirmed,omitempty"`

	// For whatever passes through a socket. Method is empty unless the message is an RPC's, or has a Protocol.
	Peer   string  `json:"peer,omitempty"`
	Method *string `json:"method,omitempty"`
	Reply  bool    `json:"reply,omitempty"`
	Bytes  int64   `json:"bytes,omitempty"`
	FD     int32   `json:"descriptor,omitempty"` // for a read or a write
	// Outside says that the Peer is not recorded. Such a peer, and one that is unknown, has an address if the log holds that.
	Outside     bool   `json:"outside,omitempty"`
	PeerAddress string `json:"peer_address,omitempty"`
	// Tag, for what came from a recorded peer with no tag, is "lost" if a tag had named that peer, and otherwise "none".
	Tag string `json:"tag,omitempty"`

	// Protocol is that of a store or a queue. Method then names the operations that the event carried, and Verbs does so without their tables.
	Protocol protocols.Protocol `json:"protocol,omitempty"`
	Verbs    string             `json:"-"`

	Text   *string `json:"text,omitempty"`   // for an output: what a replay wrote
	Detail string  `json:"detail,omitempty"` // for the other kinds: a summary

	Segment *window.Segment `json:"-"`
	Record  abi.Record      `json:"-"`
}

// Stamp is the event's place in the stored order.
func (e *Event) Stamp() causal.Stamp { return stamp(e.Segment, &e.Record) }

func stamp(s *window.Segment, r *abi.Record) causal.Stamp {
	return causal.Stamp{ID: causal.ID{Process: uint64(s.Process.ID), Seq: r.Seq}, Time: r.Time}
}

// A Kind is the name of a sort of event.
type Kind string

// The kinds that code refers to.
const (
	Send    Kind = "send"
	Deliver Kind = "deliver"
	Output  Kind = "output"
	Fault   Kind = "fault"
)

// UsualKinds are those that tell a process's story. The others are its machinery.
var UsualKinds = []Kind{Send, Deliver, "timer", Fault, Output, "signal", "start", "exit", "checkpoint"}

var kinds = [...]Kind{
	abi.Start: "start", abi.Checkpoint: "checkpoint", abi.Hole: "hole", abi.Exit: "exit", abi.Clock: "clock",
	abi.Timer: "timer", abi.Poll: "poll", abi.Signal: "signal", abi.Syscall: "syscall", abi.Pending: "pending",
	abi.Write: "write", abi.Read: "read", abi.Output: Output, abi.Send: Send, abi.Deliver: Deliver, abi.Fault: Fault,
}

// KindOf names a record's kind. On a connection that carries no RPCs, each write and read is a message.
func KindOf(r *abi.Record) Kind {
	switch {
	case format.IsDelivery(r):
		return Deliver
	case r.Kind == abi.Write && r.Flags&abi.Carrier == 0:
		return Send
	case r.ListsFaults():
		return kinds[abi.Poll]
	case int(r.Kind) >= len(kinds) || r.Kind == 0:
		return Kind(fmt.Sprint("kind-", int(r.Kind)))
	}
	return kinds[r.Kind]
}

// ParseKind checks the name of a kind.
func ParseKind(name string) (Kind, error) {
	if slices.Contains(kinds[1:], Kind(name)) {
		return Kind(name), nil
	}
	return "", fmt.Errorf("%q is not a kind of event: the kinds are %s", name, strings.Trim(fmt.Sprint(kinds[1:]), "[]"))
}

// An Inspector answers questions about one window. It is safe for concurrent use.
type Inspector struct {
	*window.Window
	links  *links.Table
	clocks func() []uint64

	types map[*window.Process]*schema.Schema // in place of schemas, if the window has no binaries

	processClocks func() []window.Clock
	schemas       sync.Map    // for each binary, a function that scans it once
	statements    sync.Map    // for each segment, a function that scans its checkpoint once
	waited        sync.Map    // for each segment, a function that finds its waitedLines once
	uncertain     sync.Map    // for each slice of time, a function that finds its uncertainSpans once
	marksAll      atomic.Bool // see willMark
}

// New returns an Inspector.
func New(w *window.Window) *Inspector {
	in := &Inspector{Window: w, links: links.New(w)}
	in.clocks, in.processClocks = sync.OnceValue(in.readClocks), sync.OnceValue(in.ProcessClocks)
	return in
}

// Event returns the event with that id, less its Text.
func (in *Inspector) Event(id format.EventID) (Event, error) {
	s, err := in.Locate(id)
	if err != nil {
		return Event{}, err
	}
	c := in.RecordsFrom(s, id.Seq)
	if !c.Next() {
		return Event{}, c.Err()
	}
	return in.Describe(s, &c.Record), nil
}

// Describe returns the event that a record of a segment stands for, less its Text.
func (in *Inspector) Describe(s *window.Segment, r *abi.Record) Event {
	e := Event{
		ID: s.Process.Event(r.Seq), Process: s.Process.Name, Kind: KindOf(r),
		Time: window.Time(r.Time), Wall: window.Time(r.Mono + r.Wall), RunUp: in.IsRunUp(s.Process, r.Seq, r.Time),
		Unconfirmed: in.Window.Unconfirmed(s, r), Segment: s, Record: *r,
	}
	switch r.Kind {
	case abi.Send, abi.Deliver:
		in.namePeer(&e)
		e.Method, e.Reply = new(string(r.Data)), r.Flags&abi.Reply != 0
	case abi.Write, abi.Read:
		in.namePeer(&e)
		e.Method, e.Bytes, e.FD = new(""), r.Result, r.FD
	case abi.Output:
		e.Bytes = r.Result
	case abi.Fault:
		if r.ListsFaults() {
			break
		}
		detail, method, _ := strings.Cut(string(r.Data), "\n")
		if e.Detail = detail; r.Op == abi.OpDeliver || r.Conn != 0 || r.Peer != 0 {
			in.namePeer(&e)
			e.Reply = r.Flags&abi.Reply != 0
		}
		if e.Peer != "" || method != "" {
			e.Method = &method
		}
	case abi.Checkpoint:
		e.Detail = fmt.Sprint("epoch ", r.Result)
	case abi.Signal:
		e.Detail = signalName(r.Result)
	case abi.Exit:
		if e.Detail = fmt.Sprint("code ", r.Result); r.Result < 0 {
			e.Detail = signalName(-r.Result)
		}
		if r.Flags&abi.LibraryOnly != 0 && r.Op != abi.OpExit {
			e.Detail = "by a panic, a signal or C code"
		}
	case abi.Syscall:
		e.Detail = fmt.Sprintf("call %d on descriptor %d returned %d", r.Op, r.FD, r.Result)
		if r.Op == abi.OpPages {
			e.Detail = fmt.Sprintf("touched %d bytes of a mapped file, from offset %d", r.Result, r.Offset)
		}
		if r.Op == abi.OpMade {
			e.Detail = fmt.Sprintf("the write of event %d returned", r.Sent)
		}
		if r.Op == abi.OpWithdrawn {
			e.Detail = fmt.Sprintf("the call of event %d was refused or cut short, as the next event has it", r.Sent)
		}
	}
	if (r.Kind == abi.Read || r.Kind == abi.Deliver) && r.Flags&(abi.Tagged|abi.Headed) == 0 && !e.Outside {
		e.Tag = "lost"
		if r.Peer == 0 {
			e.Tag = "none"
		}
	}
	return e
}

func signalName(n int64) string {
	return cmp.Or(unix.SignalName(unix.Signal(n)), fmt.Sprint("signal ", n))
}

// LinkingMessages returns some events as a History lists those that do not hold its text.
func (in *Inspector) LinkingMessages(ids []format.EventID) (messages []Message, err error) {
	for _, id := range ids {
		e, err := in.Event(id)
		if err == nil {
			err = in.MarkOrder(&e)
		}
		if err != nil {
			return nil, err
		}
		messages = append(messages, Message{Event: e, Linking: true})
	}
	return messages, in.addLinks(messages)
}
