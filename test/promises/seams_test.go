package promises

import (
	"testing"
	"time"
)

// Hosts are replaced, and witnesses leave the exact level. Each time, a window that is pulled whole
// meets a partial one, and no line may be in both or in neither.
func TestASealedWindowMeetsAPartialOne(t *testing.T) {
	onlyIfLong(t, "it audits many windows")
	f := up(t, recorded, nil)
	c := f.load(recorded, f.withProxies()...)
	f.awaitWhole()
	for _, host := range []string{"eu-1", "us-2"} {
		f.note("replace host", host)
		f.reboot(host, true)
		f.awaitSealing()
	}
	var spans []span
	for _, mode := range []string{"off", "messages"} {
		f.order(mode, "ap-1a")
		time.Sleep(epoch / 2)
		f.order("auto", "ap-1a")
		spans = f.awaitSealing()
	}
	c.stop()
	freeze(f.nodes(func(n node) bool { return n.Kind == "service" })...)
	for i, s := range spans {
		if s.State != "sealed" || s.length() < epoch {
			continue
		}
		if i > 0 {
			f.checkCut(s.From.Add(-time.Microsecond), c, []string{"--partial"}, nil)
		}
		if i < len(spans)-1 {
			f.checkCut(s.To, c, nil, []string{"--partial"})
			f.checkCut(s.To.Add(-margin), c, nil, []string{"--partial"})
		}
	}
	if f.counted("cuts") < 12 {
		t.Errorf("NO FAULT: four faults left only these spans: %v", spans)
	}
}

// checkCut pulls a second on each side of an instant, each with its own flags, and checks where the two meet.
func (f *fleet) checkCut(at time.Time, c *client, flagsBefore, flagsAfter []string) {
	before, first := f.pull(span{From: at.Add(-time.Second), To: at}, flagsBefore...)
	after, second := f.pull(span{From: at.Add(time.Microsecond), To: at.Add(time.Second)}, flagsAfter...)
	if first.code != 0 || second.code != 0 {
		f.Errorf("LOST: %v; %v", first, second)
		return
	}
	f.count("cuts", 1)
	linesBefore, linesAfter := f.audit(before, c), f.audit(after, c)
	after.Missing = append(after.Missing, before.Missing...)
	f.checkSeam(linesBefore, linesAfter, after)
}
