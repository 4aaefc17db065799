package puppet

import (
	"bufio"
	"encoding/binary"
	"io"
	"unsafe"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// Digest returns the digest of the process's state, as format.StateDigest would of its image.
func (p *Puppet) Digest() (format.Hash, error) {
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
func (p *Puppet) Header() (h abi.Image, err error) {
	var registers [4]uint64
	if _, err := p.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&registers)), unsafe.Sizeof(registers)), abi.DriverBase+3*8); err != nil {
		return h, err
	}
	h = p.header
	h.SP, h.BP, h.G, h.Call = registers[0], registers[1], registers[2], registers[3]
	h.Extents, err = p.Extents()
	return h, err
}

// WriteImage writes an image of the process, as the checkpoint numbered seq.
func (p *Puppet) WriteImage(w io.Writer, seq uint64) error {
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
