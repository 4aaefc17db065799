package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestANewConnectionToATranslatedAddressReachesItsServer(t *testing.T) {
	const public, own = "10.96.0.1:80", "10.0.0.1:8080"
	dial, accepted := opening(4, abi.Stream), opening(4, abi.Stream)
	dial.Traits, dial.Remote, dial.Peer = abi.IsDialled, address(public), accepted
	dial.Local = address("10.0.0.2:40000")
	accepted.Local, accepted.Peer = address(own), dial
	_, ps := changed(lifeOf("client", "a", dial), lifeOf("server", "b", listening(own), accepted))
	ps[0].departs()
	if s := ps[0].dialled(10*ms, public); s.peer == nil || s.peer.owner != ps[1] || len(ps[0].doubts) > 0 {
		t.Errorf("it ends in %v, with %d doubts", s.connectErr, len(ps[0].doubts))
	}
}
