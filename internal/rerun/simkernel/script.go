package simkernel

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// A scripted run has no recording. Every process starts afresh, and a script gives what a log would: the outside's requests, where
// each address leads, and how long each message takes. The recorded connections were warm, and these are new. So bytes take no
// time to speak of, and a message's latency is spent at its delivery, which leaves handshakes free.

// A Script is that of one run. Its times are in µs.
type Script struct {
	Requests []ScriptedRequest // in order of their recorded times
	Routes   []Route
	Trips    []Trip
	// Copies answer for outside servers, by address.
	Copies map[string]Copy
	// Words returns a request's bytes, given the replies to the requests so far. One that has not come is nil.
	Words func(request int, replies []*httpwire.Message) []byte
}

// A ScriptedRequest is one of HTTP/1 from the outside.
type ScriptedRequest struct {
	Process string
	Address string // at which that accepted it
	TLS     bool
	// It arrives when it is Due, but not before the replies to the earlier requests that it Awaits.
	Due    int64
	Awaits []int
}

// A Route says where an address led. A proxy or a translation may have been there.
type Route struct {
	Host    string `json:"host,omitempty"` // that dialled it, or "" for a listener's own address
	Dialled string `json:"dialled"`
	Process string `json:"process"`
	Address string `json:"address"` // at which that accepted
	// Latency is that of the bytes, if they are not of an RPC.
	Latency int64 `json:"latency_us,omitempty"`
}

// A Trip is how long one recorded RPC message took.
type Trip struct {
	From string `json:"from"` // a service
	To   string `json:"to"`   // a process
	// FromCluster is empty in a file of 0.8.
	FromCluster string `json:"from_cluster,omitempty"`
	Method      string `json:"method"`
	Reply       bool   `json:"reply,omitempty"`
	Latency     int64  `json:"latency_us"`
	// Delivered is its recorded time. Unless that is 0, it comes no earlier, which repeats any stall of its sender too.
	Delivered int64 `json:"delivered_us,omitempty"`
	// Instead, if not 0, is the injected fault that befell it: abi.Drop or abi.Error.
	Instead abi.FaultKind `json:"fault,omitempty"`
}

// scripting is the world's part in this file.
type scripting struct {
	script   *Script
	replies  []*httpwire.Message // to its requests
	isOver   []bool              // each has been answered or refused
	isMade   []bool              // each has been scheduled
	dialsTo  map[string]int      // how many connections have been made to each address
	storyAt  int64               // when the first request is due
	unrouted []string            // see Outcome.Unrouted
}

// Play has the world follow a script. It must be called between RunUp and Run.
func (w *World) Play(s *Script) {
	w.scripting = scripting{script: s, replies: make([]*httpwire.Message, len(s.Requests)), isOver: make([]bool, len(s.Requests)), dialsTo: map[string]int{}, storyAt: never}
	w.isMade = make([]bool, len(s.Requests))
	for _, r := range s.Requests {
		w.storyAt = min(w.storyAt, r.Due)
	}
	n := &w.network
	n.oneMachine = true
	for _, r := range s.Routes {
		server := w.latest[r.Process]
		at, _ := netip.ParseAddrPort(r.Address) // a path has no IP address
		if ip := at.Addr(); server != nil && ip.IsGlobalUnicast() {
			n.hosts[ip], n.sources[destination{host: server.Process.Host, is4: ip.Is4()}] = server.Process.Host, ip
			server.Replaces.Openings = append(server.Replaces.Openings, &baseline.Opening{Local: sockaddrOf(r.Address)})
		}
		for _, client := range w.processes {
			if r.Latency != 0 && client.Process.Host == r.Host {
				n.latencies[route{from: client.Process.Name, to: r.Process}] = []int64{r.Latency}
				n.latencies[route{from: r.Process, to: client.Process.Name}] = []int64{r.Latency}
			}
		}
	}
	for _, p := range w.processes {
		p.trips = slices.DeleteFunc(slices.Clone(s.Trips), func(t Trip) bool { return w.serviceOf(t.To) != p.Process.Service })
		p.hasMade = make([]bool, len(p.trips))
	}
	for address, c := range s.Copies {
		w.outside[address] = &outsider{address: address, copied: copied{copy: c, wakeAt: never}}
	}
	w.scheduleRequests(0)
}

