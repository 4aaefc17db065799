//go:build knownissues

package hostdir

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/N-flood-hides-a-service-with-no-agent.md.
func TestKnownIssueAFloodHidesAServiceWithNoAgent(t *testing.T) {
	for _, flood := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "host")
		d := must.Get(Open(path, Config{Name: path}))
		to := must.Get(unix.Getsockname(int(d.claims.contacts.Fd())))
		send := func(message []byte) error {
			sender := must.Get(unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
			defer unix.Close(sender)
			return unix.Sendto(sender, message, unix.MSG_DONTWAIT, to)
		}
		for err := error(nil); flood && err == nil; {
			err = send([]byte{0})
		}
		key := abi.ContactKey(d.host.Network, abi.Serves, "unix-"+path)
		_ = send(must.Get(binary.Append(nil, binary.LittleEndian, []uint64{1, 0, uint64(key)}))) // as by a service that cannot reach /dev/shm, and then ends
		if !must.Get(d.CheckDialled(nil, []string{path})) {
			t.Errorf("the service was missed; flood is %v", flood)
		}
		must.Do(t, d.Close())
	}
}
