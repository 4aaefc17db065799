package fleet

import (
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/test/browser"
)

// as makes a config whose keys are only some of the fleet's, each NAME or NAME=SOURCE, and returns the flag for it.
func (f *fleet) as(files ...string) string {
	dir := f.TempDir()
	for _, file := range append(files, "ca.crt") {
		name, source, renamed := strings.Cut(file, "=")
		if !renamed {
			source = name
		}
		f.must(os.WriteFile(filepath.Join(dir, name), []byte(f.read(f.path("keys/"+source))), 0o600))
	}
	config := regexp.MustCompile(`(?m)^keys: .*$`).ReplaceAllString(f.read(f.path("fleet/config.yaml")), "keys: .")
	f.must(os.WriteFile(filepath.Join(dir, "config.yaml"), []byte(config), 0o600))
	return "--config=" + filepath.Join(dir, "config.yaml")
}

func TestPullsAndFaultsAreLoggedAndNeedTheirOwnRights(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.ok("keys", f.path("keys"), "--for", "ada,bob", "--host", "us-1")
	for _, name := range []string{"agent.crt", "agent.key"} { // a host has both in one file
		f.must(os.Link(f.path("keys/hosts/us-1.pem"), f.path("keys/"+name)))
	}
	f.upFlags = []string{"--keys", f.path("keys")}
	f.startLarkspur(12, oneThread)
	began := time.Now()
	finish := f.load()
	s := next(epoch)
	finish(true)

	reader := func(certificate string) string {
		return f.as("client.crt="+certificate+".crt", "client.key="+certificate+".key", "fleet.key", "hash.key", "data.identity")
	}
	injector := func(certificate string) string {
		return f.as("injector.crt="+certificate+".crt", "injector.key="+certificate+".key")
	}
	pull := s.pull(f.path("window"), "--wait", patience.String())
	faults := f.faultFile(`{kind: delay, to: "ledger-*", by: 1ms, for: 5m}`)

	// Renaming a certificate gives no rights.
	for _, other := range []string{"agent", "ada.client", "recorder"} {
		if a := f.exits(1, "fault", "apply", faults, injector(other)); !strings.Contains(a.stderr, "may not") || f.ok("fault", "list").stdout != "" {
			t.Errorf("%s injected a fault: %v", other, a)
		}
	}
	for _, other := range []string{"agent", "bob.injector"} {
		if a := f.exits(1, s.pull(f.path("window"), reader(other))...); !strings.Contains(a.stderr, "permission_denied") {
			t.Errorf("%s was refused a pull for another reason: %v", other, a)
		}
	}

	f.ok(append(pull, reader("ada.client"))...)
	_, stop, err := browser.Serve(f.command(program("reprise"), "ui", "--json", reader("ada.client"))) // the page needs no more rights
	f.must(err)
	f.must(stop())
	applied := one[injected](f, f.ok("fault", "apply", faults, injector("bob.injector")))
	f.ok("fault", "clear", injector("bob.injector"))

	// One recorder of each cluster loses its disk.
	lost := []node{f.node("recorder-us-1"), f.node("recorder-eu-2"), f.node("recorder-ap-3")}
	f.signal(syscall.SIGSTOP, lost...)
	for _, n := range lost {
		f.must(os.RemoveAll(n.DataDir))
	}
	f.restart(syscall.SIGKILL, lost...)
	var a answer
	f.eventually("the log is known to be whole", func() bool { a = f.run("audit", "--json"); return a.code == 0 })

	entries := list[struct {
		Time                             time.Time
		Who, Certificate, Action, Detail string
	}](f, a)
	want := []struct{ who, file, action, detail string }{
		{"client:ada", "ada.client", "pull", s.To.UTC().Format("2006-01-02T15:04:05")},
		{"injector:bob", "bob.injector", "apply", applied.ID},
		{"injector:bob", "bob.injector", "clear", ""},
	}
	for _, e := range entries { // a pull that takes over a minute is logged again
		if len(want) > 1 && e.Action == want[1].action {
			want = want[1:]
		}
		block, _ := pem.Decode([]byte(f.read(f.path("keys/" + want[0].file + ".crt"))))
		if e.Who != want[0].who || e.Action != want[0].action || !strings.Contains(e.Detail, want[0].detail) ||
			e.Certificate != fmt.Sprintf("%x", sha256.Sum256(block.Bytes)) || e.Time.Before(began) || e.Time.After(time.Now().Add(blur)) {
			t.Errorf("want %+v, and got %+v", want[0], e)
		}
	}
	if len(want) > 1 || len(entries) < 3 || entries[0].Action != "pull" {
		t.Errorf("something is missing from %v", a)
	}
}
