package verdict

import (
	"slices"

	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

// A request from the outside goes to the replica that got it in the recording. But a proxy in front of the fleet may balance by load.
// Invariant: that is a guess for a request of a method that the story uses, whose replica is now busier, beside some other, and is not the least busy.
// It is no guess if the recording often has such requests go to a busier replica, since the proxy then goes by something else.

// A load bounds how many requests from the outside each process has under way. The bounds differ by those that are just ending.
type load struct{ least, most map[string]int }

// loadAt returns that of a service at a time, without the requests that are just coming.
func (t *timeline) loadAt(service string, at int64) load {
	l, margin := load{map[string]int{}, map[string]int{}}, rerun.ModelError.Microseconds()
	for _, c := range t.calls {
		if p := c.request.process; c.serves && c.peer == 0 && p.Service == service && c.began < at-margin && at-margin < c.ended {
			if l.most[p.Name]++; at+margin < c.ended {
				l.least[p.Name]++
			}
		}
	}
	return l
}

// replicasOf names the other processes of a service that serve the outside.
func (t *timeline) replicasOf(p *window.Process) (names []string) {
	for _, c := range t.calls {
		if other := c.request.process; c.serves && c.peer == 0 && other.Service == p.Service && other.Name != p.Name && !slices.Contains(names, other.Name) {
			names = append(names, other.Name)
		}
	}
	return names
}

// ignoresLoad reports whether recorded requests like one often went to a replica that was busier than another. A few may not have come through the proxy.
func (t *timeline) ignoresLoad(like *call) bool {
	const most, few = 500, 2 // requests
	service, looked := like.request.process.Service, 0
	replicas := append(t.replicasOf(like.request.process), like.request.process.Name)
	var toBusier, toIdler int
	for _, c := range t.calls {
		p := c.request.process
		if !c.serves || c.peer != 0 || c.method != like.method || p.Service != service {
			continue
		}
		l := t.loadAt(service, c.began)
		if slices.ContainsFunc(replicas, func(other string) bool { return l.most[other] < l.least[p.Name] }) {
			toBusier++
		} else if slices.ContainsFunc(replicas, func(other string) bool { return l.least[other] > l.most[p.Name] }) {
			toIdler++
		}
		if looked++; looked == most {
			break
		}
	}
	return toBusier > few && 3*toBusier >= toIdler
}

// balanceGuesses returns one for the first such request of each method. A scoped rerun has other loads throughout, and says so.
func (e *experiment) balanceGuesses() (all []simkernel.Guess) {
	if len(e.report.Inbound) == 0 || e.admitted != nil {
		return nil
	}
	isOpen := map[string]bool{} // by service and method; a rival's request need not hold the story's text
	for _, c := range e.is.calls {
		if c.serves && c.peer == 0 && e.concerns(e.changed, c) {
			isOpen[c.request.process.Service+c.method] = true
		}
	}
	for _, c := range e.is.calls {
		p := c.request.process
		if !c.serves || c.peer != 0 || c.began < e.change.At || !isOpen[p.Service+c.method] {
			continue
		}
		was, is := e.was.loadAt(p.Service, c.began), e.is.loadAt(p.Service, c.began)
		mayGoTo := func(other string) bool {
			return is.least[p.Name]-is.most[other] > was.most[p.Name]-was.least[other] && is.most[p.Name] >= is.least[other]
		}
		if !slices.ContainsFunc(e.replicasBeside(p), mayGoTo) {
			continue
		}
		if isOpen[p.Service+c.method] = false; e.was.ignoresLoad(c) {
			continue
		}
		d := window.Doubt{
			Process: p.Name, Peer: e.report.Inbound[0].Address, First: c.request.id(), Count: 1, Time: window.Time(c.began), Decisive: true,
			Why:    "it was taken to give " + c.method + " to the recorded replica, though that is now busier, and it may balance by load",
			Remedy: "apply the change live, with the real proxy",
		}
		all = append(all, simkernel.Guess{Doubt: d, Life: p.ID, IsOfRequest: true})
	}
	return all
}

// replicasBeside names the other processes of p's service. A proxy may have one that the recording does not show it to use.
func (e *experiment) replicasBeside(p *window.Process) (names []string) {
	for _, other := range e.recorded.in.Processes {
		if other.Service == p.Service && other.Name != p.Name {
			names = append(names, other.Name)
		}
	}
	return names
}
