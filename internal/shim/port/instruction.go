package port

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// Instruction answers for the processor, showing only the features of the baseline.
func Instruction(which uintptr, leaf, subleaf uint32) [4]uint32 {
	var a, b, c, e uint32
	switch which {
	case XGETBV:
		a = kernel.XGETBV() & 7 // x87, SSE and AVX
	case RDTSC:
		ticks := kernel.Ticks()
		a, e = uint32(ticks), uint32(ticks>>32)
	case CPUID:
		a, b, c, e = kernel.CPUID(leaf, subleaf)
		// ERMS and FSRM only say that an old instruction is fast, so they are safe anywhere.
		const hypervisor, erms, fsrm, lahf, lzcnt = 1 << 31, 1 << 9, 1 << 4, 1 << 0, 1 << 5
		switch {
		case leaf == 1:
			c &= uint32(abi.Baseline&(1<<32-1)) | hypervisor
		case leaf == 7 && subleaf == 0:
			a, b, c, e = 0, b&(uint32(abi.Baseline>>32)|erms), 0, e&fsrm
		case leaf == 7, leaf == 0xd && subleaf > 0:
			a, b, c, e = 0, 0, 0, 0
		case leaf == 0x80000001:
			c &= lahf | lzcnt
		}
	}
	return [4]uint32{a, b, c, e}
}
