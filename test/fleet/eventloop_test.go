package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestFaultsAndLinksReachAServiceWithItsOwnEpoll(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`
checkpoint_every: 4s
clusters: [{name: us, recorders: 1}, {name: eu, recorders: 1}]
links: [{between: [us, eu], delay: 50ms}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: level, host: us-1, command: [%[1]s, level, "%[2]s.1:7000"]}
  - {name: edge, host: us-1, command: [%[1]s, edge, "%[2]s.2:7000"]}
  - {name: exclusive, host: us-1, command: [%[1]s, exclusive, "%[2]s.3:7000"]}
  - {name: oneshot, host: us-1, command: [%[1]s, oneshot, "%[2]s.4:7000"]}
  - {name: oneshot-client, host: eu-1, command: [%[1]s, client, "%[2]s.4:7000"]}
  - {name: exclusive-client, host: eu-1, command: [%[1]s, client, "%[2]s.3:7000"]}
  - {name: level-client, host: eu-1, command: [%[1]s, client, "%[2]s.1:7000"]}
  - {name: edge-client, host: eu-1, command: [%[1]s, client, "%[2]s.2:7000"]}
`, program("eventloop"), loopback()))
	from := time.Now()
	said := func(name, key string) testimony { return testimonyOf(f.read(f.node(name).Stdout)).where(key, ".") }
	// next waits for more lines with a key, and returns the last of each client's.
	next := func(key string, more int) (last testimony) {
		for _, client := range []string{"level-client", "edge-client", "exclusive-client", "oneshot-client"} {
			n := len(said(client, key)) + more
			f.eventually(client+" prints "+key, func() bool { return len(said(client, key)) >= n })
			last = append(last, said(client, key)[n-1])
		}
		return last
	}
	apply := func(fault string) {
		f.ok("fault", "clear")
		for _, applied := range list[injected](f, f.ok("fault", "apply", f.faultFile("{"+fault+`, from: "*-client", for: 1h}`))) {
			if len(applied.Unreached) > 0 {
				t.Fatalf("not confirmed: %+v", applied)
			}
		}
	}

	if got := next("took", 3); len(got.atLeast("took", 80*time.Millisecond)) != 4 {
		t.Errorf("across the link and back: %v", got)
	}
	apply("kind: delay, by: 500ms")
	if got := next("took", 3); len(got.atLeast("took", 500*time.Millisecond)) != 4 {
		t.Fatalf("with a delay: %v", got)
	}
	apply("kind: reset")
	next("ended", 2)

	apply("kind: partition")
	time.Sleep(2 * time.Second) // how long it lasts
	f.ok("fault", "clear")
	next("took", 2)
	for _, server := range []string{"level", "edge", "exclusive", "oneshot"} {
		if len(said(server, "spinning")) > 0 {
			t.Errorf("%s was told again and again of bytes that it could not read", server)
		}
	}

	w := f.pull(since(from))
	f.down()
	f.replaysExactly(w, f.services())
}

func TestAFaultIsRefusedForSocketsThatItCannotHold(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}, {name: eu, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: twosets, host: us-1, command: [%[1]s, twosets, "%[2]s.1:7000"]}
  - {name: blocking, host: us-1, command: [%[1]s, blocking, "%[2]s.2:7000"]}
  - {name: twosets-client, host: us-1, command: [%[1]s, client, "%[2]s.1:7000"]}
  - {name: blocking-client, host: us-1, command: [%[1]s, client, "%[2]s.2:7000"]}
`, program("eventloop"), loopback()))
	for _, server := range []string{"twosets", "blocking"} {
		// It is applied until the agent has reported the process.
		f.eventually("a delay at "+server+" is refused", func() bool {
			defer f.ok("fault", "clear")
			a := f.run("fault", "apply", f.faultFile("{kind: delay, by: 1ms, to: "+server+"}"))
			return a.code != 0 && strings.Contains(a.stderr, "no fault can hold")
		})
	}
	f.ok("fault", "apply", f.faultFile("{kind: delay, by: 1ms, to: '*-client'}", "{kind: clock, by: 1s, process: blocking}"))

	for _, l := range list[struct {
		To     string
		Spares []string
	}](f, f.exits(1, "link", "cut", "us", "eu", "--dir", f.path("fleet"))) {
		if want := map[string][]string{"us": {"blocking", "twosets"}}[l.To]; !slices.Equal(l.Spares, want) {
			t.Errorf("the link to %s is said to spare %q, and not %q", l.To, l.Spares, want)
		}
	}
}
