package tracee

import (
	"fmt"
	"math/bits"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/shim/abi"
)

// features is what this machine's processor has. Asking is slow under a hypervisor.
var features = sync.OnceValue(func() abi.Features {
	_, low := cpuid(1)
	high, _ := cpuid(7)
	return abi.Features(high)<<32 | abi.Features(low)
})

var featureNames = map[int]string{
	0: "SSE3", 1: "PCLMUL", 9: "SSSE3", 12: "FMA", 13: "CX16", 19: "SSE4.1", 20: "SSE4.2", 22: "MOVBE",
	23: "POPCNT", 25: "AES", 26: "XSAVE", 27: "OSXSAVE", 28: "AVX", 29: "F16C",
	32 + 3: "BMI1", 32 + 5: "AVX2", 32 + 8: "BMI2", 32 + 19: "ADX", 32 + 29: "SHA",
}

// CheckFeatures refuses a machine that lacks a feature which a process may have used.
func CheckFeatures(need abi.Features) error {
	var names []string
	for missing := uint64(need &^ features()); missing != 0; missing &= missing - 1 {
		bit := bits.TrailingZeros64(missing)
		name, ok := featureNames[bit]
		if !ok {
			name = fmt.Sprint("feature ", bit)
		}
		names = append(names, name)
	}
	if names == nil {
		return nil
	}
	return fmt.Errorf("this machine's processor lacks %s, which the recorded process could use; replay on a machine that has it",
		strings.Join(names, ", "))
}
