package simkernel

import (
	"encoding/binary"
	"fmt"

	"reprise.dev/reprise/internal/shim/abi"
)

// ZoneFile returns a TZif file with one type of time, so many hours east of UTC, and no transitions.
func ZoneFile(hours int32) []byte {
	offset, name := uint32(hours*3600), fmt.Sprintf("%+03d", hours)
	if hours == 0 {
		name = "UTC"
	}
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
	zone := ZoneFile(0)
	if p.world.Alternative {
		zone = ZoneFile(12)
	}
	f.learn(zone)
	f.touched = false
	p.approximate(name, "the time zone was taken to be UTC, since the recording never read it; a control tries another")
	p.varies = true
}
