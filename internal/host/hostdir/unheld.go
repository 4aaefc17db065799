package hostdir

import (
	"io"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// UnheldProcesses returns the names of a host folder's processes that have input which cannot be held. It is for others than the folder's agent.
func UnheldProcesses(folder string) (names []string) {
	entries, _ := os.ReadDir(filepath.Join(folder, "processes")) // a host that has not begun has none
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".ring" {
			continue
		}
		file, err := os.Open(filepath.Join(folder, "processes", entry.Name()))
		if err != nil { // its process has ended
			continue
		}
		var ring abi.Ring
		_, err = io.ReadFull(file, unsafe.Slice((*byte)(unsafe.Pointer(&ring)), unsafe.Sizeof(ring)))
		if err == nil && (ring.Unheld != 0 || ring.InC&abi.UnseenSockets != 0) {
			names = append(names, unix.ByteSliceToString(ring.Name[:]))
		}
		_ = file.Close()
	}
	return names
}
