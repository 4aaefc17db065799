package simkernel

import (
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// This file builds the simulated network from the recording: a socket for each recorded one, joined to its peer, with the
// bytes that were already on their way. It also gathers the latencies that the recording shows between processes, which new
// messages are given.

// A network is the recorded sockets, and what they showed of the way between any two processes.
type network struct {
	sockets      map[*baseline.Opening]*socket
	bound        map[uint16][]*socket  // every socket that has listened on a port, or on a path (port 0)
	hosts        map[netip.Addr]string // which host has an address
	sources      map[destination]netip.Addr
	latencies    map[route][]int64              // sorted
	handshakes   map[route][]int64              // sorted; how long the recorded dials from one cluster to another took
	trips        map[[2]string]baseline.Trips   // from one host to another
	cuts         map[route][]cut                // by linksBetween
	untagged     map[*baseline.Opening]*socket  // the other ends of recorded dials that had no tags, as far as addresses tell
	translations map[string][]*baseline.Opening // by dialled address, a connection of each of its servers
	refused      map[string]bool                // addresses that have been dialled in step, and refused
	oneMachine   bool                           // a recorded connection crossed from one host to another by a local address, as in the stand-in
	taken        map[uint16]bool                // the ports of recorded sockets, which in a derived window include those that a rerun handed out
	ports        uint16                         // how many ephemeral ones have been handed out
}

func (w *World) buildNetwork() {
	n := &w.network
	*n = network{
		sockets: map[*baseline.Opening]*socket{}, bound: map[uint16][]*socket{},
		hosts: map[netip.Addr]string{}, latencies: map[route][]int64{}, refused: map[string]bool{},
		trips: map[[2]string]baseline.Trips{}, taken: map[uint16]bool{}, handshakes: map[route][]int64{},
		untagged: map[*baseline.Opening]*socket{}, sources: map[destination]netip.Addr{},
		translations: map[string][]*baseline.Opening{},
	}
	for _, p := range w.processes {
		for _, o := range p.Openings {
			if o.Type != abi.Device {
				p.opened[o.Opened] = o
			}
			if o.Type != abi.File {
				n.add(p, o)
			} else if o.Opened == 0 {
				p.bind(o.FD, inheritFile(p, o))
			}
		}
	}
	for _, p := range w.processes {
		for _, o := range p.Openings {
			if s := n.sockets[o]; s != nil {
				n.connect(s)
			}
		}
		for _, write := range p.Writes {
			if write.To != nil && write.From != nil {
				for _, r := range routes(p.Life, write.To.Life) {
					n.latencies[r] = append(n.latencies[r], write.ReadAt-write.Time)
				}
				hosts := hostsOf(p.Life, write.To.Life)
				n.trips[hosts] = append(n.trips[hosts], baseline.Trip{Sent: write.Time, Latency: write.ReadAt - write.Time})
			}
		}
	}
	n.cuts = w.findCuts()
	for _, samples := range n.latencies {
		slices.Sort(samples)
	}
	for _, samples := range n.handshakes {
		slices.Sort(samples)
	}
	for _, trips := range n.trips {
		trips.Sort()
	}
}

func (n *network) add(p *process, o *baseline.Opening) {
	s := &socket{
		owner: p, recorded: o, kind: o.Type, family: o.Family, local: o.Local, remote: o.Remote, conn: o.Conn,
		dialled: o.Dialled(), wrote: o.Wrote, heard: o.Heard, part: int(o.Offset), packets: o.Traits&abi.IsPackets != 0,
	}
	if len(o.Local) > 0 {
		s.family = uint16(o.Local[0])
	}
	s.unknownBuffers = o.Opened == 0 && o.Traits&abi.HasUsualBuffers == 0
	if o.Traits&abi.IsIPv6Only != 0 {
		s.v6Only = new(true)
	}
	if n.sockets[o] = s; o.Opened == 0 && o.Type != abi.Device {
		p.bind(o.FD, s)
		for _, fd := range o.Copies {
			p.bind(fd, s)
		}
	}
	if o.Traits&abi.IsDialling != 0 {
		s.awaitRecordedHandshake(o.OpenedAt)
	}
	for i := range o.Arrivals {
		s.inbox = append(s.inbox, s.replayed(&o.Arrivals[i], o.Arrivals[i].Time))
	}
	n.noteSource(o)
	ap, internet := baseline.AddrPort(o.Local)
	if n.taken[ap.Port()] = true; internet && !ap.Addr().IsUnspecified() {
		n.hosts[ap.Addr()] = p.Process.Host
	}
	if o.Type == abi.Listening || o.Type == abi.Datagrams {
		n.list(s)
	}
}

func (n *network) list(s *socket) {
	ap, _ := baseline.AddrPort(s.local)
	if s.local != nil && !slices.Contains(n.bound[ap.Port()], s) {
		n.bound[ap.Port()] = append(n.bound[ap.Port()], s)
	}
}

// connect sets a recorded socket's peer, and what was already on its way to it.
func (n *network) connect(s *socket) {
	o := s.recorded
	if s.peer = n.sockets[o.Peer]; o.Listener != nil && (o.Peer == nil || o.Peer.DialSeq == 0) {
		s.dialledAsRecorded = true
		n.sockets[o.Listener].addToBacklog(call{o.OpenedAt, s}, true)
	}
	if o.Peer == nil {
		s.peerClosed = s.owner.world.closedBeforeCheckpoint(o)
		return
	}
	if o.Dialled() {
		n.noteTranslation(o)
	}
	n.oneMachine = n.oneMachine || o.Dialled() && isLocal(o.Remote) && o.Life.Process.Host != o.Peer.Life.Process.Host
	if o.Opened != 0 && o.Connected != 0 {
		clusters := routes(o.Life, o.Peer.Life)[1]
		n.handshakes[clusters] = append(n.handshakes[clusters], o.Connected-o.OpenedAt)
	}

	for _, f := range s.inbox {
		if f.seq == 0 && s.kind == abi.Stream {
			f.doubt = "the connection had no tags yet, so it is not known which writes these bytes were"
		}
	}
	read := o.Heard
	if len(o.Arrivals) > 0 {
		read = o.Arrivals[len(o.Arrivals)-1].Sent
	}
	// If it has read a later write, it read that one too, and only the tag was lost.
	if o.Peer.Wrote > read && !o.CaughtUp && !o.Drained(o.Peer.Wrote) {
		s.inbox = append(s.inbox, &frame{
			at: o.Peer.OpenedAt, recorded: true, end: true, unannounced: true,
			doubt: "bytes were sent before the window and not read within it, so the stream stops there",
		})
	}
	if o.Peer.TagsEndAfter(0) {
		s.inbox = append(s.inbox, endOfTags(o.Peer.OpenedAt))
	}
}

// closedBeforeCheckpoint reports whether o, which has no other end in the logs, was closed by a simulated process
// before that one's checkpoint, and its writes were seen to fail.
func (w *World) closedBeforeCheckpoint(o *baseline.Opening) bool {
	return o.Broke && o.Opened == 0 && o.Type == abi.Stream && o.Traits&abi.IsTagged != 0 && slices.ContainsFunc(w.processes, func(p *process) bool {
		return uint64(p.Process.ID) == o.Descriptor.Peer && !slices.ContainsFunc(p.Openings, func(end *baseline.Opening) bool { return end != o && end.Conn == o.Conn })
	})
}

// A WriteID names a write by its process and event.
type WriteID struct{ Process, Seq uint64 }

// InFlight returns the writes of the run-up that have not been read to their ends.
func (w *World) InFlight() map[WriteID][]byte {
	writes := map[WriteID][]byte{}
	for _, s := range w.network.sockets {
		for _, f := range s.inbox {
			if f.process != 0 && f.event == 0 {
				writes[WriteID{f.process, f.seq}] = f.bytes
			}
		}
	}
	return writes
}

// withdraw removes from all inboxes the untagged datagrams that p sent after now in the recording. Having no tags, they were
// queued as input from outside. But p has left its log, and its sends are simulated from here on.
func (n *network) withdraw(p *process, now int64) {
	own := map[string]bool{}
	for _, o := range p.Openings {
		if o.Type == abi.Datagrams && len(o.Local) > 2 {
			own[baseline.Address(n.sockets[o].addressAt(n.sockets[o]))] = true
		}
	}
	if len(own) == 0 {
		return
	}
	for o, s := range n.sockets {
		if o.Type == abi.Datagrams {
			s.inbox = slices.DeleteFunc(s.inbox, func(f *frame) bool {
				sender := f.sender
				if len(sender) == 0 {
					sender = s.remote
				}
				return f.process == 0 && f.event != 0 && f.at > now && own[baseline.Address(sender)]
			})
		}
	}
}
