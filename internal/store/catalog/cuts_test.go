package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// A career is what befalls one host of an invented fleet, which runs one process. Times are true, and from the fleet's start.
type career struct {
	name    string
	lead    int64        // of its stamps
	silence seal.Stretch // it makes no exchange then, and ships its summaries later
	loses   int64        // if not 0, the summary that begins then is lost
	imaged  int64        // when it reports its first image, which no replay can do without
	fenced  seal.Stretch // it is off the roster then, though it promises that time in the end
	ends    int64
	retires bool // its process exits, and it leaves; or else it is lost at its end, if that is early, and removed
}

const (
	careersLast = 12 * minute
	flushEvery  = 2 * second
	careersPeer = "8.8.8.8" // every process calls it
)

func newCareers(dice *rand.Rand) []career {
	upTo := func(most int64) int64 { return dice.Int64N(most/flushEvery) * flushEvery }
	all := make([]career, 4)
	for i := range all {
		all[i] = career{name: fmt.Sprint("host-", i), lead: dice.Int64N(second), ends: careersLast}
	}
	for i := range 2 {
		from := minute + upTo(2*minute)
		all[i].silence = seal.Stretch{From: from, To: from + upTo([]int64{6 * minute, minute}[i])}
	}
	all[2].ends, all[2].retires = 9*minute+20*second+upTo(minute), true
	all[3].ends = all[2].ends + 10*second + upTo(minute)
	for i := range all {
		all[i].imaged = upTo(4 * minute)
	}
	from := 4*second + upTo(20*second)
	all[1].fenced = seal.Stretch{From: from, To: from + 4*second + upTo(20*second)}
	return all
}

// summaries returns the host's. Its process has an event at each end of every flush, and a checkpoint each minute.
func (c career) summaries(id format.ProcessID, began int64) (all []format.Summary) {
	stamp := func(t int64) int64 { return began + c.lead + t }
	r := format.Report{Process: format.Process{ID: id, Name: c.name, Host: c.name, Cluster: "us"}, Next: 1}
	r.Runs = []format.Run{{From: stamp(1), To: stamp(1)}}
	var segment uint64
	for t := int64(0); t < c.ends; t += flushEvery {
		image := format.Image{Seq: 1, Pieces: []format.Hash{{1}}, Binary: []format.Hash{{2}}}
		if r.Pending = nil; t < c.imaged {
			r.Pending = []uint64{1}
		} else if t == c.imaged {
			r.Images = []format.Image{image}
		}
		if t%minute == 0 {
			if segment, image.Seq = r.Next, r.Next; t > 0 {
				r.Images = append(r.Images, image)
			}
		}
		end := t + flushEvery
		r.Runs = append(r.Runs, format.Run{First: r.Next, Last: r.Next + 1, From: stamp(t + 1), To: stamp(end - 10), Segment: segment, Epoch: 1 + t/minute})
		r.Next, r.Exited = r.Next+2, c.retires && end == c.ends
		s := format.Summary{Host: c.name, Cluster: "us", Since: stamp(t), Time: stamp(end), Reports: []format.Report{r}}
		s.Peers = []format.Peer{{Address: careersPeer, Port: 443, From: stamp(t + 1), To: stamp(end - 10), Outside: true, Public: true}}
		s.Clocks = clockbounds.Report{Kernel: 1, Drained: end}
		s.Clocks.Events.Add(t+1, stamp(t+1))
		s.Clocks.Events.Add(end-10, stamp(end-10))
		for at := t + second/4; at < end; at += second / 2 {
			if at < c.silence.From || at > c.silence.To {
				s.Clocks.Exchanges = append(s.Clocks.Exchanges, clockbounds.Exchange{
					Asker: clockbounds.Name(c.name, 1), Peer: 5, Asked: at, Read: at + 100, Answered: at + 200, At: began + at + 200,
				})
			}
		}
		if c.loses != 0 && t == c.loses+flushEvery {
			s.Lost, all = "the disk failed", all[:len(all)-1]
		}
		all, r.Runs, r.Images = append(all, s), nil, nil
	}
	return all
}

