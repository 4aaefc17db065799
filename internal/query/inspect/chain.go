package inspect

import (
	"iter"
	"slices"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A chain of whole messages is sought among all processes for the first of these times after a
// cause, and among those of the proof and the story for the second.
const widely, narrowly = 500 * time.Millisecond, 20 * time.Second

// A plot is the events of one story. It is empty if no story was asked about.
type plot map[causal.ID]*window.Process

func newPlot(story []Message) plot {
	p := plot{}
	for i := range story {
		p[story[i].Stamp().ID] = story[i].Segment.Process
	}
	return p
}

// lacks reports whether a message is of another story.
func (p plot) lacks(hop causal.Step) bool {
	return len(p) > 0 && p[hop.ID] == nil && p[hop.From] == nil
}

// chain gives x the events by which a reaches b. The proof is in reads and writes, but one of
// those may be a ping, or hold ten RPCs; so a chain of whole messages is shown if one is near.
func (in *Inspector) chain(x *Explanation, a, b Event, proof []causal.Step, story plot) error {
	involved := map[*window.Process]bool{a.Segment.Process: true}
	for _, hop := range proof {
		involved[in.Process(format.ProcessID(hop.Process))] = true
	}
	for _, p := range story {
		involved[p] = true
	}
	scan := &Scan{Window: in.Window, Keep: func(_ *window.Segment, r *abi.Record) bool { return r.Kind == abi.Send || format.IsDelivery(r) }}
	scan.Processes = slices.DeleteFunc(slices.Clone(in.Processes), func(p *window.Process) bool { return !involved[p] })
	for _, within := range []time.Duration{narrowly, widely} {
		until := min(b.Record.Time, a.Record.Time+within.Microseconds())
		if hops, ok := causal.Chain(in.hearings(scan.Records(a.Record.Time, until)), a.Stamp().ID, b.Stamp().ID, story.lacks); ok {
			proof = hops
			break
		}
		scan.Processes = in.Processes
	}
	x.Chain = []Event{a}
	for _, hop := range proof {
		for _, id := range []causal.ID{hop.From, hop.ID} {
			if id == a.Stamp().ID || id == b.Stamp().ID || !in.holds(id) {
				continue
			}
			e, err := in.at(id)
			if err != nil {
				return err
			}
			if x.Chain = append(x.Chain, *e); story.lacks(hop) {
				x.Others = append(x.Others, e.ID)
			}
		}
	}
	x.Chain = append(x.Chain, b)
	return scan.Err
}

// hearings turns deliveries into steps that hear their sends.
func (in *Inspector) hearings(records iter.Seq2[*window.Segment, *abi.Record]) iter.Seq[causal.Step] {
	return func(yield func(causal.Step) bool) {
		for s, r := range records {
			send, known := in.links.Sender(s, r)
			step := causal.Step{Stamp: stamp(s, r), Kind: causal.Hear, From: idOf(send)}
			if known && !yield(step) {
				return
			}
		}
	}
}
