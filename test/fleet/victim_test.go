package fleet

import (
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Each scene of program victim has one fault aimed at it. Where a delay wrongly adds up, a scene takes 100 times as long.
var scenes = []struct {
	name, fault string
	result      string        // a pattern
	takes       time.Duration // at least
	cleared     bool          // it ends only when the fault is cleared
}{
	{name: "late-reply", fault: "kind: delay, by: 1h, nth: 2", result: "timeout awaiting response headers", takes: 3 * time.Second},
	{name: "late-reply-h2", fault: "kind: delay, by: 1h, nth: 2", result: "timeout awaiting response headers", takes: 3 * time.Second},
	{name: "late-request", fault: "kind: delay, by: 4s, nth: 1", result: "^.100000 <nil>", takes: 4 * time.Second},
	{name: "late-request-h2", fault: "kind: delay, by: 4s, nth: 1", result: "^.100000 <nil>", takes: 4 * time.Second},
	{name: "refused-stream", fault: "kind: error", result: "ran: false.*Unavailable desc = reprise"},
	{name: "late-items", fault: "kind: delay, by: 4s", result: "100 EOF", takes: 4 * time.Second},
	{name: "late-bytes", fault: "kind: delay, by: 4s, from: outside", result: "10000 <nil>", takes: 4 * time.Second},
	{name: "spaced-bytes", fault: "kind: delay, by: 4s, from: outside", result: "^.0 of 40 came early", takes: 4 * time.Second},
	{name: "dropped-request", fault: "kind: drop", cleared: true},
	{name: "dropped-item", fault: "kind: drop", cleared: true},
	{name: "held-bytes", fault: "kind: delay, by: 1h, from: outside", result: "10000 <nil>", cleared: true},
	{name: "held-sync", fault: "kind: disk, by: 1h", result: "<nil>", cleared: true},
	{name: "duplicated-stream", fault: "kind: duplicate", result: "ended twice", cleared: true},
	{name: "duplicated-stream-h2", fault: "kind: duplicate", result: "ended twice", cleared: true},
}

func TestAFaultDoesJustWhatItsFileSays(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	database, err := net.Listen("tcp", "127.0.0.1:0")
	f.must(err)
	defer database.Close()
	go func() {
		for conn, err := database.Accept(); err == nil; conn, err = database.Accept() {
			_, _ = conn.Write(make([]byte, 10_000)) // the scene says if it does not come
			go io.Copy(conn, conn)                  //nolint:errcheck // likewise
			defer conn.Close()
		}
	}()
	config := "checkpoint_every: 4s\nclusters: [{name: us, recorders: 1}]\nhosts: [{name: us-1, cluster: us}]\nprocesses:\n"
	var faults []string
	for _, s := range scenes {
		config += fmt.Sprintf("  - {name: %s, host: us-1, command: [%s, %[1]s, %[3]s, %[4]q]}\n", s.name, program("victim"), f.path("go"), database.Addr())
		faults = append(faults, fmt.Sprintf("{%s, to: %s, for: 2h}", s.fault, s.name))
	}
	f.start(config)
	misspelt := f.faultFile(`{kind: drop, from: nobody, to: "*"}`)
	f.eventually("a misspelt sender is pointed out", func() bool {
		defer f.ok("fault", "clear")
		return strings.Contains(f.ok("fault", "apply", misspelt).stderr, "names no process as its sender")
	})
	for _, applied := range list[injected](f, f.ok("fault", "apply", f.faultFile(faults...))) {
		if len(applied.Unreached) > 0 {
			t.Fatalf("not confirmed: %+v", applied)
		}
	}
	from := time.Now()
	f.must(os.WriteFile(f.path("go"), nil, 0o644))

	outputs := map[string]string{}
	for _, n := range f.services() {
		outputs[n.Name] = n.Stdout
	}
	results := func(name string) testimony { return testimonyOf(f.read(outputs[name])).where("result", ".") }
	for _, cleared := range []bool{false, true} {
		for _, s := range scenes {
			if s.cleared != cleared {
				continue
			}
			f.eventually(s.name+" ends", func() bool { return len(results(s.name)) > 0 })
			if got := results(s.name); len(got.atLeast("took", s.takes)) == 0 || !regexp.MustCompile(s.result).MatchString(got[0]["result"]) {
				t.Errorf("%s gave %v, and not %q after %v or more", s.name, got, s.result, s.takes)
			}
		}
		for _, s := range scenes {
			if got := results(s.name); s.cleared && !cleared && len(got) > 0 {
				t.Errorf("%s was not held: %v", s.name, got)
			}
		}
		f.ok("fault", "clear")
	}

	w := f.pull(since(from))
	f.down()
	f.replaysExactly(w, f.services())
	if a := f.exits(1, "rerun", w.path, "-o", f.path("never"), "--faults", misspelt); !strings.Contains(a.stderr, "as its sender") {
		t.Errorf("a rerun with a misspelt sender gave %v", a)
	}
}
