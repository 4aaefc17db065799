package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestAnotherFleetsCertificateIsRefusedAtStart(t *testing.T) {
	ours, theirs := Keys(filepath.Join(t.TempDir(), "keys")), Keys(filepath.Join(t.TempDir(), "keys"))
	must.Do(t, ours.Generate())
	must.Do(t, theirs.Generate())
	for _, name := range []string{"recorder.crt", "recorder.key", issuerFile} {
		must.Do(t, os.Rename(theirs.path(name), ours.path(name)))
	}
	_, recorder := ours.ServerTLS()
	_, agent := ours.AgentTLS("host")
	for _, err := range []error{recorder, agent} {
		if err == nil || !strings.Contains(err.Error(), "not this fleet's") {
			t.Errorf("got %v", err)
		}
	}
}
