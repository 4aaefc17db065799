//go:build knownissues

package agent

import (
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/N-no-mode-while-the-agent-is-down.md.
func TestKnownIssueAProcessThatStartsWhileItsAgentIsDownHasNoMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	dir := must.Get(hostdir.Open(path, hostdir.Config{Name: "host", RingSize: abi.MinRingSize}))
	must.Get((&agent{Options: Options{Host: "host"}}).applyModes(dir, mode.Orders{{Service: "*", Host: "*", Mode: mode.Mode(abi.Off), Given: 1}}))
	must.Do(t, dir.Close())
	if p := hostdirtest.Born(t, path, "pricing"); abi.Mode(p.Header.Ordered) != abi.Off {
		t.Error("the process is recorded, though the order is off")
	}
}
