package agent

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostdir"
)

// sampleKernel returns the zero sample if the kernel does not tell, or the machine is simulated.
func (a *agent) sampleKernel() (s format.KernelSample) {
	boot, err := hostdir.BootID()
	if err != nil || a.Monotonic != nil {
		return s
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel without time namespaces has no such file
	s.Before = fleettime.Monotonic()
	stat, err := os.ReadFile("/proc/stat")
	s.After = fleettime.Monotonic()
	_, line, _ := bytes.Cut(stat, []byte("\nctxt "))
	if _, scanErr := fmt.Sscan(string(line), &s.Switches); err != nil || scanErr != nil {
		return format.KernelSample{}
	}
	sum := sha256.Sum256(append(offsets, boot...))
	s.Clock = binary.LittleEndian.Uint64(sum[:]) | 1
	return s
}
