package live

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A seccompFilter is a program in classic BPF that the service is about to install. The driver cannot try calls
// under it in a child, as kernel.Survives does, since the filter may forbid a child too.
type seccompFilter []bpfInstruction

// A bpfInstruction is a struct sock_filter.
type bpfInstruction struct {
	code            uint16
	ifTrue, ifFalse uint8
	operand         uint32
}

// filterAt reads a struct sock_fprog. A bad pointer gives an empty filter, which allows nothing.
func filterAt(addr uintptr) seccompFilter {
	type program struct {
		length uint16
		first  uintptr
	}
	if !port.Readable(addr, unsafe.Sizeof(program{})) {
		return nil
	}
	p := kernel.At[program](addr)
	if p.length == 0 || !port.Readable(p.first, uintptr(p.length)*unsafe.Sizeof(bpfInstruction{})) {
		return nil
	}
	return kernel.At[[1 << 16]bpfInstruction](p.first)[:p.length]
}

// allows reports whether a call is sure to pass. It is not if the filter looks at its arguments.
func (f seccompFilter) allows(call uint32) bool {
	const load, and, jump, ifEqual, ifAbove, ifNotBelow, ifAnyBit, answer = 0x20, 0x54, 0x05, 0x15, 0x25, 0x35, 0x45, 0x06
	const numberAt, architectureAt, amd64 = 0, 4, 0xc000003e
	const allow, allowAndLog = 0x7fff, 0x7ffc
	var value uint32
	for pc := 0; pc < len(f); pc++ {
		switch in := f[pc]; {
		case in.code == load && in.operand == numberAt:
			value = call
		case in.code == load && in.operand == architectureAt:
			value = amd64
		case in.code == and:
			value &= in.operand
		case in.code == jump:
			pc += int(in.operand)
		case in.code == ifEqual && value == in.operand, in.code == ifAbove && value > in.operand,
			in.code == ifNotBelow && value >= in.operand, in.code == ifAnyBit && value&in.operand != 0:
			pc += int(in.ifTrue)
		case in.code == ifEqual, in.code == ifAbove, in.code == ifNotBelow, in.code == ifAnyBit:
			pc += int(in.ifFalse)
		default:
			return in.code == answer && (in.operand>>16 == allow || in.operand>>16 == allowAndLog)
		}
	}
	return false
}
