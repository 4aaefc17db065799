package collect

import (
	"net/netip"

	"reprise.dev/reprise/internal/format"
)

// Untagged says that a process has had bytes without tags, on a stream to or from a listener's address.
type Untagged struct {
	Name, Service string
	Listener      netip.AddrPort
	Dialled       bool   // the process is the client
	Network       uint64 // as in abi.Ring
	Unlisted      bool   // likewise
}

type untaggedKey struct {
	process  format.ProcessID
	listener netip.AddrPort
	dialled  bool
}

// noteUntagged is told of bytes whose sender or receiver is not known. A stream that has had tags knows its peer's name.
func (f *flush) noteUntagged(id format.ProcessID, fd int32, s socket) {
	if f.config.Untagged != nil && s.stream && !s.tagged && !s.untagged {
		s.untagged = true
		f.setSocket(id, fd, s)
		f.addUntagged(id, s)
	}
}

func (f *flush) addUntagged(id format.ProcessID, s socket) {
	key := untaggedKey{id, s.local, s.remote.Port() != 0}
	if key.dialled {
		key.listener = s.remote
	}
	if f.traffic.untagged == nil {
		f.traffic.untagged = map[untaggedKey]bool{}
	}
	if key.listener.IsValid() && len(f.traffic.untagged) < mostPeers {
		f.traffic.untagged[key] = true
	}
}

func (f *flush) tellUntagged() {
	for id := range f.rings {
		for _, s := range f.socketsOf(id).byFD {
			if s.untagged && !s.tagged {
				f.addUntagged(id, s)
			}
		}
	}
	for key := range f.traffic.untagged {
		if m, ring := f.marks[key.process], f.rings[key.process]; ring != nil && !m.Exited {
			f.config.Untagged(Untagged{m.Process.Name, m.Process.Service, key.listener, key.dialled, f.views[key.process].Network, ring.Unlisted()})
		}
	}
}
