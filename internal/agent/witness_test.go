package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

// Every recorder is rolled back, which the roster cannot tell from a majority of them with their memory.
func TestAHostThatTheRecordersForgetIsPutBackByAnother(t *testing.T) {
	f := start(t, "us")
	first := f.agent("first", "us")
	for _, r := range f.recorders {
		r.kill()
	}
	for _, r := range f.recorders {
		must.Do(t, os.CopyFS(r.dir+".old", os.DirFS(r.dir)))
		r.start()
	}
	second := f.agent("second", "us")
	joined, _ := f.awaitReturn("second", 0)
	must.Eventually(t, "one host to learn of the other", func() error {
		if peers, _ := os.ReadFile(filepath.Join(first.dir, "peers")); !strings.Contains(string(peers), "second") {
			return fmt.Errorf("it knows of %q", peers)
		}
		return nil
	})
	second.kill()
	for _, r := range f.recorders {
		must.Do(t, errors.Join(os.RemoveAll(r.kill().dir), os.Rename(r.dir+".old", r.dir)))
	}
	for _, r := range f.recorders {
		r.start()
	}
	if member, _ := f.awaitReturn("second", joined.Since); member.Early == 0 || member.Early > joined.Since {
		t.Errorf("it joined at %d, and is back as %+v", joined.Since, member)
	}
}
