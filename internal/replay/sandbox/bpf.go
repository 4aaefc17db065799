package sandbox

import (
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Offsets in the kernel's seccomp_data.
const (
	atNumber    = 0
	atArch      = 4
	atArguments = 16
)

// A rule is part of a seccomp program. It either returns an action, or falls through to the next rule.
type rule []bpf.Instruction

func load(at uint32) rule { return rule{bpf.LoadAbsolute{Off: at, Size: 4}} }

func returns(action uint32) rule { return rule{bpf.RetConstant{Val: action}} }

// onlyIf runs then, which must be under 256 instructions, if the test holds of the loaded word.
func onlyIf(test bpf.JumpTest, value uint32, then rule) rule {
	return append(rule{bpf.JumpIf{Cond: test, Val: value, SkipFalse: uint8(len(then))}}, then...)
}

// onCall runs then for one system call, whose number must be the loaded word.
func onCall(number uint32, then rule) rule { return onlyIf(bpf.JumpEqual, number, then) }

// onWord runs then if the test holds of a word of seccomp_data. It leaves the call's number loaded.
func onWord(at uint32, test bpf.JumpTest, value uint32, then rule) rule {
	return slices.Concat(load(at), onlyIf(test, value, then), load(atNumber))
}

// onArgument is onWord for the low 32 bits of an argument.
func onArgument(i uint32, test bpf.JumpTest, value uint32, then rule) rule {
	return onWord(atArguments+i*8, test, value, then)
}

// onUnsafeMemoryCall runs then for the uses of madvise and mmap that no sandbox allows.
func onUnsafeMemoryCall(then rule) rule {
	return slices.Concat(
		// Under root, the advice from MADV_HWPOISON up takes pages away from the machine.
		onCall(unix.SYS_MADVISE, onArgument(2, bpf.JumpGreaterOrEqual, unix.MADV_HWPOISON, then)),
		// The memory guard would not see these mappings.
		onCall(unix.SYS_MMAP, onArgument(3, bpf.JumpBitsSet, unix.MAP_SHARED|unix.MAP_HUGETLB, then)),
	)
}

// assemble returns a program that applies the rules in order. It kills a process that makes
// a 32-bit system call, since the same numbers mean other calls there.
func assemble(rules []rule) []unix.SockFilter {
	otherArch := onWord(atArch, bpf.JumpNotEqual, unix.AUDIT_ARCH_X86_64, returns(unix.SECCOMP_RET_KILL_PROCESS))
	raw, err := bpf.Assemble(append(otherArch, slices.Concat(rules...)...))
	if err != nil {
		panic(err) // the functions above make only valid instructions
	}
	program := make([]unix.SockFilter, len(raw))
	for i, r := range raw {
		program[i] = unix.SockFilter{Code: r.Op, Jt: r.Jt, Jf: r.Jf, K: r.K}
	}
	return program
}
