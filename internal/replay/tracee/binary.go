package tracee

import (
	"debug/elf"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/shim/abi"
)

// ErrUnfit marks a binary or an image that no process can be made from.
var ErrUnfit = errors.New("cannot be restored")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the digest that a record holds of the bytes written.
func Checksum(b []byte) uint32 { return abi.Checksum(b) }

// A Binary is a service's executable, held in memory and shared by all its processes.
type Binary struct {
	file *os.File
	text uint32
}

// maxBinary is more than Go can link.
const maxBinary = 4 << 30

// Load reads an executable.
func Load(r io.Reader) (*Binary, error) {
	fd, err := unix.MemfdCreate("reprise", unix.MFD_CLOEXEC|unix.MFD_EXEC)
	if errors.Is(err, unix.EINVAL) { // before Linux 6.3 every memfd is executable
		fd, err = unix.MemfdCreate("reprise", unix.MFD_CLOEXEC)
	}
	if err != nil {
		return nil, fmt.Errorf("making room for a binary: %w; replay needs the sysctl vm.memfd_noexec below 2", err)
	}
	b := &Binary{file: os.NewFile(uintptr(fd), "binary")}
	room := int64(min(sandbox.FreeMemory()/2, maxBinary)) // a window may name one piece any number of times
	if size, copyErr := io.Copy(b.file, io.LimitReader(r, room)); copyErr != nil {
		err = copyErr
	} else if size == room {
		err = fmt.Errorf("a binary is larger than the %d MiB that there is room for: %w", room>>20, unix.ENOMEM)
	} else {
		err = b.examine()
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	b.gather()
	return b, nil
}

// gather moves the executable into huge pages. Every turn begins with an empty TLB, and a message
// passes through hundreds of pages of code. It is only a matter of speed, and fails before Linux 6.1.
func (b *Binary) gather() {
	const huge = 2 << 20
	info, err := b.file.Stat()
	if err != nil || info.Size() < huge {
		return
	}
	size := uintptr(info.Size()) &^ (huge - 1)
	room, err := unix.MmapPtr(-1, 0, nil, size+huge, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	aligned := unsafe.Add(room, -uintptr(room)%huge)
	if _, err := unix.MmapPtr(int(b.file.Fd()), 0, aligned, size, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED); err == nil {
		_ = unix.Madvise(unsafe.Slice((*byte)(aligned), size), unix.MADV_COLLAPSE)
	}
	_ = unix.MunmapPtr(room, size+huge)
}

// examine refuses scripts and dynamic executables, for which exec would open another file.
func (b *Binary) examine() error {
	page := make([]byte, abi.PageSize)
	if _, err := b.file.ReadAt(page, 0); err != nil {
		return fmt.Errorf("%w: the binary is shorter than a page", ErrUnfit)
	}
	b.text = crc32.Checksum(page, castagnoli)
	f, err := elf.NewFile(b.file)
	if err != nil {
		return fmt.Errorf("%w: the binary is not an executable: %v", ErrUnfit, err)
	}
	static := f.Type == elf.ET_EXEC && f.Machine == elf.EM_X86_64
	for _, p := range f.Progs {
		static = static && p.Type != elf.PT_INTERP
	}
	if !static {
		return fmt.Errorf("%w: the binary is not a static amd64 executable, as `reprise build` makes", ErrUnfit)
	}
	return nil
}

// Path names the executable for as long as it is open, within this program.
func (b *Binary) Path() string { return fmt.Sprintf("/proc/self/fd/%d", b.file.Fd()) }

// Symbol names the variable at an address, as name+offset, or returns "".
func (b *Binary) Symbol(address uint64) string {
	f, err := elf.NewFile(b.file)
	if err != nil {
		return ""
	}
	symbols, _ := f.Symbols() // a stripped binary has no names to give
	for _, s := range symbols {
		if address-s.Value < s.Size {
			return fmt.Sprintf("%s+%d", s.Name, address-s.Value)
		}
	}
	return ""
}

// Close frees the executable. Puppets that run it are not disturbed.
func (b *Binary) Close() { _ = b.file.Close() }
