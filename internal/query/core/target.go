package core

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"runtime/debug"

	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/go-delve/delve/pkg/proc"
	delve "github.com/go-delve/delve/pkg/proc/core"
	"github.com/go-delve/delve/pkg/proc/linutil"

	"reprise.dev/reprise/internal/shim/abi"
)

// Delve takes most of a second to load a binary's debugging information, and its own target for a core file loads that anew
// for each core. This file is a target whose memory and registers can be replaced. So the loading can begin before the replay
// has arrived, and is done once for any number of events.

// A target is the process that was last frozen. It has one thread.
type target struct {
	// ProcessInternal is nil. Its other methods run or change a process, and some have types that only Delve can name.
	proc.ProcessInternal

	info        *proc.BinaryInfo
	breakpoints proc.BreakpointMap
	common      proc.CommonThread

	binary    *elf.File
	core      io.ReaderAt
	memory    delve.SplicedMemory
	registers linutil.AMD64PtraceRegs
}

var errFrozen = errors.New("a replayed process cannot be changed")

func openReader() (_ *reader, err error) {
	defer survive(&err)
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // nearly all that is loaded is kept
	t := &target{info: proc.NewBinaryInfo("linux", "amd64", false), breakpoints: proc.NewBreakpointMap()}
	if t.core, err = os.Open(corePath); err != nil {
		return nil, err
	}
	if t.binary, err = elf.Open(binaryPath); err != nil {
		return nil, err
	}
	_, add := proc.NewGroup(t, proc.NewTargetGroupConfig{})
	loaded, err := add(t, 1, t, binaryPath, proc.StopAttached, "")
	return &reader{target: loaded, frozen: t}, err
}

// adopt takes a process that has been written to the core.
func (r *reader) adopt(f *frozen) (err error) {
	defer survive(&err)
	t := r.frozen
	t.memory = delve.SplicedMemory{}
	for _, p := range t.binary.Progs {
		if p.Type == elf.PT_LOAD && p.Filesz > 0 {
			t.memory.Add(mapping{p, p.Vaddr}, p.Vaddr, p.Filesz)
		}
	}
	for _, l := range f.Loads {
		t.memory.Add(mapping{io.NewSectionReader(t.core, int64(l.Offset), int64(l.Size)), l.Address}, l.Address, l.Size)
	}
	// A debugger finds the running goroutine just below FS. The port has put a stand-in in the
	// real slot, so this has a slot of its own, at an address that Go never uses.
	const slot = abi.DriverBase
	t.memory.Add(mapping{bytes.NewReader(binary.LittleEndian.AppendUint64(nil, f.G)), slot}, slot, 8)
	t.registers = linutil.AMD64PtraceRegs{Rip: f.PC, Rsp: f.SP, Rbp: f.BP, R14: f.G, Fs_base: slot + 8}
	r.target.ClearCaches()
	return nil
}

// A mapping is a file whose start would be at some address. Delve also asks it for the unmapped addresses just below that, so
// the file must hold nothing else.
type mapping struct {
	file  io.ReaderAt
	start uint64
}

func (m mapping) ReadMemory(b []byte, address uint64) (int, error) {
	return m.file.ReadAt(b, int64(address-m.start))
}

func (t *target) ReadMemory(b []byte, address uint64) (int, error) {
	n, err := t.memory.ReadMemory(b, address)
	if err == nil && n != len(b) {
		err = delve.ErrShortRead
	}
	return n, err
}

// These make it a process.

func (t *target) BinInfo() *proc.BinaryInfo             { return t.info }
func (t *target) EntryPoint() (uint64, error)           { return 0, nil }
func (t *target) FindThread(id int) (proc.Thread, bool) { return t, id == t.ThreadID() }
func (t *target) ThreadList() []proc.Thread             { return []proc.Thread{t} }
func (t *target) Breakpoints() *proc.BreakpointMap      { return &t.breakpoints }
func (t *target) Memory() proc.MemoryReadWriter         { return t }
func (*target) Valid() (bool, error)                    { return true, nil }
func (*target) SupportsBPF() bool                       { return false }
func (*target) WriteBreakpoint(*proc.Breakpoint) error  { return errFrozen }
func (*target) WriteMemory(uint64, []byte) (int, error) { return 0, errFrozen }

// These make it a thread.

func (t *target) Registers() (proc.Registers, error) {
	return linutil.NewAMD64Registers(&t.registers, nil), nil
}
func (*target) ThreadID() int                          { return 1 }
func (t *target) Common() *proc.CommonThread           { return &t.common }
func (t *target) ProcessMemory() proc.MemoryReadWriter { return t }
func (*target) Breakpoint() *proc.BreakpointState      { return new(proc.BreakpointState) }
func (*target) SetCurrentBreakpoint(bool) error        { return nil }
func (*target) SoftExc() bool                          { return false }
func (*target) RestoreRegisters(proc.Registers) error  { return errFrozen }
func (*target) SetReg(uint64, *op.DwarfRegister) error { return errFrozen }

// These make it a group of processes.

func (*target) ContinueOnce(*proc.ContinueOnceContext) (proc.Thread, proc.StopReason, error) {
	return nil, proc.StopUnknown, errFrozen
}
func (*target) StepInstruction(int) error { return errFrozen }
func (*target) Detach(int, bool) error    { return nil }
func (*target) Close() error              { return nil }
