package collect_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

var tick = abi.Record{Kind: abi.Clock}

func TestAWholeLife(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	p.Add(tick)
	p.Header.TagBytes = 30
	h.drain()
	image := p.BeginCheckpoint()
	if s := h.flush(); !slices.Equal(s.Reports[0].Pending, []uint64{image.Seq}) {
		t.Errorf("while the image is written: got %+v", s.Reports[0])
	}
	p.Header.TagBytes = 42
	p.Exit(0)
	h.flush()
	image.Finish()
	h.drain()
	if s := h.flush(); len(s.Reports) != 0 || len(h.files()) != 0 {
		t.Errorf("afterwards there are still the reports %+v and the files %v", s.Reports, h.files())
	}
	h.verify(p)

	w := h.window()
	got, err := format.StateDigest(w.Image(w.Processes[0].Segments[1]))
	ok(t, err)
	want, err := format.StateDigest(bytes.NewReader(image.Stream))
	ok(t, err)
	binary, err := io.ReadAll(w.Executable(w.Processes[0]))
	ok(t, err)
	if got != want || string(binary) != hostdirtest.Binary || w.TagBytes != 42 || w.Whole() != nil {
		t.Errorf("got the state %v for %v, the binary %q, %d tag bytes and %v", got, want, binary, w.TagBytes, w.Whole())
	}
}

func TestPausedBetweenStampAndCommit(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	paused := p.Stamp(tick)
	time.Sleep(time.Millisecond)
	promised := h.flush().Time
	if r := paused.Commit(); r.Time <= promised {
		t.Errorf("an event was committed %d µs before the promise", promised-r.Time)
	}
	h.drain()
	h.verify(p)
}

func TestBornUnseen(t *testing.T) {
	h := newHost(t)
	h.flush()
	ok(t, h.collector.Close())
	brief, stillborn, slow := h.start("brief"), hostdirtest.Born(t, h.dir.Path(), "stillborn"), hostdirtest.Born(t, h.dir.Path(), "slow")
	brief.Exit(0)
	stillborn.Kill()
	starting := slow.Stamp(abi.Record{Kind: abi.Start})
	h.restart(h.last())
	h.drain()
	starting.Commit()
	slow.Exit(0)
	h.drain()
	h.verify(brief, slow)
	if len(h.stored()) != 2 || len(h.files()) != 0 {
		t.Errorf("%d processes are stored, and these files are left: %v", len(h.stored()), h.files())
	}
}

func TestClockSetBack(t *testing.T) {
	h := newHost(t)
	old := h.start("old")
	promised := h.drain().Time
	h.dir.SetClockOffset(h.dir.ClockOffset() - time.Hour.Microseconds())
	old.Add(tick)
	young := h.start("young")
	h.drain()
	h.verify(old, young)
	if first := min(old.Logged[2].Time, young.Logged[0].Time); first <= promised {
		t.Errorf("an event was stamped %d µs before the last promise", promised-first)
	}
}

// Those who hear from such a process wait only so long, so its stamps must never be sealed.
func TestStampsFromTheFarFutureAreAHole(t *testing.T) {
	h := newHost(t)
	wild := h.start("wild")
	h.drain()
	offset := h.dir.ClockOffset()
	h.dir.SetClockOffset(offset + time.Hour.Microseconds())
	wild.Add(tick)
	h.dir.SetClockOffset(offset)
	if r := h.flush().Reports[0]; r.Gap == nil || len(r.Runs) > 0 {
		t.Errorf("got %+v", r)
	}
}

func TestSilentDeath(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	promised := h.drain().Time
	p.Kill()
	h.flush()
	h.verify(p)
	h.wantHoles()
	if exit := h.stored()[p.ID][2]; exit.Kind != abi.Exit || exit.Op != 0 || exit.Time <= promised {
		t.Errorf("got %+v, want an Exit after %d", exit, promised)
	}
}

func TestGaps(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	p.Lose(3, "its ring was full")
	if gap := h.drain().Reports[0].Gap; gap == nil || gap.First != 2 {
		t.Errorf("got the gap %+v, want one from event 2", gap)
	}
	h.wantHoles("a lost events 2 to 2: its ring was full")
	p.Recover()
	p.Checkpoint()
	if gap := h.drain().Reports[0].Gap; gap != nil {
		t.Errorf("the gap %+v outlived its hole", gap)
	}
	p.Lose(2, "it did the impossible")
	p.Kill()
	h.drain()
	h.verify(p)
	h.wantHoles("a lost events 2 to 5: its ring was full", "a lost events 7 to 7: it did the impossible")
}

