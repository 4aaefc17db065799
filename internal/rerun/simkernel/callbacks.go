package simkernel

import (
	"slices"
	"sort"

	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// An outside server of an unknown protocol may do more than answer: it may call back, or write a file. Those come as in the
// recording, even if the request that caused them has moved or is gone. Nothing tells them from other inputs.

// doubtCallbacks makes a guess of every input from the outside that follows a call to some servers which has moved or is gone.
func (w *World) doubtCallbacks(servers []*outsider, requests []*request) {
	sent := map[*stores.Call]int64{}
	for _, r := range slices.Backward(requests) {
		sent[r.Twin] = r.Sent
	}
	for _, server := range servers {
		if server.copy != nil || server.openings[0].Type != abi.Stream || server.talks[0].isWithAbsentPeer() {
			continue
		}
		first := int64(never)
		for _, c := range server.Recorded {
			at, made := sent[c]
			if len(c.Request) > 0 && c.Sent >= w.changedAt && (!made || max(at-c.Sent, c.Sent-at) > w.Tolerance) {
				first = min(first, c.Sent)
			}
		}
		if first < w.until {
			w.doubtInputsAfter(first, server)
		}
	}
}

func (w *World) doubtInputsAfter(from int64, server *outsider) {
	for _, p := range w.processes {
		input := p.nextOutsideInput(from)
		if input >= w.until || len(p.times) == 0 {
			continue
		}
		at := max(sort.Search(len(p.times), func(i int) bool { return p.times[i].time >= input })-1, 0)
		d := p.doubt(p.times[at].seq, server.address, "a request from the outside, or a file, came as in the recording, though it may have come of a request to this server that has moved or is gone")
		d.Remedy = server.remedy()
	}
}

// nextOutsideInput returns when the recording first has the process open a file or hear an outside client, after a time; or never.
func (p *process) nextOutsideInput(after int64) int64 {
	first := int64(never)
	for _, o := range p.Openings {
		if o.Type == abi.File && o.Opened != 0 && !o.Written && o.OpenedAt > after {
			first = min(first, o.OpenedAt)
		}
		for _, x := range o.Exchanges {
			if !o.Dialled() && asks(x) && x.Answers[0].Time > after && !p.world.network.sockets[o].talk.isWired() {
				first = min(first, x.Answers[0].Time)
			}
		}
	}
	return first
}
