package tracee

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/shim/abi"
)

// Everything here reads the process from outside, so looking cannot change it. It means
// something only while the process waits at the port, as it does after Ask.

// ReadAt reads the process's memory at an address.
func (p *Process) ReadAt(b []byte, address int64) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	n, err := unix.ProcessVMReadv(p.pid,
		[]unix.Iovec{{Base: &b[0], Len: uint64(len(b))}}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(b)}}, 0)
	if err == nil && n < len(b) {
		err = unix.EFAULT
	}
	if errors.Is(err, unix.EPERM) {
		err = fmt.Errorf("%w; %s", err, sandbox.TraceAdvice)
	}
	if err != nil {
		return max(n, 0), fmt.Errorf("reading a replayed process's memory at %#x: %w", address, err)
	}
	return n, nil
}

// Extents returns the parts of the address space that are now Go's.
func (p *Process) Extents() (m abi.Memory, err error) {
	if err := binary.Read(io.NewSectionReader(p, int64(p.header.Memory), int64(binary.Size(m))), binary.LittleEndian, &m); err != nil {
		return m, err
	}
	for _, s := range m {
		if s.Start > s.End || (s.Start|s.End)%abi.PageSize != 0 {
			return m, &Failure{"the process has lost track of its own memory"}
		}
	}
	return m, nil
}

var zeroPage [abi.PageSize]byte

// Pages passes on the state of the process: runs of pages that are not all zeros, in rising
// order. The bytes are valid only during the call.
func (p *Process) Pages(each func(address uint64, run []byte) error) error {
	used, err := p.used()
	if err != nil {
		return err
	}
	buffer := make([]byte, 64*abi.PageSize)
	for _, s := range used {
		for at := s.Start; at < s.End; at += uint64(len(buffer)) {
			b := buffer[:min(uint64(len(buffer)), s.End-at)]
			if _, err := p.ReadAt(b, int64(at)); err != nil {
				return err
			}
			for start, end := 0, 0; start < len(b); start = end + abi.PageSize {
				for end = start; end < len(b) && !bytes.Equal(b[end:end+abi.PageSize], zeroPage[:]); {
					end += abi.PageSize
				}
				if end == start {
					continue
				}
				if err := each(at+uint64(start), b[start:end]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// used lists the parts of the extents that may hold more than zeros. The runtime reserves
// gigabytes that cannot be read, and maps more that reading would bring into being.
func (p *Process) used() (used []abi.Span, err error) {
	extents, err := p.Extents()
	if err != nil {
		return nil, err
	}
	proc, err := procfs.NewProc(p.pid)
	if err != nil {
		return nil, err
	}
	maps, err := proc.ProcMaps()
	if err != nil {
		return nil, err
	}
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", p.pid))
	if err != nil {
		return nil, err
	}
	defer pagemap.Close()

	for _, m := range maps {
		if !m.Perms.Read {
			continue
		}
		for _, e := range extents {
			switch s := (abi.Span{Start: max(uint64(m.StartAddr), e.Start), End: min(uint64(m.EndAddr), e.End)}); {
			case s.Start >= s.End:
			case m.Inode != 0: // a page of a file has its bytes before it is touched
				used = append(used, s)
			default:
				if used, err = appendTouched(used, pagemap, s); err != nil {
					return nil, err
				}
			}
		}
	}
	_, err = p.Extents() // one that was killed meanwhile has no maps, and must not pass for all zeros
	return used, err
}

// appendTouched adds the pages of s that are in memory or in swap.
func appendTouched(used []abi.Span, pagemap io.ReaderAt, s abi.Span) ([]abi.Span, error) {
	const entry, presentOrSwapped = 8, 3 << 62
	buffer := make([]byte, min((s.End-s.Start)/abi.PageSize, 8192)*entry)
	for at := s.Start; at < s.End; {
		b := buffer[:min(uint64(len(buffer)), (s.End-at)/abi.PageSize*entry)]
		if _, err := pagemap.ReadAt(b, int64(at/abi.PageSize*entry)); err != nil {
			return nil, err
		}
		for ; len(b) > 0; b, at = b[entry:], at+abi.PageSize {
			switch last := len(used) - 1; {
			case binary.LittleEndian.Uint64(b)&presentOrSwapped == 0:
			case last >= 0 && used[last].End == at:
				used[last].End += abi.PageSize
			default:
				used = append(used, abi.Span{Start: at, End: at + abi.PageSize})
			}
		}
	}
	return used, nil
}
