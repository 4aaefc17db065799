package config

import (
	"os"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestAnotherFleetsKeyIsRefused(t *testing.T) {
	ours, theirs := newKeys(t), newKeys(t)
	for name, load := range map[string]func() error{
		fleetKeyFile:  func() error { _, err := ours.FleetKey(); return err },
		hashKeyFile:   func() error { _, err := ours.HashKey(); return err },
		recipientFile: func() error { _, err := ours.Recipient(); return err },
		identityFile:  func() error { _, err := ours.Identity(); return err },
	} {
		must.Do(t, load())
		right, wrong := must.Get(ours.read(name)), must.Get(theirs.read(name))
		must.Do(t, os.WriteFile(ours.path(name), []byte(wrong), 0o600))
		if err := load(); err == nil || !strings.Contains(err.Error(), fingerprint(name, right)) || !strings.Contains(err.Error(), fingerprint(name, wrong)) {
			t.Errorf("another fleet's %s: %v", name, err)
		}
	}
}
