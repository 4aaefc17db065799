//go:build knownissues

package seal_test

import (
	"testing"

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
