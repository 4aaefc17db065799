package simkernel

import (
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// An outside server of an unknown protocol may do more than answer: it may call back, write a file, or write to a store. Those come as in the
// recording, even if the request that caused them has moved or is gone. Nothing tells them from other inputs.

// doubtCallbacks makes a guess of every input from the outside that follows a call to some servers which has moved or is gone.
func (w *World) doubtCallbacks(servers []*outsider, requests []*request) {
	sent := map[*stores.Call]int64{}
	for _, r := range slices.Backward(requests) {
		sent[r.Twin] = r.Sent
	}
	for _, server := range servers {
		if server.copy != nil || server.isResolver() || server.talks[0].isWithAbsentPeer() {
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

// isResolver reports whether the server is one of DNS, whose queries change nothing.
func (o *outsider) isResolver() bool { return strings.HasSuffix(o.address, ":53") }

func (w *World) doubtInputsAfter(from int64, server *outsider) {
	for _, p := range w.processes {
		input := p.nextOutsideInput(from)
		if input >= w.until || len(p.times) == 0 {
			continue
		}
		d := p.doubt(p.seqAt(input), server.address, "a request from the outside, a file or a store's answer came as in the recording, though it may have come of a request to this server that has moved or is gone")
		d.Remedy = server.remedy()
	}
}

// nextOutsideInput returns when the recording first has the process open a file, or hear an outside client or a store with no copy, after a time; or never.
func (p *process) nextOutsideInput(after int64) int64 {
	first := int64(never)
	for _, o := range p.Openings {
		if o.Type == abi.File && o.Opened != 0 && !o.Written && o.OpenedAt > after {
			first = min(first, o.OpenedAt)
		}
		for _, x := range o.Exchanges {
			if !asks(x) || x.Answers[0].Time <= after {
				continue
			}
			t := p.world.network.sockets[o].talk
			isStore := t != nil && t.with != nil && t.with.Protocol != stores.Unknown && t.with.copy == nil
			if isStore || !o.Dialled() && !t.isWired() {
				first = min(first, x.Answers[0].Time)
			}
		}
	}
	return first
}

// doubtReadersOfFiles is the reverse. Such a server may read a recorded process's files, so its answers are guesses once one has changed at another time.
func (w *World) doubtReadersOfFiles() {
	var servers []*outsider
	for _, address := range slices.Sorted(maps.Keys(w.outside)) {
		if o := w.outside[address]; o.Protocol == stores.Unknown && o.copy == nil && !o.isResolver() {
			servers = append(servers, o)
		}
	}
	first, writer := int64(never), ""
	for _, p := range w.processes {
		if len(servers) == 0 || !p.leftLog {
			continue
		}
		if at := p.firstMovedChange(); at < first {
			first, writer = at, p.Process.Name
		}
	}
	for _, o := range servers {
		for _, t := range o.talks {
			for _, r := range t.requests {
				if i := slices.IndexFunc(r.Reads, func(read stores.Read) bool { return read.Time > first }); i >= 0 {
					why := "it answered as in the recording, though it may read a file that " + writer + " has changed at another time"
					t.socket.owner.doubt(r.Reads[i].Seq, o.address, why).Remedy = o.remedy()
				}
			}
		}
	}
}

// firstMovedChange returns the earliest time at which only one of the two runs has the process change a file, or never.
func (p *process) firstMovedChange() int64 {
	first := int64(never)
	runs := [2][]int64{p.ChangeTimes(p.leftAt), p.disk.changedAt}
	for i, times := range runs {
		others := runs[1-i]
		for _, at := range times {
			next, _ := slices.BinarySearch(others, at)
			isNear := func(other int64) bool {
				return stores.Move(at, other, p.Tempo.Stalled(min(at, other), max(at, other))) <= p.world.Tolerance
			}
			if !slices.ContainsFunc(others[max(next-1, 0):min(next+1, len(others))], isNear) {
				first = min(first, at)
				break
			}
		}
	}
	return first
}

// isOutput reports whether f is the process's standard output or error.
func (p *process) isOutput(f *file) bool {
	return slices.ContainsFunc([]int32{1, 2}, func(fd int32) bool {
		h, ok := p.descriptors[fd].(*handle)
		return ok && h.file == f
	})
}
