package collect

import (
	"bytes"
	"net/netip"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// leastDistinct is a size in bytes. Strangers often send equal datagrams that are shorter.
const leastDistinct = 16

// Untagged describes traffic of a process whose other end no tag named. See fault.Flow.
type Untagged struct {
	Name, Service string
	Form          fault.Form
	Listener      netip.AddrPort
	Path          string // the Unix socket that it dialled
	Dialled       bool
	Network       uint64 // as in abi.Ring
	Unlisted      bool
	Unheld        bool
	Headed        bool
	NotHTTP       bool
}

// A Sighting is when some of that traffic passed, in the fleet's time.
type Sighting struct{ From, To int64 }

// With returns the sighting that spans both. The zero Sighting is none.
func (s Sighting) With(other Sighting) Sighting {
	if s == (Sighting{}) {
		return other
	}
	return Sighting{min(s.From, other.From), max(s.To, other.To)}
}

// An opening is what is known of how an untagged stream began.
type opening struct {
	carrier     bool
	notHTTP     bool
	wrote, read uint32 // the digests of the first write and the first read, or 0
}

type untaggedKey struct {
	process          format.ProcessID
	form             fault.Form
	listener         netip.AddrPort
	path             string
	dialled          bool
	carrier, notHTTP bool
	digest           uint32 // or 0
}

// noteUntagged is called for bytes whose sender or receiver is not known. A stream that has had tags knows its peer's name.
// It returns the socket as it now is.
func (f *flush) noteUntagged(id format.ProcessID, r *abi.Record, s socket) socket {
	isStream := s.stream && s.remote.IsValid() || r.Conn != 0 && !s.remote.IsValid() && !s.local.IsValid() // of TCP, or Unix
	if !isStream || s.tagged {
		return s
	}
	began := s.began
	began.carrier = r.Flags&abi.Carrier != 0 // it ends when the connection is hijacked
	if r.Kind == abi.Write && began.wrote == 0 {
		began.wrote = r.Digest
	} else if r.Kind == abi.Read && began.read == 0 {
		payload, _, _ := abi.NextPiece(r.Data)
		began.read = abi.Checksum(payload)
		began.notHTTP = s.fromStart && !mayBeginHTTP(payload)
	}
	if !s.untagged || began != s.began {
		s.untagged, s.began = true, began
		f.setSocket(id, r.FD, s)
		f.addStream(id, s, r.Time)
	}
	return s
}

// opening is the Opening of a format.Connection. A client of RPCs has none, since its messages name it, and all begin alike on HTTP/2.
func (s socket) opening() uint32 {
	switch {
	case s.remote.Port() == 0:
		return s.began.read
	case s.began.carrier:
		return 0
	}
	return s.began.wrote
}

// mayBeginHTTP reports whether the first bytes from a client or a server may be those of HTTP/1, HTTP/2 or TLS.
func mayBeginHTTP(b []byte) bool {
	const tlsHandshake, settingsFrame = "\x16", 4
	for _, start := range [...]string{tlsHandshake, "HTTP/", "GET ", "POST ", "PUT "} {
		if bytes.HasPrefix(b, []byte(start)) {
			return true
		}
	}
	return bytes.Contains(b, []byte(" HTTP/")) || len(b) > 3 && b[0] == 0 && b[3] == settingsFrame
}

// keyOfStream returns the key of a stream's traffic, less any digest.
func keyOfStream(id format.ProcessID, s socket, form fault.Form) untaggedKey {
	key := untaggedKey{process: id, form: form, listener: s.local, path: s.path, dialled: s.remote.Port() != 0 || s.path != ""}
	if key.dialled {
		key.listener = s.remote
	}
	return key
}

func (f *flush) addStream(id format.ProcessID, s socket, at int64) {
	key := keyOfStream(id, s, fault.Streams)
	key.carrier, key.notHTTP = s.began.carrier, s.began.notHTTP || s.began.read == 0 // until then nothing has arrived, or been answered
	if f.config.Untagged == nil || !key.listener.IsValid() && s.remote.IsValid() {
		return
	}
	fromClient, fromServer := s.began.read, s.began.wrote
	if key.dialled {
		fromClient, fromServer = fromServer, fromClient
	}
	// The lowest bit tells the two directions apart.
	for direction, digest := range [...]uint32{fromClient, fromServer} {
		if digest != 0 {
			f.addUntagged(key, digest&^1|uint32(direction), at)
		}
	}
}

// noteUntaggedMessage is called for every record, and notes the calls and datagrams whose other end is not known.
func (f *flush) noteUntaggedMessage(id format.ProcessID, r *abi.Record) {
	if f.config.Untagged == nil || r.Peer != 0 {
		return
	}
	switch {
	case r.Kind == abi.Deliver, r.Kind == abi.Send && r.Flags&abi.Headed == 0:
		f.noteCall(id, r, f.socketsOf(id).byFD[r.FD])
	case (r.Kind == abi.Read || r.Kind == abi.Write) && r.Conn == 0 && r.Result > 0:
		f.noteDatagram(id, r, f.socketsOf(id).byFD[r.FD])
	}
}

// noteCall is called for a message with no tag. That may have been lost in a proxy, or left out of a large head.
func (f *flush) noteCall(id format.ProcessID, r *abi.Record, s socket) {
	if s.tagged {
		return
	}
	key, reply := keyOfStream(id, s, fault.Calls), r.Flags&abi.Reply != 0
	key.dialled = (r.Kind == abi.Send) != reply
	var method uint32
	if !reply {
		method = abi.Checksum(r.Data)
	}
	f.addUntagged(key, method, r.Time)
}

func (f *flush) noteDatagram(id format.ProcessID, r *abi.Record, s socket) {
	if s.stream {
		return
	}
	key := untaggedKey{process: id, form: fault.Datagrams, listener: s.remote, dialled: true}
	digest, source := r.Digest, s.local
	if r.Kind == abi.Read {
		payload, rest, _ := abi.NextPiece(r.Data)
		key.listener, key.dialled = s.local, false
		digest, source = abi.Checksum(payload), firstAddress(rest)
		if s.remote.IsValid() { // it is connected to a server
			key.listener, source = s.remote, s.remote
		}
	}
	if e := r.Envelope(); e.Segment >= leastDistinct { // a reader gets either that, or the segments joined again
		f.addUntagged(key, e.FirstDigest, r.Time)
	}
	if r.Result >= leastDistinct {
		f.addUntagged(key, digest, r.Time)
		return
	}
	// One with a tag went straight to a recorded process, so it counts only along with its source port.
	f.addUntagged(key, (digest+uint32(source.Port()))|1<<31, r.Time)
	if r.Flags&abi.Tagged == 0 {
		f.addUntagged(key, digest&^(1<<31), r.Time) // it is lower, and so is listed first
	}
}

// addUntagged leaves out the digest once there are too many, and never the flow.
func (f *flush) addUntagged(key untaggedKey, digest uint32, at int64) {
	if f.traffic.untagged == nil {
		f.traffic.untagged = map[untaggedKey]Sighting{}
	}
	if len(f.traffic.untagged) < maxConnections {
		key.digest = digest
	}
	f.traffic.untagged[key] = f.traffic.untagged[key].With(Sighting{at, at})
}

// tellUntagged passes on what the flush has noted. A stream counts for as long as it is open.
func (f *flush) tellUntagged() {
	for id, ring := range f.rings {
		m, known := f.marks[id]
		if !known || m.Exited {
			continue
		}
		for _, s := range f.socketsOf(id).byFD {
			if s.untagged && !s.tagged {
				f.addStream(id, s, f.now)
			}
		}
		if ring.Ordered() == abi.Off { // it makes no tags for headers, and logs none of its calls
			for _, dialled := range [...]bool{false, true} {
				f.config.Untagged(Untagged{Name: m.Process.Name, Service: m.Process.Service, Form: fault.Calls, Dialled: dialled}, 0, Sighting{f.now, f.now})
			}
		}
		for _, u := range trafficInC(ring.InC()) {
			u.Name, u.Service = m.Process.Name, m.Process.Service
			f.config.Untagged(u, 0, Sighting{f.now, f.now})
		}
		if ring.Unheld() {
			f.config.Untagged(Untagged{Name: m.Process.Name, Service: m.Process.Service, Unheld: true}, 0, Sighting{f.now, f.now})
		}
	}
	for key, seen := range f.traffic.untagged {
		m, ring := f.marks[key.process], f.rings[key.process]
		if ring == nil {
			continue
		}
		u := Untagged{
			Name: m.Process.Name, Service: m.Process.Service, Form: key.form, Listener: key.listener, Path: key.path, Dialled: key.dialled,
			Network: f.views[key.process].Network, Unlisted: ring.Unlisted(), NotHTTP: key.notHTTP && !key.carrier,
			Headed: key.carrier && ring.MakesHeaders() && !(key.dialled && format.IsPublic(key.listener.Addr())),
		}
		f.config.Untagged(u, key.digest, seen)
	}
}

// trafficInC stands for what a process's C code may be doing. It may be a client or a server.
func trafficInC(kinds abi.Unseen) (all []Untagged) {
	if kinds&abi.UnseenFiles != 0 {
		all = append(all, Untagged{Form: fault.FilesInC})
	}
	if kinds&abi.UnseenSockets != 0 {
		all = append(all, Untagged{Form: fault.SocketsInC}, Untagged{Form: fault.SocketsInC, Dialled: true})
	}
	return all
}
