package core

import (
	"cmp"
	"io"
	"os"

	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Process is a process that is stopped at the port, such as a tracee.
type Process interface {
	io.ReaderAt
	Header() (abi.Image, error)
	Registers() (tracee.Registers, error)
	Mapped() (tracee.Mapped, error)
	Pages(each func(address uint64, run []byte) error) error
}

// A frozen is a process as if it had stopped just as it called the port, with its memory in a file.
type frozen struct {
	PC, SP, BP, G uint64
	Loads         []load
}

// A load is some memory, and its place in the file.
type load struct{ Address, Size, Offset uint64 }

// write makes f a sparse copy of p's memory.
func write(f *os.File, p Process) (_ *frozen, err error) {
	defer survive(&err)
	h, err := p.Header()
	if err != nil {
		return nil, err
	}
	at, err := p.Registers()
	if err != nil {
		return nil, err
	}
	if !at.Faulted {
		at.PC-- // one byte short of the return address is within the call, and so on its line
	}
	var loads []load
	var end uint64
	for _, e := range h.Extents {
		if size := e.End - e.Start; size > 0 {
			loads, end = append(loads, load{e.Start, size, end}), end+size
		}
	}
	if err := cmp.Or(f.Truncate(0), f.Truncate(int64(end))); err != nil {
		return nil, err
	}
	views, err := writeMapped(f, p, end)
	if err != nil {
		return nil, err
	}
	return &frozen{at.PC, at.SP, at.BP, at.G, append(loads, views...)}, p.Pages(func(address uint64, run []byte) (err error) {
		for _, l := range loads {
			if address-l.Address < l.Size {
				_, err = f.WriteAt(run, int64(l.Offset+address-l.Address))
			}
		}
		return err
	})
}

// writeMapped adds the pages of mapped files that p has, from an offset on. The others stay unreadable.
func writeMapped(f *os.File, p Process, end uint64) (loads []load, err error) {
	m, err := p.Mapped()
	if err != nil {
		return nil, err
	}
	for i, page := range m.Pages {
		if i == 0 || m.Pages[i-1].Address+abi.PageSize != page.Address {
			loads = append(loads, load{Address: uint64(page.Address), Offset: end})
		}
		loads[len(loads)-1].Size += abi.PageSize
		end += abi.PageSize
	}
	for _, l := range loads {
		if _, err := io.Copy(io.NewOffsetWriter(f, int64(l.Offset)), io.NewSectionReader(p, int64(l.Address), int64(l.Size))); err != nil {
			return nil, err
		}
	}
	return loads, nil
}
