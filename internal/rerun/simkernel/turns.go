package simkernel

import (
	"cmp"
	"regexp"
	"slices"
	"sort"
)

// A proxy may deal all the requests for one service in turn, whatever their paths and protocols.
// Invariant: a request keeps its recorded replica only while it has its recorded place among all of those.

// A turn is one recorded request that a proxy passed on.
type turn struct {
	pick
	isMade *bool // the rerun has made it too; nil for an outside client's, which keeps its time
}

// probe matches the methods with which a kubelet, a proxy or a scraper asks one replica about itself. Those take no turn.
var probe = regexp.MustCompile(`(?i)^(GET|HEAD|OPTIONS) \S*[/_-](health\w*|ready|readyz|readiness|live|livez|liveness|ping|metrics)$|^/grpc\.health\.`)

func serviceAt(p pick) string { return p.server.Life.Process.Service }

// findTurns lists the recorded requests by the service that got them, in order.
func (x *proxy) findTurns(processes []*process) {
	note := func(p pick, isMade *bool) { x.turns[serviceAt(p)] = append(x.turns[serviceAt(p)], turn{p, isMade}) }
	for _, h := range x.hops {
		note(pick{h.server.Opening, h.sentAt()}, &x.byAsk[h.client].used)
	}
	for _, c := range x.calls {
		note(c.pick(), &c.used)
	}
	for _, p := range processes {
		if x.turns[p.Process.Service] == nil {
			continue
		}
		for _, o := range p.Openings { // nothing says whether such a client came through the proxy
			for _, r := range o.Requests {
				if o.Outside() && !o.Dialled() && r.Sender.Process == 0 && !probe.MatchString(r.Method) {
					note(pick{o, r.Time}, nil)
				}
			}
		}
	}
	for _, all := range x.turns {
		slices.SortStableFunc(all, func(a, b turn) int { return cmp.Compare(a.sentAt, b.sentAt) })
	}
}

// hasChangedPlaces reports whether a request that is sent at a time has passed another, by more than a rerun's own error.
// It has also done so if another has passed it, or is gone. A scoped rerun leaves out all others, and says so.
func (x *proxy) hasChangedPlaces(w *World, r passage, now int64) bool {
	return slices.ContainsFunc(x.servicesFor(r), func(service string) bool { return x.hasChangedPlacesAt(service, w, r, now) })
}

// servicesFor returns the services that the recording shows a request's route dealt to. A canary is a replica under another name.
func (x *proxy) servicesFor(r passage) []string {
	services := x.servicesOf[r.pool]
	if !slices.Contains(services, serviceAt(r.like)) {
		for _, p := range append([]pick{r.like}, r.picks...) {
			if !slices.Contains(services, serviceAt(p)) {
				services = append(services, serviceAt(p))
			}
		}
		x.servicesOf[r.pool] = services
	}
	return services
}

// hasChangedPlacesAt is hasChangedPlaces among the requests that one service got.
func (x *proxy) hasChangedPlacesAt(service string, w *World, r passage, now int64) bool {
	all := x.turns[service]
	from, until := min(r.like.sentAt, now), max(r.like.sentAt, now)
	first := func(at int64) int { return sort.Search(len(all), func(i int) bool { return all[i].sentAt >= at }) }
	if until-from > w.Tolerance && slices.ContainsFunc(all[first(from):first(until+1)], func(t turn) bool { return t.pick != r.like }) {
		return true
	}
	if w.Scope != nil {
		return false
	}
	unmade := x.firstUnmade[service]
	for unmade < len(all) && (all[unmade].isMade == nil || *all[unmade].isMade) {
		unmade++
	}
	x.firstUnmade[service] = unmade
	later := all[first(until+w.Tolerance+1):]
	if !r.isOfStory {
		const near = 256 // turns; every request is asked this
		later = later[:min(len(later), near)]
	}
	return unmade < first(from-w.Tolerance) || slices.ContainsFunc(later, func(t turn) bool { return t.isMade != nil && *t.isMade })
}
