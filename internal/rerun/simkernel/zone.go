package simkernel

import (
	"encoding/binary"

	"reprise.dev/reprise/internal/shim/abi"
)

// zoneFile returns a TZif file with one type of time, so many seconds east of UTC, and no transitions.
func zoneFile(offset uint32, name string) []byte {
	b := []byte("TZif" + string(make([]byte, 32)) + "\x00\x00\x00\x01\x00\x00\x00\x04")
	return append(binary.BigEndian.AppendUint32(b, offset), "\x00\x00"+name+"\x00"...)
}

// supplyTimeZone makes the local zone UTC if the recording never read it, and in an alternative run the zone opposite.
// Package time reads it at its first use, which may be a rare line of a log.
func (p *process) supplyTimeZone(asked abi.Op, q *Question, name string) {
	if name != "/etc/localtime" || p.disk.files[name] != nil {
		return
	}
	if _, recorded := p.Answer(asked, q.Digest, p.last.Time); recorded {
		return
	}
	f := p.fileAt(name)
	zone := zoneFile(0, "UTC")
	if p.world.Alternative {
		zone = zoneFile(12*3600, "+12")
	}
	f.learn(zone)
	f.touched = false
	p.approximate(name, "the time zone was taken to be UTC, since the recording never read it; a control tries another")
	p.varies = true
}
