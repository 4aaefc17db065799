package core

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Process is one that waits at the port, such as a puppet.
type Process interface {
	io.ReaderAt
	Header() (abi.Image, error)
	Pages(each func(address uint64, run []byte) error) error
}

// A note is the NT_PRSTATUS of a core file: one thread and its registers.
type note struct {
	NameSize, Size, Type uint32
	Name                 [8]byte
	_                    [32]byte
	Pid                  int32
	_                    [76]byte
	Registers            unix.PtraceRegs
	_                    [8]byte
}

// Resume returns the address to which the port will return.
func Resume(p Process) (uint64, error) {
	var address [8]byte
	h, err := p.Header()
	if err == nil {
		_, err = p.ReadAt(address[:], int64(h.SP))
	}
	return binary.LittleEndian.Uint64(address[:]), err
}

// write makes f a sparse ELF core file of p, as if it had stopped just as it called the port.
func write(f *os.File, p Process) error {
	h, err := p.Header()
	if err != nil {
		return err
	}
	resume, err := Resume(p)
	if err != nil {
		return err
	}
	// A debugger finds the running goroutine just below FS. The port has put a stand-in in the
	// real slot, so the core gets a slot of its own, at an address that Go never uses.
	const slot = abi.DriverBase
	thread := note{
		NameSize: 5, Size: uint32(binary.Size(note{})) - 20, Type: uint32(elf.NT_PRSTATUS), Name: [8]byte{'C', 'O', 'R', 'E'}, Pid: 1,
		Registers: unix.PtraceRegs{
			// One byte short of the return address is within the call, and so on its line.
			Rip: resume - 1, Rsp: h.SP + 8, Rbp: h.BP, R14: h.G, Fs_base: slot + 8,
		},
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
	// A mapped file is seen through a view of its copy.
	if i := slices.IndexFunc(programs, func(load elf.Prog64) bool { return load.Vaddr == abi.MappingsBase }); i >= 0 {
		view := programs[i]
		view.Vaddr += abi.ViewOffset
		programs = append(programs, view)
	}
	head := make([]byte, abi.PageSize)
	put := func(at int, v any) { _ = binary.Write(bytes.NewBuffer(head[at:at]), binary.LittleEndian, v) } // all have fixed sizes
	put(0, elf.Header64{
		Ident: [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_CORE), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT),
		Phoff: 64, Ehsize: 64, Phentsize: 56, Phnum: uint16(len(programs)),
	})
	put(64, programs)
	put(noteAt, thread)
	put(slotAt, h.G)
	if _, err := f.WriteAt(head, 0); err != nil {
		return err
	}
	if err := f.Truncate(int64(end)); err != nil {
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
