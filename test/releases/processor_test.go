package releases

import (
	"cmp"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var lackedFeatures = regexp.MustCompile(`processor lacks (.+), which`)

// isTrueOfThisProcessor reports whether a message says that the processor lacks some features, and the kernel agrees.
func isTrueOfThisProcessor(t *testing.T, message string) bool {
	lacked := lackedFeatures.FindStringSubmatch(message)
	if lacked == nil {
		return false
	}
	info, err := os.ReadFile("/proc/cpuinfo")
	if err != nil {
		t.Fatal(err)
	}
	kernelNames := map[string]string{"SSE3": "pni", "PCLMUL": "pclmulqdq", "SSE4.1": "sse4_1", "SSE4.2": "sse4_2", "OSXSAVE": "xsave", "SHA": "sha_ni"}
	return !slices.ContainsFunc(strings.Split(lacked[1], ", "), func(name string) bool {
		return strings.HasPrefix(name, "feature ") || slices.Contains(strings.Fields(string(info)), cmp.Or(kernelNames[name], strings.ToLower(name)))
	})
}
