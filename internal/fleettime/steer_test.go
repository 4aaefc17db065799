package fleettime

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// A machine has a crystal that drifts and a wall clock that is wrong. Times are in µs.
type machine struct {
	cluster      int
	boot, ppm    int64
	skew, offset int64
	histories    [9]history
	latest       int64
}

func (m *machine) monotonic(t int64) int64 { return m.boot + t + t*m.ppm/1e6 }

const epoch = 1_800_000_000_000_000

// simulate runs nine recorders in three clusters for some seconds, with 40 to 90 ms between
// clusters and up to 2 ms of jitter each way. It returns the widest disagreement after the first
// ten seconds, and the furthest that anyone strayed from the true time.
func simulate(t *testing.T, seed uint64, seconds int64, meddle func(second int64, fleet []*machine) (cutOff int)) (spread, stray int64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	var fleet []*machine
	for i := range 9 {
		fleet = append(fleet, &machine{cluster: i / 3, boot: rng.Int64N(1e12), ppm: rng.Int64N(101) - 50, skew: rng.Int64N(200_000) - 100_000})
	}
	step, cutOff := steerEvery.Microseconds(), -1
	for now := int64(0); now < seconds*1e6; now += step {
		if now%1e6 == 0 {
			cutOff = meddle(now/1e6, fleet)
		}
		var times []int64
		for i, m := range fleet {
			v := view{peers: 8, votes: true, wall: epoch + now + m.skew - m.monotonic(now)}
			for j, peer := range fleet {
				apart := m.cluster != peer.cluster
				if i != j && now%1e6 == 0 && (!apart || m.cluster != cutOff && peer.cluster != cutOff) {
					var delay, reading int64
					if apart {
						delay = 15_000 + 25_000*int64(m.cluster+peer.cluster)
					}
					there := now - delay - rng.Int64N(2000)
					if peer.offset != 0 {
						reading = peer.monotonic(there) + peer.offset
					}
					asked := m.monotonic(there - delay - rng.Int64N(2000))
					m.histories[j] = append(m.histories[j], newSample(asked, m.monotonic(now), reading, epoch+there+peer.skew))
				}
				if m.histories[j] = m.histories[j].since(m.monotonic(now)); len(m.histories[j]) > 0 {
					v.heard = append(v.heard, m.histories[j].best())
				}
			}
			if m.offset == 0 {
				m.offset = v.begin(0, 0)
			} else {
				m.offset = v.steer(m.offset, step)
			}
			reading := m.monotonic(now) + m.offset
			if reading <= m.latest {
				t.Fatalf("seed %d: at %d µs a clock went back by %d", seed, now, m.latest-reading)
			}
			m.latest, times = reading, append(times, reading)
			stray = max(stray, reading-epoch-now, epoch+now-reading)
		}
		if now > 10e6 {
			spread = max(spread, slices.Max(times)-slices.Min(times))
		}
	}
	return spread, stray
}

func TestRecordersStayTogether(t *testing.T) {
	for _, c := range []struct {
		name   string
		within int64
		meddle func(second int64, fleet []*machine) (cutOff int)
	}{
		{"undisturbed", 2000, func(int64, []*machine) int { return -1 }},
		{"one wall clock is wild from the start, and jumps about", 2000, func(second int64, fleet []*machine) int {
			fleet[0].skew = []int64{3600e6, -86400e6}[second/50%2]
			return -1
		}},
		{"a cluster is cut off for 30 s in every 100", 8000, func(second int64, _ []*machine) int {
			if second%100 >= 70 {
				return int(second / 100 % 3)
			}
			return -1
		}},
		{"machines restart and forget the time", 3000, func(second int64, fleet []*machine) int {
			if m := fleet[second/20%9]; second%20 == 19 {
				m.offset, m.histories = 0, [9]history{}
			}
			return -1
		}},
	} {
		var widest, furthest int64
		for seed := range uint64(10) {
			spread, stray := simulate(t, seed, 600, c.meddle)
			widest, furthest = max(widest, spread), max(furthest, stray)
		}
		t.Logf("%s: within %d µs of each other, and %d of the truth", c.name, widest, furthest)
		if widest > c.within || furthest > 110_000 {
			t.Errorf("%s: that is too far", c.name)
		}
	}
}

