package api

import (
	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/fleettime"
)

// NewClockResponse returns a reading as it is sent.
func NewClockResponse(r fleettime.Reading) *ClockResponse {
	answer := &ClockResponse{Fleet: r.Fleet, Wall: r.Wall, Guess: r.Guess, Clock: uint64(r.Clock), Kernel: r.Kernel, Monotonic: r.Monotonic}
	answer.HostsAgreeing, answer.HostsAhead, answer.HostsSilent = uint32(r.Hosts.Agree), uint32(r.Hosts.Ahead), uint32(r.Hosts.Silent)
	answer.HostsLead = r.Hosts.Lead
	for _, e := range r.Exchanges {
		answer.Exchanges = append(answer.Exchanges, &ClockExchange{Peer: uint64(e.Peer), Asked: e.Asked, Answered: e.Answered, Read: e.Read, Local: e.Local})
	}
	return answer
}

// Reading is the inverse of NewClockResponse.
func (x *ClockResponse) Reading() fleettime.Reading {
	r := fleettime.Reading{Fleet: x.Fleet, Wall: x.Wall, Guess: x.Guess, Clock: clockbounds.ID(x.Clock), Kernel: x.Kernel, Monotonic: x.Monotonic}
	r.Hosts = fleettime.Tally{Agree: int(x.HostsAgreeing), Ahead: int(x.HostsAhead), Silent: int(x.HostsSilent), Lead: x.HostsLead}
	for _, e := range x.Exchanges {
		r.Exchanges = append(r.Exchanges, clockbounds.Exchange{
			Asker: r.Clock, Peer: clockbounds.ID(e.Peer), Asked: e.Asked, Answered: e.Answered, Read: e.Read, Local: e.Local,
			Held: x.Monotonic - e.Answered,
		})
	}
	return r
}
