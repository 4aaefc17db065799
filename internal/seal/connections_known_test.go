//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

func TestKnownIssueAnUnrecordedClientOfTheSamePortAndTimeHidesAPeer(t *testing.T) {
	n := newNetwork()
	toStranger, unrecorded := stream(100, 100), stream(101, 0)
	toStranger.Opening, unrecorded.Opening = 1, 2
	n.dial(100, stranger, toStranger)
	n.accept(101, unrecorded)
	n.wantAt(t, 100, seal.Partial)
}

// QH3 in journal/bugs.
func TestKnownIssueAPodThatAsksFromAFixedPortIsUnknown(t *testing.T) {
	n := newNetwork()
	n.ask(100, 7946)
	n.wantAt(t, 100, seal.Sealed)
}

// QH3 in journal/bugs. The recorded server's answer is lost, and a server that has not enrolled gives the same.
func TestKnownIssueAStrangersDatagramStandsInForALostOne(t *testing.T) {
	n := newNetwork()
	addSocket(n.a[100], 40000, questionDigest, datagramFrom(stranger, 53, answerDigest))
	addSocket(n.b[100], 5353, answerDigest, datagramFrom("10.244.0.5", 40000, questionDigest))
	n.wantAt(t, 100, seal.Partial)
}

// QM7 in journal/bugs. The client subscribes in second 100, and the server goes on sending.
func TestKnownIssueAUDPSubscriptionMakesItsServerUnknown(t *testing.T) {
	n := newNetwork()
	n.accept(100, datagram)
	for at := int64(100); at <= 400; at++ {
		push := stream(100, at)
		push.Protocol = format.ProtocolDatagram
		n.dial(at, service, push)
	}
	n.wantAt(t, 400, seal.Sealed)
}

// QM8 in journal/bugs.
func TestKnownIssueALoneCallToAPausedServerMakesItUnknown(t *testing.T) {
	n := newNetwork()
	n.callPausedServer("10.0.0.1", 108)
	n.wantAt(t, 100, seal.Sealed)
}

// QM9 in journal/bugs. In second 112 a port is replaced.
func TestKnownIssueAReplacedUDPPortMakesItsServerUnknown(t *testing.T) {
	n := newNetwork()
	ask := func(at int64, from, seen uint16) {
		call, read := stream(at, at), datagram
		call.Protocol, call.ClientPort, read.ClientPort = format.ProtocolDatagram, from, seen
		n.dial(at, service, call)
		n.accept(at, read)
	}
	ask(100, 40000, 40000)
	ask(112, 40000, 50000)
	n.wantAt(t, 112, seal.Sealed)
}

// QM10 in journal/bugs. In second 112 a backend that has not enrolled answers, while an unrecorded client calls a recorded one.
func TestKnownIssueAnUnrecordedClientPassesForAReplacedPort(t *testing.T) {
	n, unrecorded := newNetwork(), stream(112, 0)
	unrecorded.ClientPort = 50000
	n.dial(100, service, stream(100, 100))
	n.accept(100, stream(100, 0))
	n.dial(112, service, stream(112, 112))
	n.accept(112, unrecorded)
	n.wantAt(t, 112, seal.Partial)
}

// QP4 in journal/bugs. The one accepted end is that of the call to the second Service, whose port was replaced.
func TestKnownIssueACallToAnotherServiceHidesABackend(t *testing.T) {
	dialled := map[string]ends{service: {kept(41000, 0, 0, 0)}, "10.96.0.6": {kept(42000, 0, 0, 0), kept(42002, 900, 900, 0)}}
	keeping(dialled, ends{kept(50000, 0, 0, 0), kept(42002, 900, 900, 0)}).wantAt(t, 125, seal.Partial)
}
