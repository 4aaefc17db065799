//go:build root

package conformance

import (
	endian "encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A descendant of a recorded process comes and goes, and talks to nobody. It may have taken over only if it
// began while the agent was down, and its ancestor has ended by the agent's return.
func TestASuccessorThatComesAndGoesWhileTheAgentIsDownIsAHole(t *testing.T) {
	t.Parallel()
	plain.build(t)
	for _, c := range []struct{ agentDown, ancestorEnds bool }{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "host")
			d := openHost(t, path)
			ancestor := command(t, plain.shimmed.path(t), "tcp", "server")
			ancestor.Dir, ancestor.Env = t.TempDir(), []string{abi.EnvHost + "=" + path}
			must(t, ancestor.Start())
			end := func() { _, _ = ancestor.Process.Kill(), ancestor.Wait() }
			defer end()
			var id uint64
			pollUntil(t, "the ancestor has a ring", func() bool {
				rings, _, err := d.List()
				for _, ring := range rings {
					id = uint64(ring)
				}
				return err == nil && id != 0
			})
			page, err := os.ReadFile(filepath.Join(path, "host"))
			must(t, err)
			key := abi.ClaimKey(endian.LittleEndian.Uint64(page[unsafe.Offsetof(abi.Host{}.Successors):]))
			unlocked := func(offset int64) {
				pollUntil(t, "a lock is released", func() bool { return !eventfdsLocked(t, offset) })
			}

			if c.agentDown {
				must(t, d.Close())
				unlocked(key.Watch())
			}
			descendant := command(t, plain.shimmed.path(t), "closer")
			descendant.Env = []string{fmt.Sprintf("%s=%016x%016x", abi.EnvParent, uint64(key), id)}
			startUntilEnded(t, descendant)()
			unlocked(key.Start() + abi.ClaimTag(id))
			if !c.agentDown {
				must(t, d.Close())
			}
			if c.ancestorEnds {
				end()
				ring, err := os.Open(filepath.Join(path, "processes", fmt.Sprintf("%016x.ring", id)))
				must(t, err)
				defer ring.Close()
				pollUntil(t, "its ring is released", func() bool { return unix.Flock(int(ring.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil })
			}
			if got := sighted(t, openHost(t, path)); got != (c.agentDown && c.ancestorEnds) {
				t.Errorf("sighted: %v", got)
			}
		})
	}
}
