//go:build root

package conformance

import "testing"

func TestAProcessOnAllCoresStartsChildrenWithoutCopyingItsMemory(t *testing.T) {
	t.Parallel()
	for name, drill := range map[string]string{"spreadparent": "-2s", "busyparent": "-100ms"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fourCores := func(s *stage) func() {
				s.env = append(s.env, "GOMAXPROCS=4")
				return func() {}
			}
			bothWays(t, name, 0, fourCores, "--outgrow-after="+drill).finish()
		})
	}
}

func TestClone3StartsChildrenWithoutCopyingMemory(t *testing.T) {
	t.Parallel()
	bothWays(t, "clone3", 0, nil).finish()
}
