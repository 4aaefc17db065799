package core

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"os"
	"slices"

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

// A note is the NT_PRSTATUS of a core file: one thread and its registers.
type note struct {
	NameSize, Size, Type uint32
	Name                 [8]byte
	_                    [32]byte
	Pid                  int32
	_                    [76]byte
	Registers            registers
	_                    [8]byte
}

// registers is amd64's user_regs_struct.
type registers struct {
	_, R14 uint64
	_      [2]uint64
	Rbp    uint64
	_      [11]uint64
	Rip    uint64
	_      [2]uint64
	Rsp, _ uint64
	FSBase uint64
	_      [5]uint64
}

// write makes f a sparse ELF core file of p, as if it had stopped just as it called the port.
func write(f *os.File, p Process) error {
	h, err := p.Header()
	if err != nil {
		return err
	}
	at, err := p.Registers()
	if err != nil {
		return err
	}
	if !at.Faulted {
		at.PC-- // one byte short of the return address is within the call, and so on its line
	}
	// A debugger finds the running goroutine just below FS. The port has put a stand-in in the
	// real slot, so the core gets a slot of its own, at an address that Go never uses.
	const slot = abi.DriverBase
	thread := note{
		NameSize: 5, Size: uint32(binary.Size(note{})) - 20, Type: uint32(elf.NT_PRSTATUS), Name: [8]byte{'C', 'O', 'R', 'E'}, Pid: 1,
		Registers: registers{Rip: at.PC, Rsp: at.SP, Rbp: at.BP, R14: at.G, FSBase: slot + 8},
	}

	const noteAt, slotAt = 1024, 2048
	programs := []elf.Prog64{
		{Type: uint32(elf.PT_NOTE), Off: noteAt, Filesz: uint64(binary.Size(thread))},
		{Type: uint32(elf.PT_LOAD), Off: slotAt, Vaddr: slot, Filesz: 8, Memsz: 8},
	}
	end := uint64(abi.PageSize)
	for _, e := range h.Extents {
		if size := e.End - e.Start; size > 0 {
			programs = append(programs, elf.Prog64{
				Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W), Off: end, Vaddr: e.Start, Filesz: size, Memsz: size,
			})
			end += size
		}
	}
	views, end, err := writeMapped(f, p, end)
	if err != nil {
		return err
	}
	head := make([]byte, abi.PageSize)
	put := func(at int, v any) { _ = binary.Write(bytes.NewBuffer(head[at:at]), binary.LittleEndian, v) } // all have fixed sizes
	put(0, elf.Header64{
		Ident: [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_CORE), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT),
		Phoff: end, Ehsize: 64, Phentsize: 56, Phnum: uint16(len(programs) + len(views)),
	})
	put(noteAt, thread)
	put(slotAt, at.G)
	if _, err := f.WriteAt(head, 0); err != nil {
		return err
	}
	if err := binary.Write(io.NewOffsetWriter(f, int64(end)), binary.LittleEndian, slices.Concat(programs, views)); err != nil {
		return err
	}
	return p.Pages(func(address uint64, run []byte) (err error) {
		for _, load := range programs[2:] {
			if address-load.Vaddr < load.Memsz {
				_, err = f.WriteAt(run, int64(load.Off+address-load.Vaddr))
			}
		}
		return err
	})
}

// writeMapped adds the pages of mapped files that p has, from an offset on. The others stay unreadable.
func writeMapped(f *os.File, p Process, from uint64) (loads []elf.Prog64, end uint64, err error) {
	m, err := p.Mapped()
	if err != nil {
		return nil, 0, err
	}
	end = from
	for i, page := range m.Pages {
		if i == 0 || m.Pages[i-1].Address+abi.PageSize != page.Address {
			loads = append(loads, elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R), Off: end, Vaddr: uint64(page.Address)})
		}
		load := &loads[len(loads)-1]
		load.Filesz += abi.PageSize
		load.Memsz = load.Filesz
		end += abi.PageSize
	}
	for _, load := range loads {
		if _, err := io.Copy(io.NewOffsetWriter(f, int64(load.Off)), io.NewSectionReader(p, int64(load.Vaddr), int64(load.Filesz))); err != nil {
			return nil, 0, err
		}
	}
	return loads, end, nil
}
