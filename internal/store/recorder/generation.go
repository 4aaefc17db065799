package recorder

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
)

// A machine that is restored from a snapshot has its memory rolled back too, so only its hypervisor can say
// that this has happened. One that offers Linux's VMClock device counts the restores there.

// VMClock is where Linux puts that device.
const VMClock = "/dev/vmclock0"

var errRestored = errors.New("its machine was restored from a snapshot")

// A generationCounter reads that count. The zero value has no device.
type generationCounter struct{ device *os.File }

func openGenerationCounter(path string, log *slog.Logger) generationCounter {
	device, err := os.Open(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("cannot tell whether this machine is restored from a snapshot; let the recorder's user read the device", "error", err)
	}
	return generationCounter{device}
}

func (g generationCounter) close() {
	if g.device != nil {
		_ = g.device.Close() // it was only read
	}
}

// read reports false if the hypervisor keeps no count. The layout is that of struct vmclock_abi.
func (g generationCounter) read() (generation uint64, known bool) {
	const magic, flagsAt, hasCounter, counterAt = "VCLK", 24, 1 << 8, 104
	var page [counterAt + 8]byte
	if g.device == nil {
		return 0, false
	}
	if _, err := g.device.ReadAt(page[:], 0); err != nil || string(page[:len(magic)]) != magic {
		return 0, false
	}
	return binary.LittleEndian.Uint64(page[counterAt:]), binary.LittleEndian.Uint64(page[flagsAt:])&hasCounter != 0
}
