package node

import (
	"fmt"
	"testing"

	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
)

func TestATenantsLimitIsItsMainContainers(t *testing.T) {
	const pod = `{"metadata": {"uid": "a"}, "spec": {"containers": [{"name": "main", "resources": {"limits": {"memory": %q}}}]}}`
	for text, want := range map[string]int64{"256Mi": 256 << 20, "2G": 2e9, "500k": 5e5, "129e6": 129e6, "1000": 1000, "107374182400m": 107374182, "": 0} {
		pods := []api.Pod{apitest.Parse[api.Pod](fmt.Sprintf(pod, text))}
		if got, other := memoryLimit(pods, "a"), memoryLimit(pods, "b"); got != want || other != 0 {
			t.Errorf("a limit of %q is %d bytes, and an unknown pod's %d", text, got, other)
		}
	}
}
