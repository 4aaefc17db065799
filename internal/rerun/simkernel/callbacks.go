package simkernel

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/baseline"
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
		isStore := func(o *outsider) bool { return o.Protocol != stores.Unknown && o.copy == nil }
		w.doubtInputsAfter(first, server, "a request to this server", server.remedy(), func(o *outsider) bool { return o == nil || isStore(o) })
		w.doubtInputsAfter(server.firstMovedConnection(), server, "a connection to this server", server.remedy(), func(o *outsider) bool { return o == nil || o.copy == nil })
	}
}

// firstMovedConnection returns when one to the server first began or ended at another time, or in only one run; or never.
// That may take or free a lock. In HTTP a connection means nothing, and Consul's port speaks that.
func (o *outsider) firstMovedConnection() int64 {
	first := int64(never)
	if strings.HasSuffix(o.address, registryPort) || slices.ContainsFunc(o.openings, func(c *baseline.Opening) bool { return c.HTTP1 || c.FreeFrom != 0 || c.Type != abi.Stream }) {
		return first
	}
	for _, t := range o.talks {
		p, c := t.socket.owner, t.script
		compare := func(was, is int64) { // either is 0 if that run lacks it
			was, is = cmp.Or(was, never), cmp.Or(is, never)
			from, to := min(was, is), min(max(was, is), p.world.until)
			if from >= p.world.changedAt && from < to && stores.Move(from, to, p.Tempo.Stalled(from, to)) > p.world.Tolerance {
				first = min(first, from)
			}
		}
		switch wasDialled := c.Opened == 0 || p.followed(c.DialSeq); {
		case !p.leftLog:
		case t.dialledAt != 0:
			compare(c.OpenedAt, t.dialledAt)
			compare(c.ClosedAt, t.closedAt)
		case wasDialled:
			compare(c.ClosedAt, t.closedAt)
		case !o.taken[c]:
			compare(c.OpenedAt, 0)
		}
	}
	return first
}

// doubtClientsOfStores is doubtCallbacks for stores, whose unrecorded clients may act on a write. Such a client may be a server that the
// recorded processes call. With no copy nothing is known of them, so it may also call those processes, or write to the store.
func (w *World) doubtClientsOfStores(group []*outsider, movedWrite int64) {
	const what = "a write to this store"
	for _, store := range group {
		if store.copy == nil {
			continue
		}
		moved, isPrivate := store.copy.MovedWrite(w.until)
		w.doubtUndecodedReplicas(store, cmp.Or(moved, never))
		if !isPrivate {
			const remedy = "add only_recorded_clients: true to the store in the file of --scratch, if no other program uses it"
			w.doubtInputsAfter(cmp.Or(moved, never), store, what, remedy, func(o *outsider) bool { return o != nil && o.copy == nil })
		}
	}
	// The writes that a copy has taken are not among the requests, and so seem to be gone.
	if store := group[0]; store.Protocol != stores.Unknown && !slices.ContainsFunc(group, func(o *outsider) bool { return o.copy != nil }) {
		w.doubtInputsAfter(cmp.Or(movedWrite, never), store, what, store.remedy(), func(*outsider) bool { return true })
	}
}

// doubtInputsAfter makes a guess of each process's first input after a time that may come of something which has moved.
// MayAct says that of a server's answers, and given nil, of the outside's requests and of files.
func (w *World) doubtInputsAfter(from int64, server *outsider, what, remedy string, mayAct func(*outsider) bool) {
	if from >= w.until {
		return
	}
	for _, p := range w.processes {
		if input := p.nextOutsideInput(from, mayAct); input < w.until && len(p.times) > 0 {
			why := "the outside said or wrote what it did in the recording, though that may have come of " + what + " that has moved or is gone"
			p.doubt(p.seqAt(input), server.address, why).Remedy = remedy
		}
	}
}

// nextOutsideInput returns when the recording first has such an input after a time, or never.
func (p *process) nextOutsideInput(after int64, mayAct func(*outsider) bool) int64 {
	first := int64(never)
	for _, o := range p.Openings {
		if o.Type == abi.File && o.Opened != 0 && !o.Written && o.OpenedAt > after && mayAct(nil) {
			first = min(first, o.OpenedAt)
		}
		i := slices.IndexFunc(o.Exchanges, func(x *baseline.Exchange) bool { return asks(x) && x.Answers[0].Time > after })
		if i < 0 {
			continue
		}
		t := p.world.network.sockets[o].talk
		isClient := !o.Dialled() && !t.isWired() && mayAct(nil)
		if isClient || t != nil && t.with != nil && t.with.proxy == nil && !t.with.isResolver() && !p.world.isSink(t.with.address) && mayAct(t.with) {
			first = min(first, o.Exchanges[i].Answers[0].Time)
		}
	}
	return first
}

// doubtReadersOfFiles is the reverse. Such a server may read a recorded process's files, so its answers are guesses once one has changed at another time.
func (w *World) doubtReadersOfFiles() {
	var servers []*outsider
	for _, address := range slices.Sorted(maps.Keys(w.outside)) {
		if o := w.outside[address]; o.Protocol == stores.Unknown && o.copy == nil && !o.isResolver() && !w.isSink(address) {
			servers = append(servers, o)
		}
	}
	first, writer := int64(never), ""
	for _, p := range w.processes {
		if len(servers) == 0 || !p.leftLog {
			continue
		}
		if at := p.firstUnmatched(p.ChangeTimes(p.leftAt), p.disk.changedAt); at < first {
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

// isOutput reports whether f is the process's standard output or error.
func (p *process) isOutput(f *file) bool {
	return slices.ContainsFunc([]int32{1, 2}, func(fd int32) bool {
		h, ok := p.descriptors[fd].(*handle)
		return ok && h.file == f
	})
}
