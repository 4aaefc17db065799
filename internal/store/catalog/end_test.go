package catalog

import (
	"errors"
	"testing"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

const second = minute / 60

// newPastWithACut stores three minutes of two hosts that make an exchange each second. From the end of the first minute
// host b makes none for some seconds, though its summaries are stored.
func newPastWithACut(t *testing.T, silence int64) past {
	f := recordertest.New(t, "us")
	f.Config.CheckpointEvery, f.Judge = time.Minute, Judge
	f.StartAll()
	c := must.Get(Open(f.Config))
	t.Cleanup(c.Close)
	p := past{c, f, time.Now().UnixMicro() - 4*minute}

	var items []client.Item
	manifest := seal.Manifest{Cluster: "us", Stored: map[string]int64{}, Roster: roster.Roster{Through: p.at(3)}}
	for i, host := range []string{"a", "b"} {
		r := format.Report{Process: format.Process{ID: format.ProcessID(i + 1), Name: host, Host: host, Cluster: "us"}, Next: 1}
		r.Runs = []format.Run{{From: p.began + 1, To: p.began + 1}}
		r.Images = []format.Image{{Seq: 1, Pieces: []format.Hash{{1}}, Binary: []format.Hash{{2}}}}
		for reading := int64(second); reading <= 3*minute; reading += second {
			now := p.began + reading
			r.Runs = append(r.Runs, format.Run{First: r.Next, Last: r.Next + 1, From: now - second + 1, To: now - 10, Segment: 1, Epoch: 1})
			r.Next += 2
			s := format.Summary{Host: host, Cluster: "us", Since: now - second, Time: now, Reports: []format.Report{r}}
			s.Clocks = clockbounds.Report{Kernel: 1, Drained: reading}
			s.Clocks.Events.Add(reading-second+1, now-second+1)
			s.Clocks.Events.Add(reading-10, now-10)
			if host == "a" || reading < minute || reading > minute+silence*second {
				s.Clocks.Exchanges = []clockbounds.Exchange{{
					Asker: clockbounds.Name(host, 1), Peer: 5, Asked: reading - 300, Read: reading - 200, Answered: reading - 100, At: now - 100,
				}}
			}
			text := s.Encode()
			items = append(items, client.Item{ID: format.Sum(text), Topic: client.TopicSummaries, Time: now, Summary: text})
			r.Runs, r.Images = nil, nil
		}
		manifest.Stored[host] = p.at(3)
		manifest.Roster.Members = append(manifest.Roster.Members, roster.Member{Host: host, Since: p.began})
	}
	must.Do(t, f.DialPrivileged().Cluster("us").Put(t.Context(), items...))
	storeManifest(t, f.Dial(config.RoleRecorder).Cluster("us"), p.at(3), manifest)
	return p
}

func TestAPullRefusesAnEndThatNoExchangeCloses(t *testing.T) {
	recordertest.InVirtualTime(t, testAPullRefusesAnEndThatNoExchangeCloses)
}

func testAPullRefusesAnEndThatNoExchangeCloses(t *testing.T) {
	p := newPastWithACut(t, 1000)
	if _, _, err := p.plan(t.Context(), p.request(0.5, 0.9)); err != nil {
		t.Errorf("a span that ends before the silence gave %v", err)
	}
	r := p.request(0.5, 1.1)
	_, _, err := p.plan(t.Context(), r)
	if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.State != seal.Open || len(refusal.Waits) != 1 || refusal.Waits[0].Host != "b" {
		t.Errorf("a span that ends in the silence gave %+v", err)
	}
	r.Partial = true
	if m, _, err := p.plan(t.Context(), r); err != nil || len(m.Clocks.Unclosed) != 1 {
		t.Errorf("a partial pull of it gave %v, or does not say that its end is open", err)
	}
}

func TestNoTimeOutClosesACut(t *testing.T) {
	recordertest.InVirtualTime(t, testNoTimeOutClosesACut)
}

func testNoTimeOutClosesACut(t *testing.T) {
	p := newPastWithACut(t, 1000)
	_, _, err := p.plan(t.Context(), p.request(0.5, 0.99))
	if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.State != seal.Open {
		t.Errorf("a cut with two minutes of logs after it, and no exchange, gave %+v", err)
	}
}

// Before 0.8 such a cut was sealed.
func TestAStoredSealStandsWithoutAWatermark(t *testing.T) {
	recordertest.InVirtualTime(t, testAStoredSealStandsWithoutAWatermark)
}

func testAStoredSealStandsWithoutAWatermark(t *testing.T) {
	p := newPastWithACut(t, 1000)
	r := p.request(0.5, 0.99)
	r.view = must.Get(p.look(t.Context()))
	r.view.sealed = seal.Stretches{{From: p.began, To: p.at(1)}}
	m, _, err := p.plan(t.Context(), r)
	must.Do(t, err)
	if !m.Complete() || m.Clocks.ClosedByWatermark {
		t.Errorf("the window lacks %v, and is called closed: %v", m.Missing, m.Clocks.ClosedByWatermark)
	}
}

func TestAPullReadsOnToTheExchangeThatClosesItsEnd(t *testing.T) {
	recordertest.InVirtualTime(t, testAPullReadsOnToTheExchangeThatClosesItsEnd)
}

func testAPullReadsOnToTheExchangeThatClosesItsEnd(t *testing.T) {
	p := newPastWithACut(t, 70)
	m, _, err := p.plan(t.Context(), p.request(0.5, 1.1))
	must.Do(t, err)
	if through := m.End().Through - p.began; through < 130*second || through > 135*second {
		t.Errorf("the cut is closed by the logs of %d µs in", through)
	}
}
