package baseline

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A scoped rerun runs only some of the recorded processes. Their connections with the others are CUT: no request arrives on one, and a call on it gets at most a recorded answer.

// notePeer adds the process that a tag or a header names to those of r's connection. A request that names none is the outside's.
func (st *lifeScan) notePeer(r *abi.Record) {
	isRequest := r.Kind == abi.Deliver && r.Flags&abi.Reply == 0 && uint32(r.Stream) == 0
	named := r.Peer != 0 && (r.Kind == abi.Deliver || r.Kind == abi.Read)
	if !named && !isRequest {
		return
	}
	if o, peer := st.open[r.FD], format.ProcessID(r.Peer); o != nil && !slices.Contains(o.Correspondents, peer) {
		o.Correspondents = append(o.Correspondents, peer)
	}
}

// CutOffOthers cuts each connection of some studied lives that leads only to other recorded processes.
// It returns those of the others that share an address with one of the lives, as replicas behind a proxy do.
func CutOffOthers(lives []*Life) (sharing []format.ProcessID) {
	runs := map[format.ProcessID]bool{0: true}
	var ends []*Opening
	behind := map[string][]format.ProcessID{} // by the address that was dialled
	for _, l := range lives {
		runs[l.Process.ID] = true
	}
	isOther := func(id format.ProcessID) bool { return !runs[id] }
	for _, l := range lives {
		for _, o := range l.Openings {
			o.Arrivals = slices.DeleteFunc(o.Arrivals, func(in Input) bool {
				return isOther(format.ProcessID(in.Peer)) && (o.Type == abi.Stream || in.Seq >= l.Resumes)
			})
			if !o.Outside() || o.Type != abi.Stream || o.Refused {
				continue
			}
			if o.Descriptor.Peer != 0 {
				o.Correspondents = append(o.Correspondents, format.ProcessID(o.Descriptor.Peer))
			}
			ends = append(ends, o)
			if address := Address(o.Remote); o.Dialled() {
				behind[address] = union(behind[address], o.Correspondents)
			}
		}
	}
	for _, o := range ends {
		if o.Dialled() {
			o.Correspondents = behind[Address(o.Remote)]
		}
		others := slices.DeleteFunc(slices.Clone(o.Correspondents), func(id format.ProcessID) bool { return runs[id] })
		if len(others) > 0 && len(others) == len(o.Correspondents) {
			o.cut()
		} else if o.Dialled() {
			sharing = union(sharing, others)
		}
	}
	return sharing
}

func (o *Opening) cut() {
	for _, x := range o.Exchanges {
		if len(x.Asks) > 0 {
			delete(o.Life.Asks, x.Asks[0].Seq)
		}
	}
	o.Cut, o.Exchanges, o.Requests = true, nil, nil
}

func union(a, b []format.ProcessID) []format.ProcessID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// ScopedCalls returns the connections on which some lives called processes that are cut off. With them come those of HTTP/1 to
// the processes that run, since a rerun may send one of their calls elsewhere.
func ScopedCalls(lives []*Life) (all []*Opening) {
	for _, l := range lives {
		callsOut := slices.ContainsFunc(l.Openings, func(o *Opening) bool { return o.Cut && o.Dialled() })
		for _, o := range l.Openings {
			if callsOut && o.Dialled() && o.Conn != 0 && (o.Cut && (o.HTTP1 || o.FreeFrom != 0) || o.HTTP1 && o.Peer != nil) {
				all = append(all, o)
			}
		}
	}
	return all
}
