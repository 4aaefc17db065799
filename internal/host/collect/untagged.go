package collect

import (
	"net/netip"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// Untagged says that a process has had bytes without tags, on a stream to or from a listener's address.
// A report of a Unix stream, or that the process is Unheld, has no Listener.
type Untagged struct {
	Name, Service string
	Listener      netip.AddrPort
	Path          string // the Unix socket that it dialled
	Dialled       bool   // the process is the client
	Network       uint64 // as in abi.Ring
	Unlisted      bool   // likewise
	Unheld        bool   // likewise
	Headed        bool   // the stream carries RPCs, and this end uses the tags in their headers
}

// An opening is what is known of how an untagged stream began.
type opening struct {
	carrier     bool
	wrote, read uint32 // the digests of the first write and the first read, or 0
}

type untaggedKey struct {
	process  format.ProcessID
	listener netip.AddrPort
	path     string
	dialled  bool
	opening
}

// noteUntagged is told of bytes whose sender or receiver is not known. A stream that has had tags knows its peer's name.
func (f *flush) noteUntagged(id format.ProcessID, r *abi.Record, s socket) {
	isStream := s.stream && s.remote.IsValid() || r.Conn != 0 && !s.remote.IsValid() && !s.local.IsValid() // of TCP, or Unix
	if f.config.Untagged == nil || !isStream || s.tagged {
		return
	}
	began := s.began
	began.carrier = r.Flags&abi.Carrier != 0 // it ends when the connection is hijacked
	if r.Kind == abi.Write && began.wrote == 0 {
		began.wrote = r.Digest
	} else if r.Kind == abi.Read && began.read == 0 {
		payload, _, _ := abi.NextPiece(r.Data)
		began.read = abi.Checksum(payload)
	}
	if !s.untagged || began != s.began {
		s.untagged, s.began = true, began
		f.setSocket(id, r.FD, s)
		f.addUntagged(id, s)
	}
}

func (f *flush) addUntagged(id format.ProcessID, s socket) {
	key := untaggedKey{id, s.local, s.path, s.remote.Port() != 0 || s.path != "", s.began}
	if key.dialled {
		key.listener = s.remote
	}
	if f.traffic.untagged == nil {
		f.traffic.untagged = map[untaggedKey]bool{}
	}
	if (key.listener.IsValid() || !s.remote.IsValid()) && len(f.traffic.untagged) < mostConnections {
		f.traffic.untagged[key] = true
	}
}

func (f *flush) tellUntagged() {
	for id, ring := range f.rings {
		for _, s := range f.socketsOf(id).byFD {
			if s.untagged && !s.tagged {
				f.addUntagged(id, s)
			}
		}
		if m, known := f.marks[id]; known && !m.Exited && ring.Unheld() {
			f.config.Untagged(Untagged{Name: m.Process.Name, Service: m.Process.Service, Unheld: true}, 0, 0)
		}
	}
	for key := range f.traffic.untagged {
		m, ring := f.marks[key.process], f.rings[key.process]
		if ring == nil || m.Exited {
			continue
		}
		u := Untagged{
			Name: m.Process.Name, Service: m.Process.Service, Listener: key.listener, Path: key.path, Dialled: key.dialled,
			Network: f.views[key.process].Network, Unlisted: ring.Unlisted(),
			Headed: key.carrier && ring.MakesHeaders() && !(key.dialled && format.IsPublic(key.listener.Addr())),
		}
		if key.dialled {
			f.config.Untagged(u, key.wrote, key.read)
		} else {
			f.config.Untagged(u, key.read, key.wrote)
		}
	}
}
