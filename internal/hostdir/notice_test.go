package hostdir_test

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/hostdir"
	"reprise.dev/reprise/internal/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/must"
)

func TestOnlyAServiceThatStartsKeepsAHostFromLeaving(t *testing.T) {
	dir := must.Get(hostdir.Open(t.TempDir(), hostdir.Config{Name: "host"}))
	defer dir.Close()
	must.Do(t, os.WriteFile(filepath.Join(dir.Path(), "processes", ".0123456789abcdef.ring"), nil, 0o600))
	if hostdir.HasStarted(dir.Path()) {
		t.Error("the half-made ring of a dead process counts as a service")
	}
	hostdirtest.Start(t, dir.Path(), "service")
	if !hostdir.HasStarted(dir.Path()) {
		t.Error("a service was missed")
	}
}
