package tracee

import (
	"bufio"
	"encoding/binary"
	"io"
	"unsafe"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
)

// Digest returns the digest of the process's state, as format.StateDigest would of its image.
func (p *Process) Digest() (format.Hash, error) {
	state := format.NewState()
	err := p.Pages(func(address uint64, run []byte) error {
		for at := 0; at < len(run); at += abi.PageSize {
			state.Add(address+uint64(at), run[at:at+abi.PageSize])
		}
		return nil
	})
	return state.Digest(), err
}

// Header returns the header that an image of the process would have now, but for its Seq.
func (p *Process) Header() (h abi.Image, err error) {
	c, err := p.control()
	if err != nil {
		return h, err
	}
	h = p.header
	h.SP, h.BP, h.G, h.Call = uint64(c.SP), uint64(c.BP), uint64(c.G), uint64(c.Call)
	h.Extents, err = p.Extents()
	return h, err
}

// Mirrors returns the process's list of its copies of files. That of a binary of 0.4 or earlier is empty.
func (p *Process) Mirrors() (m abi.Mirrors, err error) {
	c, err := p.control()
	if err == nil && c.Mirrors != 0 {
		_, err = p.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&m)), unsafe.Sizeof(m)), int64(c.Mirrors))
	}
	return m, err
}

func (p *Process) control() (c port.Control, err error) {
	_, err = p.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&c)), unsafe.Sizeof(c)), abi.DriverBase)
	return c, err
}

// WriteImage writes an image of the process, as the checkpoint numbered seq.
func (p *Process) WriteImage(w io.Writer, seq uint64) error {
	h, err := p.Header()
	if err != nil {
		return err
	}
	h.Seq = seq
	out := bufio.NewWriter(w) // keeps its first error for Flush
	_ = binary.Write(out, binary.LittleEndian, &h)
	err = p.Pages(func(address uint64, run []byte) error {
		_ = binary.Write(out, binary.LittleEndian, abi.Span{Start: address, End: address + uint64(len(run))})
		_, err := out.Write(run)
		return err
	})
	if err != nil {
		return err
	}
	_ = binary.Write(out, binary.LittleEndian, abi.Span{})
	return out.Flush()
}
