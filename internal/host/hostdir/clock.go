package hostdir

import (
	"errors"
	"io/fs"
	"os"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// KernelClock identifies the caller's monotonic clock as a service's checkpoints do theirs: by the kernel's boot
// id and the time namespace's offsets. It returns 0 if those or the fleet's key cannot be read.
func KernelClock(keys config.Keys) uint64 {
	secret, keyErr := keys.Secret()
	id, err := BootID()
	if keyErr != nil || err != nil {
		return 0
	}
	offsets, err := os.ReadFile("/proc/self/timens_offsets")
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // a kernel without time namespaces has no such file
		return 0
	}
	var ring abi.Ring
	copy(ring.Boot[:], id)
	var padded tag.TimeOffsets
	copy(padded[:], offsets)
	return tag.Clock(secret, &padded, ring.Boot[:])
}
