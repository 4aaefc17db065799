package agent

import (
	"testing"

	"reprise.dev/reprise/internal/format"
)

func TestHostsThatShareAKernelAreNotClones(t *testing.T) {
	samples := map[string][]format.KernelSample{}
	for i := range 20 {
		host := []string{"a", "b"}[i%2]
		samples[host] = append(samples[host], new(agent).sampleKernel())
	}
	if got := format.Clones(samples); len(got) > 0 || samples["a"][0].Clock == 0 {
		t.Errorf("the clones are %q, by %v", got, samples)
	}
	samples["b"][0].Switches += 1 << 40
	if got := format.Clones(samples); len(got) != 2 {
		t.Errorf("the clones are %q, by %v", got, samples)
	}
}
