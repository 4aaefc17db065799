package port

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// Features is the part of the baseline that this processor has.
func Features() abi.Features {
	_, _, ecx, _ := kernel.CPUID(1, 0)
	_, ebx, _, _ := kernel.CPUID(7, 0)
	return (abi.Features(ecx) | abi.Features(ebx)<<32) & abi.Baseline
}

// Unfit returns why a driver cannot run on this processor, or "". Checksums need SSE4.2, and the gate needs AVX.
func Unfit() string {
	const sse42, avx = 1 << 20, 1<<28 | 1<<27
	if features := Features(); features&sse42 == 0 || !LibraryOnly && features&avx != avx {
		return "the processor lacks AVX or SSE4.2"
	}
	return ""
}