// storeCareers stores all that the hosts did, and a manifest of it after some edits.
func storeCareers(t *testing.T, careers []career, edits ...func(*seal.Manifest)) past {
	f := recordertest.NewSmall(t, "us")
	f.Config.CheckpointEvery, f.Judge = time.Minute, Judge
	f.StartAll()
	c := must.Get(Open(f.Config))
	t.Cleanup(c.Close)
	p := past{c, f, time.Now().UnixMicro() - careersLast - minute}

	var items []client.Item
	manifest := seal.Manifest{Cluster: "us", Stored: map[string]int64{}}
	for i, host := range careers {
		for _, s := range host.summaries(format.ProcessID(i+1), p.began) {
			items, manifest.Stored[host.name] = append(items, client.Note(client.TopicSummaries, s.Time, s.Encode())), s.Time
		}
		manifest.Roster = manifest.Roster.Join(host.name, p.began+host.lead)
		if host.fenced.To != 0 {
			manifest.Roster = manifest.Roster.Fence(host.name, p.began+host.fenced.From).Join(host.name, p.began+host.fenced.To)
		}
		if last := manifest.Stored[host.name]; host.retires {
			manifest.Roster = manifest.Roster.Remove(host.name, last, true)
		} else if host.ends < careersLast {
			manifest.Roster = manifest.Roster.Remove(host.name, last+10*second, false)
		}
	}
	manifest.Roster = manifest.Roster.Close(p.began + careersLast)
	for _, edit := range edits {
		edit(&manifest)
	}
	must.Do(t, f.DialPrivileged().Cluster("us").Put(t.Context(), items...))
	storeManifest(t, f.Dial(config.RoleRecorder).Cluster("us"), p.began+careersLast, manifest)
	return p
}

// First images come minutes late, one host is fenced meanwhile and returns, hosts fall silent for up to six minutes, one retires,
// and one is lost soon after. All time seals but that around the loss.
// Whatever is listed as sealed, for the fleet or for some processes, can be pulled, and a watermark closes it.
func TestWhatIsCalledSealedIsPulledAndClosed(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 100, 106} { // in the last two, a host ends soon after a long silence
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) { pullWhatIsSealed(t, seed) })
		})
	}
}

func pullWhatIsSealed(t *testing.T, seed uint64) {
	dice := rand.New(rand.NewPCG(seed, 0))
	careers := newCareers(dice)
	p := storeCareers(t, careers)
	lost := seal.Stretch{From: p.began + careers[3].ends - 3*second, To: p.began + careers[3].ends + 12*second}
	// The selections come first, so that no stored seal answers for them.
	for _, only := range []seal.Selection{{"host-0", "host-3"}, {"host-1"}, nil} {
		v := must.Get(p.look(t.Context()))
		v.only, v.thorough = only, len(only) > 0
		var sealed seal.Stretches
		for _, s := range must.Get(p.spans(t.Context(), v, p.began, v.now)) {
			if s.State == seal.Sealed {
				sealed = sealed.With(seal.Stretch{From: s.From, To: s.To})
			}
		}
		if unsealed := sealed.With(lost).Around(p.began+second, p.began+careersLast-3*second); len(unsealed) > 0 {
			t.Fatalf("for %v, %v is not sealed; the fleet began at %d", only, unsealed, p.began)
		}
		inSilence := p.began + careers[0].silence.From + 2*second
		whileFenced := p.began + careers[1].fenced.From + second
		for _, s := range sealed {
			for _, to := range []int64{s.To, s.From + dice.Int64N(s.To-s.From+1), inSilence, whileFenced, p.began + 50*second} {
				to = min(max(to, s.From), s.To)
				wantClosed(t, p, careers, only, max(s.From, to-dice.Int64N(3*minute)), to)
			}
		}
	}
}

func wantClosed(t *testing.T, p past, careers []career, only seal.Selection, from, to int64) {
	t.Helper()
	m, _, err := p.plan(t.Context(), Request{Span: between(from, to), Only: only})
	if err != nil {
		t.Fatalf("%v from %d through %d is called sealed, and a pull gives: %v", only, from-p.began, to-p.began, err)
	}
	// No clock's rate is known, so the logs are needed until every silence that has begun is over.
	needed := to
	for _, c := range slices.DeleteFunc(slices.Clone(careers), func(c career) bool { return !only.Has(c.name) }) {
		if alone := len(only) == 1; !alone && p.began+c.lead+c.silence.From < to {
			needed = max(needed, p.began+c.silence.To)
		}
	}
	if through := m.End().Through; !m.Clocks.ClosedByWatermark || through < needed || through > needed+minute+10*second {
		t.Errorf("the cut of %v at %d is closed: %v, by the logs through %d; it needs those through %d",
			only, to-p.began, m.Clocks.ClosedByWatermark, through-p.began, needed-p.began)
	}
}
