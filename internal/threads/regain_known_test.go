//go:build knownissues

package threads

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/must"
)

// Pods compete by their own cgroups, which are above the containers'. See journal/bugs/KB69-agents-starve.md.
func TestKnownIssueAnAgentInAPodRegainsNoWeight(t *testing.T) {
	root := t.TempDir()
	const pod, requested = "sys/fs/cgroup/pod/", "4"
	for path, text := range map[string]string{
		"proc/self/cgroup": "0::/pod/agent", pod + "cpu.weight": requested, pod + "agent/cpu.weight": requested, pod + "agent/cgroup.procs": fmt.Sprint(os.Getpid()),
	} {
		must.Do(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		must.Do(t, os.WriteFile(filepath.Join(root, path), []byte(text), 0o600))
	}
	must.Do(t, ownCgroupWeight(root).set(steps[len(steps)-1].weight))
	if string(must.Get(os.ReadFile(filepath.Join(root, pod, "cpu.weight")))) == requested {
		t.Error("the pod's weight is still that of its request")
	}
}
