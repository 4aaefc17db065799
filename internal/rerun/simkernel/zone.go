package simkernel

import "reprise.dev/reprise/internal/shim/abi"

// utcZone is a TZif file with one type of time, and no transitions.
var utcZone = "TZif" + string(make([]byte, 32)) + "\x00\x00\x00\x01\x00\x00\x00\x04" + string(make([]byte, 6)) + "UTC\x00"

// supplyTimeZone makes the local zone UTC if the recording never read it. Package time reads it at its first use, which may be a rare line of a log.
func (p *process) supplyTimeZone(asked abi.Op, q *Question, name string) {
	if name != "/etc/localtime" || p.disk.files[name] != nil {
		return
	}
	if _, recorded := p.Answer(asked, q.Digest, p.last.Time); recorded {
		return
	}
	f := p.fileAt(name)
	f.learn([]byte(utcZone))
	f.touched = false
	p.deferredOp(p.last.Time, func() { p.world.presume("the time zone of " + p.Process.Service + " is UTC, or does not matter") })
}