func (w *World) serviceOf(process string) string {
	if p := w.latest[process]; p != nil {
		return p.Process.Service
	}
	return ""
}

func sockaddrOf(address string) []byte {
	at, err := netip.ParseAddrPort(address)
	switch {
	case err != nil:
		return append([]byte{unix.AF_UNIX, 0}, address+"\x00"...)
	case at.Addr().Is4():
		return baseline.Sockaddr(unix.AF_INET, at)
	}
	return baseline.Sockaddr(unix.AF_INET6, at)
}

// listenerAt returns the process's open listener that would accept at an address, or nil. It must be called between waves.
func (p *process) listenerAt(address string) *socket {
	i := slices.IndexFunc(p.sockets, func(s *socket) bool { return s.kind == abi.Listening && s.wouldAccept(sockaddrOf(address)) })
	if i < 0 {
		return nil
	}
	return p.sockets[i]
}

// route returns the listener that a script has at the address which s dials, and reports whether it has one of the run's processes there.
// If the address led to several, its connections go to each in turn.
func (s *socket) route() (listener *socket, ours bool) {
	w, dialled := s.owner.world, s.reaches()
	if w.script == nil || w.outside[dialled] != nil {
		return nil, false
	}
	all := slices.DeleteFunc(slices.Clone(w.script.Routes), func(r Route) bool { return r.Dialled != dialled })
	isOwn := func(r Route) bool { return r.Host == s.owner.Process.Host }
	if slices.ContainsFunc(all, isOwn) {
		all = slices.DeleteFunc(all, func(r Route) bool { return !isOwn(r) })
	}
	if all = slices.DeleteFunc(all, func(r Route) bool { return w.latest[r.Process] == nil }); len(all) == 0 {
		if !slices.Contains(w.unrouted, dialled) {
			w.unrouted = append(w.unrouted, dialled)
		}
		return nil, false
	}
	r := all[w.dialsTo[dialled]%len(all)]
	w.dialsTo[dialled]++
	return w.latest[r.Process].listenerAt(r.Address), true
}

// scheduleRequests takes on the requests that wait for no reply. It runs between waves.
func (w *World) scheduleRequests(now int64) {
	for i, r := range w.script.Requests {
		if w.isMade[i] || slices.ContainsFunc(r.Awaits, func(j int) bool { return !w.isOver[j] }) {
			continue
		}
		w.isMade[i] = true
		at := max(r.Due, now+nearby)
		begins := at
		if r.TLS {
			begins = max(now, at-handshakeLead)
		}
		w.add(deferredOp{max(begins-lead, now), w.latest[r.Process].index, 0, func() { w.makeRequest(i, begins, at) }})
	}
}

// makeRequest connects at one time, for a request that arrives at another. It runs between waves.
func (w *World) makeRequest(i int, begins, at int64) {
	r := w.script.Requests[i]
	told := func(reply *httpwire.Message, now int64) {
		w.replies[i], w.isOver[i] = reply, true
		w.scheduleRequests(now)
	}
	listener := w.latest[r.Process].listenerAt(r.Address)
	if listener == nil {
		told(nil, at)
		return
	}
	request := w.script.Words(i, w.replies)
	f, first := &flight{method: httpwire.Method(request), told: told}, request
	if r.TLS {
		f.encrypted = encrypted{w.newSession(request), request, at}
		first = f.session.Seal(nil)
	}
	local := sockaddrOf(r.Address)
	remote := local
	if to, internet := baseline.AddrPort(local); internet {
		const firstPort, ports = 40000, 20000
		local, remote = baseline.Sockaddr(listener.family, to), baseline.Sockaddr(listener.family, netip.AddrPortFrom(loopbackFor(to), uint16(firstPort+i%ports)))
	}
	f.socket = w.connectTo(listener, local, remote, first, begins)
	f.socket.talk.flight = f
}

// scriptedTrips is a process's part in this file.
type scriptedTrips struct {
	trips   []Trip // to its service
	hasMade []bool
}