func TestAWildClockThatStartsFirstFoundsNothing(t *testing.T) {
	const right, wild = epoch, epoch - 3600e6
	for lastCut, wants := range map[int64][]int64{right - 1e6: {0, 0, right}, 0: {0, 0, 0, 0, right}} {
		for heard, want := range wants {
			v := view{peers: 8, votes: true, wall: wild, least: lastCut, heard: slices.Repeat([]sample{{Wall: right}}, heard)}
			if got := v.begin(0, time.Hour); got != want {
				t.Errorf("with a last cut at %d and %d others heard, it began at %d", lastCut, heard, got)
			}
		}
	}
}

func TestACallThatWasFrozenNeverPutsAClockAhead(t *testing.T) {
	for _, trip := range []int64{1e6, 1.9e6, 12e6} {
		for _, readAt := range []int64{0, trip / 2, trip} {
			v := view{peers: 3, heard: []sample{newSample(0, trip, epoch+readAt, 0)}}
			if moved := v.steer(epoch, 100_000) - epoch; distance(moved, 0) > 100 {
				t.Errorf("read %d µs into a call of %d, it moved a clock by %d", readAt, trip, moved)
			}
			if ahead := v.begin(0, 0) - epoch; ahead > longestWay {
				t.Errorf("read %d µs into a call of %d, it began a clock %d ahead", readAt, trip, ahead)
			}
		}
	}
}

func TestASavedOffsetYieldsToTheFleets(t *testing.T) {
	v := view{peers: 3, heard: []sample{{Fleet: epoch}}}
	if near, far := v.begin(epoch+300, 0), v.begin(epoch+780e6, 0); near != epoch+300 || far != epoch {
		t.Errorf("from near it began %d µs off, and from far %d", near-epoch, far-epoch)
	}
}

// learn runs a clock until it knows the time.
func learn(t *testing.T, c Config) *Clock {
	clock := New(c)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-clock.Known()
		cancel()
	}()
	clock.Run(ctx)
	return clock
}

func TestAnAgentIgnoresItsWallClockAndRemembersTheTime(t *testing.T) {
	const offset = 1 << 50
	c := Config{WallSkew: time.Hour, File: filepath.Join(t.TempDir(), "clock"), Sources: []Source{
		func(context.Context) (Reading, error) { return Reading{Fleet: Monotonic() + offset, Wall: 1}, nil },
	}}
	first := learn(t, c)
	if wrong := distance(first.Offset(), offset); wrong > callTimeout.Microseconds() {
		t.Fatalf("the clock is wrong by %d µs", wrong)
	}
	c.Sources = nil
	if second := learn(t, c); distance(second.Offset(), first.Offset()) > 200 {
		t.Errorf("after a restart the offset is %d, not %d", second.Offset(), first.Offset())
	}

	sound := savedForm(offset)
	for bit := range 8 * len(sound) {
		spoilt := slices.Clone(sound)
		spoilt[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(c.File, spoilt, 0o600); err != nil || first.load() != 0 {
			t.Fatalf("with bit %d flipped, the saved offset is %d: %v", bit, first.load(), err)
		}
	}
}

func TestAnAgentStepsBackOnlyOnAMajoritysWord(t *testing.T) {
	const ahead = epoch + 60e6
	for heard, steps := range []bool{false, false, true, true} {
		v := view{peers: 3, heard: slices.Repeat([]sample{{Fleet: epoch}}, heard)}
		if got := v.steer(ahead, 100_000); (got == epoch) != steps {
			t.Errorf("with %d recorders heard, it moved by %d", heard, got-ahead)
		}
	}
}