func TestLostImages(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	h.drain()
	p.BeginCheckpoint().Abandon()
	torn := p.BeginCheckpoint()
	torn.Stream = torn.Stream[:5000]
	torn.Finish()
	h.summaries = nil
	h.drain()
	var causes []string
	for _, s := range h.summaries {
		for _, image := range s.Reports[0].Images {
			causes = append(causes, fmt.Sprint(image.Seq, " ", image.Lost, image.Pieces))
		}
	}
	if want := []string{"2 its image was never finished: its writer was killed, as it is near a memory limit or at a container's end[]", "3 malformed image: it is cut short[]"}; !slices.Equal(causes, want) || len(h.files()) != 1 {
		t.Errorf("got %q, want %q; the files are %v", causes, want, h.files())
	}
}

func TestGarbageHarmsOnlyItsOwnProcess(t *testing.T) {
	h := newHost(t)
	good, bad := h.start("good"), h.start("bad")
	h.drain()
	bad.Header.Commit += 64 << abi.TurnBits
	good.Add(tick)
	for _, r := range h.flush().Reports {
		if (r.Gap != nil) != (r.ID == bad.ID) || r.Exited {
			t.Errorf("got %+v", r)
		}
	}
	bad.Kill()
	h.flush()
	h.verify(good, bad)
	h.wantHoles("bad lost events 2 to 2: its ring holds no record at position 112")
}

func TestSinkLosesItsData(t *testing.T) {
	for _, how := range []string{"emptied", "rolled back"} {
		t.Run(how, func(t *testing.T) {
			h := newHost(t)
			p := h.start("a")
			old, shipped := h.drain(), len(h.summaries)
			p.Add(tick)
			h.flush()
			h.summaries = h.summaries[:shipped]
			if how == "emptied" {
				old = nil
			}
			h.restart(old)
			p.Add(tick)
			p.Checkpoint()
			h.drain()
			h.wantHoles("a lost events 2 to 3: the host's agent lost what it had not yet sent")
			if s := h.flush(); s.Lost != "" {
				t.Errorf("a later summary still says %q", s.Lost)
			}
		})
	}
}

func TestMachineRestarts(t *testing.T) {
	for _, folder := range []string{"in memory", "on disk"} {
		t.Run(folder, func(t *testing.T) {
			h := newHost(t)
			p := h.start("a")
			last := h.drain()
			p.Add(tick)
			p.Kill()
			if folder == "in memory" {
				h.open(t.TempDir())
			} else {
				copy(p.Header.Boot[:], "earlier")
				bookmark, err := os.OpenFile(filepath.Join(h.dir.Path(), "bookmark"), os.O_WRONLY, 0)
				ok(t, err)
				_, err = io.WriteString(bookmark, "earlier")
				ok(t, errors.Join(err, bookmark.Close()))
			}
			h.restart(last)
			if s := h.flush(); s.Lost == "" || len(s.Reports) != 0 || len(h.files()) != 0 {
				t.Errorf("got %+v, and the files %v", s, h.files())
			}
			h.verify()
			h.wantSealedHoles(last.Time+1, "a lost events 2 to 2: the host restarted, or lost its host folder")
		})
	}
}

// The last summary that the sink knows of is not the last that it shipped.
func TestMachineRestartsWithAnOldSpool(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	old := h.drain()
	p.Add(tick)
	last := h.drain()
	p.Kill()
	h.open(t.TempDir())
	h.restart(old)
	h.flush()
	h.verify()
	h.wantSealedHoles(last.Time+1, "a lost events 3 to 3: the host restarted, or lost its host folder")
}

// The ring does not say for how long the process ran on unrecorded.
func TestDeathInAHoleEndsItNoSooner(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	p.Lose(1, "its ring was full")
	h.drain()
	time.Sleep(time.Millisecond)
	alive := h.dir.Now()
	p.Kill()
	if hole := h.flush().Reports[0].Runs[0].Hole; hole.To < alive {
		t.Errorf("the hole ends %d µs before the process did", alive-hole.To)
	}
}

func TestBacklogGoesInBoundedChunks(t *testing.T) {
	h := newHost(t)
	var processes []*hostdirtest.Process
	for range 16 {
		processes = append(processes, h.start("a"))
	}
	h.drain() // or their pending images would keep them in every summary
	before := len(h.summaries)
	for _, p := range processes {
		for p.HasRoom(100_000) {
			p.Add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Data: make([]byte, 100_000)})
		}
		// Most end in a summary that promises nothing, and must still be in the one that does.
		p.Kill()
	}
	h.flush()
	h.verify(processes...)
	if chunks := len(h.summaries) - before; chunks < 4 {
		t.Errorf("32 MB went in %d chunks", chunks)
	}
}

