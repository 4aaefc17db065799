package fleet

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

// startSegments starts a sender for each way of asking for segments, and two readers, of which one has them joined again.
func startSegments(t *testing.T) *fleet {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`
checkpoint_every: 2s
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}, {name: us-2, cluster: us}]
processes:
  - {name: plain, service: reader, host: us-1, command: [%[1]s, read, plain, "%[2]s:7001"]}
  - {name: joined, service: reader, host: us-1, command: [%[1]s, read, joined, "%[2]s:7002"]}
  - {name: control, service: sender, host: us-2, command: [%[1]s, send, control, "%[2]s:7001"]}
  - {name: option, service: sender, host: us-2, command: [%[1]s, send, option, "%[2]s:7001"]}
  - {name: batch, service: sender, host: us-2, command: [%[1]s, send, batch, "%[2]s:7002"]}
`, program("segments"), loopback()+".1"))
	f.awaitLines("plain", "control", 3)
	f.awaitLines("plain", "option", 3)
	f.awaitLines("joined", "batch", 3)
	return f
}

func (f *fleet) countLines(process, text string) int {
	return strings.Count(f.read(f.node(process).Stdout), text)
}

// awaitLines waits until a process has printed some text a few more times.
func (f *fleet) awaitLines(process, text string, more int) {
	f.Helper()
	before := f.countLines(process, text)
	f.eventually(process+" prints "+text, func() bool { return f.countLines(process, text) >= before+more })
}

type segmentEvent struct {
	ID, Kind, Process, Peer, Body string
	Time                          time.Time
	SentAt                        string `json:"sent_at"`
}

// deliveriesOf returns the deliveries in a span that hold some text, and fails if there are few.
func (f *fleet) deliveriesOf(w window, s span, text string) (found []segmentEvent) {
	f.Helper()
	for _, e := range list[segmentEvent](f, f.ok("find", w.path, text)) {
		if e.Kind == "deliver" && e.Time.After(s.From) {
			found = append(found, e)
		}
	}
	if len(found) < 5 {
		f.Fatalf("%d deliveries hold %q", len(found), text)
	}
	return found
}

func TestEachSegmentOfADatagramIsLinkedToItsWrite(t *testing.T) {
	f := startSegments(t)
	s := span{From: time.Now()}
	f.awaitLines("control", "sent", 60)
	s.To = time.Now()
	w := f.pull(s)
	f.down()
	for _, sender := range []string{"control", "option", "batch"} {
		sends := map[string]string{}
		for _, e := range list[segmentEvent](f, f.ok("find", w.path, sender+"-")) {
			sends[e.ID] = e.Body
		}
		for _, e := range f.deliveriesOf(w, s, sender+"-") {
			if e.Peer != sender || !strings.Contains(sends[e.SentAt], strings.TrimSpace(e.Body)) {
				t.Fatalf("a delivery from %s is %+v, and its send holds %q", sender, e, sends[e.SentAt])
			}
		}
	}
	f.ok("check", w.path)
	f.replaysExactly(w, f.services())

	// A sender whose timer is late leaves its log, so the model must cut its later writes as the kernel did.
	for _, sender := range []string{"control", "option"} {
		var timer string
		for _, e := range list[segmentEvent](f, f.ok("events", w.path, "--kind", "timer", "--process", sender)) {
			if timer == "" && e.Time.After(s.From.Add(time.Second)) {
				timer = e.ID
			}
		}
		f.ok("rerun", w.path, "--delay", timer+"=20ms", "-o", f.path(sender))
		f.ok("replay", f.path(sender), "--logs", f.path(sender+"-logs"))
		var got strings.Builder
		for _, line := range regexp.MustCompile(`got `+sender+`-\d+-(.*)`).FindAllStringSubmatch(f.read(f.path(sender+"-logs/plain.out")), -1) {
			got.WriteString(line[1] + ";")
		}
		if strings.Count(got.String(), "a 100;b 100;c 40;") < 40 || !regexp.MustCompile(`^(b 100;)?(c 40;)?(a 100;b 100;c 40;)+(a 100;)?(b 100;)?$`).MatchString(got.String()) {
			t.Errorf("in the rerun, the segments from %s are %s", sender, &got)
		}
	}
}

func TestAPartitionStopsSegmentedDatagrams(t *testing.T) {
	f := startSegments(t)
	began := time.Now()
	f.inject("{kind: partition, between: [sender, reader], for: 1h}")
	got := func() int { return f.countLines("plain", "got") + f.countLines("joined", "got") }
	f.awaitLines("control", "sent", 5) // the readers have printed what they had read
	before := got()
	for _, sender := range []string{"control", "option", "batch"} {
		f.awaitLines(sender, "sent", 10)
	}
	if passed := got() - before; passed > 0 {
		t.Errorf("%d segments passed the partition", passed)
	}
	f.ok("fault", "clear")
	f.awaitLines("joined", "batch", 3)
	f.proves(since(began))
}
