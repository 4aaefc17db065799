package doctor

import (
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
)

func TestAnOldKernelIsNamedWithItsFix(t *testing.T) {
	for kernel, want := range map[[2]int]Level{{4, 19}: Failure, {5, 10}: Failure, {5, 11}: Fine, {6, 1}: Fine} {
		findings := Host{Kernel: kernel}.Examine(config.DefaultRecording())
		got := findings[slices.IndexFunc(findings, func(f Finding) bool { return f.Subject == "kernel" })]
		if got.Level != want || strings.Contains(got.Fix, "5.11") != (want == Failure) {
			t.Errorf("Linux %v: %+v", kernel, got)
		}
	}
}