// TestBusyRingsAreEmptiedEarly has processes race with the floors, and write many times what their
// rings hold long before a flush is due.
func TestBusyRingsAreEmptiedEarly(t *testing.T) {
	h := newHost(t)
	ok(t, h.collector.Close())
	var err error
	h.collector, err = collect.New(h.dir, h, collect.Config{Every: time.Hour})
	ok(t, err)
	ctx, stop := context.WithCancel(t.Context())
	ran := make(chan error)
	go func() { ran <- h.collector.Run(ctx) }()

	processes := []*hostdirtest.Process{h.start("a"), h.start("b"), h.start("c")}
	var busy sync.WaitGroup
	for _, p := range processes {
		busy.Go(func() {
			for range 20_000 {
				for !p.HasRoom(400) {
					time.Sleep(time.Millisecond)
				}
				p.Add(abi.Record{Kind: abi.Syscall, Data: make([]byte, 400)})
			}
		})
	}
	busy.Wait()
	stop()
	ok(t, <-ran)
	h.drain()
	h.verify(processes...)
	h.wantHoles()
}

// TestKilledAtAnyStep lets processes be born, pause, checkpoint and die while the collector is
// killed, or its sink fails, at random steps. Nothing may be lost, and no promise may be false.
// Each seed runs again with small chunks, so that the kills fall in the midst of backlogs too.
func TestKilledAtAnyStep(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			killAtRandom(t, newHost(t), seed)
		})
		t.Run(fmt.Sprint(seed, "-backlog"), func(t *testing.T) {
			t.Parallel()
			h := newHost(t)
			h.maxLog = 100_000
			h.collector.SetMaxLog(h.maxLog)
			killAtRandom(t, h, seed)
			if !slices.ContainsFunc(h.summaries, func(s *format.Summary) bool { return s.Since == s.Time && s.Log != format.Hash{} }) {
				t.Error("no backlog was reached")
			}
		})
	}
}

func killAtRandom(t *testing.T, h *host, seed uint64) {
	rng, sinkRNG := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	killed := errors.New("killed")
	h.failWith(func(string) error { return []error{killed, nil, nil, nil, nil}[sinkRNG.IntN(5)] })

	var all, living []*hostdirtest.Process
	var images []*hostdirtest.Image
	paused := map[*hostdirtest.Process]*hostdirtest.Stamped{}
	for range 300 {
		if len(living) == 0 || rng.IntN(20) == 0 {
			p := h.start(fmt.Sprint("p", len(all)))
			all, living = append(all, p), append(living, p)
		}
		i := rng.IntN(len(living))
		p := living[i]
		switch n := rng.IntN(20); {
		case n < 5:
			h.flushOrDie(killed, rng)
		case n == 5:
			p.Kill()
			living = slices.Delete(living, i, i+1)
		case n == 6 && len(images) > 0:
			[]func(){images[0].Finish, images[0].Abandon}[rng.IntN(2)]()
			images = images[1:]
		case !p.HasRoom(200_000):
		case paused[p] != nil:
			paused[p].Commit()
			delete(paused, p)
		case n == 7:
			images = append(images, p.BeginCheckpoint())
		case n == 8:
			p.Exit(0)
			living = slices.Delete(living, i, i+1)
		case n < 12:
			paused[p] = p.Stamp(tick)
		default:
			p.Add(abi.Record{Kind: abi.Syscall, Data: bytes.Repeat([]byte{byte(n)}, rng.IntN(150_000))})
		}
	}
	for _, image := range images {
		image.Finish()
	}
	for _, p := range living {
		p.Kill()
	}
	h.failWith(nil)
	h.restart(h.last())
	h.drain()
	h.verify(all...)
	h.wantHoles()
	if slices.ContainsFunc(h.summaries, func(s *format.Summary) bool { return s.Lost != "" }) || len(h.files()) != 0 {
		t.Errorf("a loss was reported, or files are left: %v", h.files())
	}
}

func (h *host) flushOrDie(killed error, rng *rand.Rand) {
	err := h.collector.Flush(h.t.Context())
	if !errors.Is(err, killed) {
		ok(h.t, err)
	}
	if err != nil && rng.IntN(2) == 0 || rng.IntN(5) == 0 {
		h.restart(h.last())
	}
}

func TestAProcessThatDiesWithItsFirstImageIsNoLoss(t *testing.T) {
	for _, seenAlive := range []bool{false, true} {
		h := newHost(t)
		h.start("a")
		p := hostdirtest.Start(t, h.dir.Path(), "b")
		image := p.BeginCheckpoint()
		if seenAlive {
			h.flush()
		}
		image.Abandon()
		p.Kill()
		h.drain()
		h.wantHoles()
		h.wantSealedHoles(h.flush().Time)
	}
}
