package tracee

import (
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/filemap"
)

// Mapped is what a process has of the files that it has mapped.
type Mapped struct {
	filemap.Counts
	Views []filemap.View
	Pages []MappedPage // those that can be read, in rising order
}

// A MappedPage is a page of a mapped file that the process has touched.
type MappedPage struct {
	filemap.Slot
	Number uint32 // of the slot
	View   *filemap.View
}

// Offset is where the page is in its file.
func (p MappedPage) Offset() int64 { return int64(p.View.Offset + p.Address - p.View.Start) }

// Mapped reads the process's filemap.Table. A binary of 0.5 or earlier has none.
func (p *Process) Mapped() (m Mapped, err error) {
	var layout *filemap.Table
	c, err := p.control()
	if err != nil || c.MappedFiles == 0 {
		return m, err
	}
	counts, err := readSlice[filemap.Counts](p, c.MappedFiles+unsafe.Offsetof(layout.Counts), 1)
	if err != nil {
		return m, err
	}
	lost := &Failure{"the process has lost track of its mapped files"}
	m.Counts = counts[0]
	if uint(m.ViewCount) > uint(len(layout.Views)) || m.LastSlot > filemap.MaxPages {
		return m, lost
	}
	if m.Views, err = readSlice[filemap.View](p, c.MappedFiles+unsafe.Offsetof(layout.Views), m.ViewCount); err != nil {
		return m, err
	}
	slots, err := readSlice[filemap.Slot](p, c.MappedFiles+unsafe.Offsetof(layout.Slots), int(m.LastSlot)+1)
	for n, s := range slots {
		if s.Address == 0 {
			continue
		}
		i := sort.Search(len(m.Views), func(i int) bool { return m.Views[i].End > s.Address })
		if i == len(m.Views) || s.Address%abi.PageSize != 0 {
			return m, lost
		}
		m.Pages = append(m.Pages, MappedPage{s, uint32(n), &m.Views[i]})
	}
	slices.SortFunc(m.Pages, func(a, b MappedPage) int { return cmp.Compare(a.Address, b.Address) })
	return m, err
}

func readSlice[T any](p *Process, address uintptr, count int) ([]T, error) {
	all := make([]T, count)
	_, err := p.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(all))), count*int(unsafe.Sizeof(all[0]))), int64(address))
	return all, err
}

// Registers returns the process's registers.
type Registers struct {
	PC, SP, BP, G uint64
	Faulted       bool // PC is an instruction that wants a page of a mapped file, and not the one after a call of the port
}

// Registers returns those of the process.
func (p *Process) Registers() (Registers, error) {
	c, err := p.control()
	if f := c.LastFault; err != nil || f.PC != 0 {
		return Registers{uint64(f.PC), uint64(f.SP), uint64(f.BP), uint64(f.G), true}, err
	}
	returns, err := readSlice[uint64](p, c.SP, 1)
	return Registers{returns[0], uint64(c.SP) + 8, uint64(c.BP), uint64(c.G), false}, err
}
