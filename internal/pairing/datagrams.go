package pairing

import (
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

// A datagram is one that was read or written.
type datagram struct {
	stamp
	at     instant
	source netip.AddrPort
	toPort uint16 // or 0, if the log does not say
	size   int64
	digest uint32
	peer   uint64 // of a write, if its tag had somewhere to go
	// since is, for a write, the time before which its socket's writes are in no log; or 0.
	since int64
}

// A datagramKey is what is equal at both ends. The sender may not know its own IP address.
type datagramKey struct {
	port   uint16
	size   int64
	digest uint32
}

func (d *datagram) key() datagramKey { return datagramKey{d.source.Port(), d.size, d.digest} }

// linkDatagrams links each untagged datagram that was written just once from its source port, and that its reader
// read just once. Equal datagrams cannot be told apart, since any of them may have been lost.
func linkDatagrams(all []*process) {
	wanted, ports := map[datagramKey]int{}, map[uint16]bool{} // the first counts the reads
	for _, p := range all {
		for _, d := range p.datagrams {
			if d.source.IsValid() {
				wanted[d.key()]++
				ports[d.source.Port()] = true
			}
		}
	}
	written := make([][]datagram, len(all))
	parallel.For(len(all), func(i int) {
		if !slices.ContainsFunc(all[i].ends, func(e *end) bool { return e.conn == 0 && ports[e.local.Port()] }) {
			return
		}
		all[i].eachDatagramWrite(func(e *end, r *abi.Record) {
			d := datagram{stamp: stampOf(r), at: instantOf(r), source: e.local, toPort: e.destinationOf(r).Port(), size: r.Result, digest: r.Digest, peer: r.Peer}
			if e.inherited {
				d.since = e.opened.time
			}
			if wanted[d.key()] > 0 {
				written[i] = append(written[i], d)
			}
		})
	})
	type origin struct {
		*datagram
		process *process
	}
	origins := map[datagramKey][]origin{}
	for i, list := range written {
		for j := range list {
			origins[list[j].key()] = append(origins[list[j].key()], origin{&list[j], all[i]})
		}
	}
	addresses := localAddresses(all)
	for _, p := range all {
		reads := map[datagramKey]int{}
		for _, d := range p.datagrams {
			reads[d.key()]++
		}
		for _, d := range p.datagrams {
			if reads[d.key()] != 1 || len(origins[d.key()]) != 1 {
				continue
			}
			o, ip := origins[d.key()][0], d.source.Addr()
			// A socket that is bound to every address sends from one of its host's.
			isWildcard := o.source.Addr().IsUnspecified()
			sameAddress := o.source.Addr() == ip || isWildcard && (ip.IsLoopback() || addresses[hostAddress{o.process.Host, ip}])
			sameAddress = sameAddress && (!ip.IsLoopback() || o.process.Host == p.Host || o.process.sharesKernel(p))
			// A relay may have taken the port of a socket that has closed.
			elsewhere := o.toPort != 0 && d.toPort != 0 && o.toPort != d.toPort
			if o.process == p || o.time-d.time > MaxSkew || (!sameAddress || elsewhere) && d.size < minSampleSize {
				continue
			}
			e := edge{stamp: d.stamp, from: &o.process.node, sent: o.seq, sentAt: o.time, kind: p.kindOfEqualBytes(o.process)}
			// An equal datagram may have been written just before its writer's log begins. If only one of the two was read,
			// and after both were written, then no process can tell which was lost.
			sole := o.since == 0 || d.time > o.since+MaxSkew || wanted[d.key()] == 1 && o.process.wasMeasuredBefore(o.at, p, d.at)
			if (sameAddress || isWildcard && o.peer == p.Process) && sole {
				e.kind, e.match = linked, new(match)
			}
			if e.kind == linked && !p.sharesKernel(o.process) || !p.wasLongBefore(d.at, o.process, o.at) {
				p.edges = append(p.edges, e)
			}
		}
	}
}

type hostAddress struct {
	host string
	ip   netip.Addr
}

// localAddresses returns the local addresses of each host's sockets.
func localAddresses(all []*process) map[hostAddress]bool {
	addresses := map[hostAddress]bool{}
	for _, p := range all {
		for _, e := range p.ends {
			addresses[hostAddress{p.Host, e.local.Addr()}] = true
		}
	}
	return addresses
}