// quickestBetween returns the least latency of the script's trips and routes between two clusters, either way, or 0.
func (w *World) quickestBetween(a, b string) (least int64) {
	note := func(from string, to *process, latency int64) {
		if to != nil && latency != 0 && (from == a && to.Process.Cluster == b || from == b && to.Process.Cluster == a) {
			least = min(cmp.Or(least, latency), latency)
		}
	}
	for _, t := range w.script.Trips {
		if t.Instead == 0 {
			note(t.FromCluster, w.latest[t.To], t.Latency)
		}
	}
	for _, r := range w.script.Routes {
		if i := slices.IndexFunc(w.processes, func(p *process) bool { return p.Process.Host == r.Host }); i >= 0 {
			note(w.processes[i].Process.Cluster, w.latest[r.Process], r.Latency)
		}
	}
	return least
}

// isPlainMessage reports whether a write is a message that has no delivery at which to spend its latency. A handshake of TLS is no message.
func isPlainMessage(write *abi.Record, b []byte) bool {
	const changeCipher, handshake, major = 20, 22, 3
	isHandshake := len(b) > 1 && (b[0] == changeCipher || b[0] == handshake) && b[1] == major
	return write.Flags&abi.Carrier == 0 && !isHandshake
}

// distanceTo is how long such a message takes to another process, if the script has no route of their own.
func (p *process) distanceTo(to *process, now int64) int64 {
	if p.Process.Cluster == to.Process.Cluster || now < p.world.storyAt {
		return 0
	}
	latency := p.world.quickestBetween(p.Process.Cluster, to.Process.Cluster)
	if latency == 0 {
		p.assume(to.Process.Name, "a message went to a cluster whose distance the incident does not show, and took no time")
	}
	return latency
}

// holdForTrip makes r the wait of a message for its latency, if q would deliver one, and reports whether it does.
// A message takes the first trip like it that has not been made, or else as long as the quickest from that cluster or that service.
func (p *process) holdForTrip(q *Question, r *abi.Record) bool {
	s, _ := p.descriptors[q.FD].(*socket)
	if p.world.script == nil || q.Op != abi.OpDeliver || q.Flags&abi.Collect != 0 || s == nil || s.peer == nil || r.Time < p.world.storyAt {
		return false
	}
	delivery, anyone := *r, new(faultmatch.Party)
	p.answer(q, &delivery) // which changes nothing
	befalls := func(kind abi.FaultKind) bool {
		return faultmatch.Covers(&abi.Rule{Kind: kind, From: abi.NameOf("*")}, faultmatch.FormOf(&delivery, false), anyone, anyone, nil)
	}
	next, quickest := -1, int64(0)
	for i, t := range p.trips {
		if t.From != s.peer.owner.Process.Service {
			continue
		}
		isLike := !p.hasMade[i] && t.Method == string(delivery.Data) && t.Reply == (delivery.Flags&abi.Reply != 0)
		if isLike && (next < 0 || t.To == p.Process.Name && p.trips[next].To != p.Process.Name) {
			next = i
		}
		if t.Instead == 0 {
			quickest = min(cmp.Or(quickest, t.Latency), t.Latency)
		}
	}
	trip := Trip{Latency: quickest}
	if next >= 0 {
		trip = p.trips[next]
	}
	if !befalls(cmp.Or(trip.Instead, abi.Delay)) {
		return false
	}
	if from := s.peer.owner.Process; next < 0 && from.Cluster != p.Process.Cluster {
		if latency := p.world.quickestBetween(from.Cluster, p.Process.Cluster); latency != 0 {
			trip.Latency = latency
		} else if quickest < longWait/10 { // that of a service which is in several clusters may be from this one
			p.assume(from.Name, "a message came from a cluster whose distance the incident does not show, and took no time")
		}
	}
	if next >= 0 {
		p.hasMade[next] = true
	}
	d := Delay{By: time.Duration(max(trip.Latency-nearby, trip.Delivered-r.Time)) * time.Microsecond, Instead: trip.Instead}
	if d.Acts() {
		*r = delivery
		d.replace(r)
	}
	return d.Acts()
}
