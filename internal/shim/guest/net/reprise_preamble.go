//go:build reprise

package net

import (
	"sync/atomic"
	_ "unsafe" // for linkname

	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/preamble"
)

//go:linkname repriseKeepsPreambles runtime.repriseOn
var repriseKeepsPreambles bool

//go:linkname repriseShow runtime.repriseShow
//go:noescape
func repriseShow(m *port.Message, method string, part []byte)

func init() {
	preamble.Show = func(m port.Message, method string, part []byte) { repriseShow(&m, method, part) }
}

// reprisePreamble is a field of every netFD.
type reprisePreamble struct {
	note    atomic.Pointer[preamble.Note]
	written atomic.Bool
	secured atomic.Bool // the note follows what TLS is given, and not what it writes

	carriers atomic.Uint32
}

// RepriseCarriers is where package rpc keeps who speaks on the connection.
func (c *rawConn) RepriseCarriers() *atomic.Uint32 { return &c.fd.reprisePreamble.carriers }

// repriseSee takes a write, and returns the connection's note, or nil if it is not one to a store.
func (fd *netFD) repriseSee(b []byte, first bool) *preamble.Note {
	p := &fd.reprisePreamble
	if first && repriseKeepsPreambles {
		p.note.Store(preamble.New(fd.pfd.Sysfd, b))
	}
	note := p.note.Load()
	if note != nil {
		note.See(b)
	}
	return note
}

func (fd *netFD) repriseWrites(b []byte) {
	if p := &fd.reprisePreamble; !p.secured.Load() {
		fd.repriseSee(b, !p.written.Load() && !p.written.Swap(true))
	}
}

func (fd *netFD) repriseAbandonNote() {
	if note := fd.reprisePreamble.note.Load(); note != nil {
		note.Abandon()
	}
}

func (fd *netFD) repriseReads(b []byte, n int) {
	if p := &fd.reprisePreamble; n > 0 && !p.secured.Load() {
		if note := p.note.Load(); note != nil {
			note.Hear(b[:n])
		}
	}
}

// RepriseEncrypts is repriseSee for what TLS is about to encrypt.
func (c *rawConn) RepriseEncrypts(b []byte) *preamble.Note {
	p := &c.fd.reprisePreamble
	return c.fd.repriseSee(b, !p.secured.Load() && !p.secured.Swap(true))
}

// repriseSeeName takes the result of a lookup.
func repriseSeeName(name string, found *[]IPAddr) {
	const most = 8 // addresses
	if !repriseKeepsPreambles || len(*found) == 0 || !isDomainName(name) {
		return
	}
	var addresses string
	for _, a := range (*found)[:min(len(*found), most)] {
		addresses += " " + a.IP.String()
	}
	preamble.SeeName(name, addresses)
}
