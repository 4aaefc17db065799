//go:build knownissues

package collect_test

import "testing"

// N-a-service-with-no-agent-is-forgotten
func TestKnownIssueAStrayThatHasNotAnsweredIsMissed(t *testing.T) {
	for name, c := range map[string]struct {
		protocol string
		restart  bool
	}{"it only receives datagrams": {"udp", false}, "its first bytes follow a restart of the agent": {"tcp", true}} {
		t.Run(name, func(t *testing.T) {
			h, at := newHost(t), ownAddress()
			strayServes(t, c.protocol, at)
			p := h.start("client")
			write := dial(p, c.protocol, at)
			if h.flush(); c.restart {
				h.restartAgent()
			}
			p.Add(write)
			if s := h.flush(); s.Lost == "" {
				t.Errorf("the host says %+v", s)
			}
		})
	}
}
