package deletion

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

var (
	first = flag.Uint64("first", 0, "the first seed")
	seeds = flag.Uint64("seeds", 6, "how many seeds to run; odd ones have an archive, and the pairs have one recorder, three, and a second group in turn")
)

// away is for how long the site is stopped after each fault. All that was recorded has then expired.
const away = 45 * time.Minute

func TestNothingIsGivenUpUntilItIsElsewhere(t *testing.T) {
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) { newSite(t, seed).run() })
		})
	}
}

// run has each fault happen once, in any order.
func (s *site) run() {
	faults := map[string]func(){"restore": s.restoreRecorders, "roll back": s.rollBackHost, "pause": s.pauseRecorders}
	names := []string{"restore", "roll back", "pause"}
	if s.bucket != "" {
		faults["damage"], faults["remove"] = s.damageArchive, s.removeCutOffHost
		names = append(names, "damage", "remove")
	}
	s.dice.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	s.recorders.StartAll()
	s.startAgent()
	unpinned := s.sealed(s.work())
	for _, name := range names {
		s.Log("FAULT", name)
		faults[name]()
		s.stop()
		time.Sleep(away)
		s.sweep(func() {
			time.Sleep(2*s.recorders.SweepEvery + s.upTo(3*s.recorders.SweepEvery)) // recorders may start before any host does
			s.startAgent()
		})
		if err := s.checkSpans(); err != nil {
			s.Fatalf("after the fault %q: %v", name, err)
		}
	}
	if _, err := s.pull(unpinned.Stretch, 0); s.deletions.Load() == 0 || s.bucket == "" && !strings.Contains(fmt.Sprint(err), "expired") {
		s.Errorf("%d deletions were checked, and a pull of time that was not pinned gives %v", s.deletions.Load(), err)
	}
}

// sweep starts the recorders, does something, and gives them time to delete what they may.
func (s *site) sweep(meanwhile func()) {
	s.recorders.StartAll()
	s.calm.Add(1)
	meanwhile()
	time.Sleep(10 * s.recorders.SweepEvery)
	s.calm.Add(1)
}

func (s *site) upTo(d time.Duration) time.Duration { return time.Duration(s.dice.Int64N(int64(d))) }

// A span is sealed time, and the chunks that its first pull gave.
type span struct {
	seal.Stretch
	chunks []format.Hash
	pinned bool
	lacks  string // a host that is absent from it
}

// work runs one process from its birth to its exit, and returns its time.
func (s *site) work() seal.Stretch {
	s.lastProcess++
	p := hostdirtest.BornAs(s, s.hostDir(), "service", s.lastProcess, s.hostClock)
	from := p.Add(abi.Record{Kind: abi.Start, Data: []byte("service")}).Time
	for range 1 + s.dice.IntN(3) {
		p.Checkpoint()
		for range 3 {
			p.Add(abi.Record{Kind: abi.Syscall, Result: s.dice.Int64()})
			time.Sleep(s.upTo(time.Second))
		}
	}
	return seal.Stretch{From: from, To: p.Exit(0).Time}
}

// pull returns the names of a window's chunks. Each of them has been fetched, and has that hash.
func (s *site) pull(times seal.Stretch, wait time.Duration) (chunks []format.Hash, _ error) {
	dir := must.Get(os.MkdirTemp(s.recorders.Dir(""), "window"))
	defer os.RemoveAll(dir)
	err := s.with(func(c *catalog.Catalog) error {
		m, _, err := c.Pull(context.Background(), catalog.Request{
			Span: func(int64) (int64, int64) { return times.From, times.To }, Wait: wait, Only: s.only, Dir: filepath.Join(dir, "w"),
			Waiting: func(seal.Span) {}, Fetched: func(int, int, int64) {},
		})
		if refusal, refused := errors.AsType[*catalog.Refusal](err); refused {
			return fmt.Errorf("%w: %s", err, strings.Join(catalog.Report(refusal.Span).Reasons(5), "; "))
		} else if err != nil {
			return err
		}
		for _, p := range m.Processes {
			chunks = slices.AppendSeq(chunks, p.PlannedChunks)
		}
		return nil
	})
	return chunks, err
}

// sealed waits for some time to be sealed. It must then always give the same bytes.
func (s *site) sealed(times seal.Stretch) *span {
	s.Helper()
	chunks, err := s.pull(times, 2*time.Minute)
	if err != nil || len(chunks) == 0 {
		s.Fatalf("a pull of %v gives %d chunks: %+v", times, len(chunks), err)
	}
	sealed := &span{Stretch: times, chunks: chunks}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spans = append(s.spans, sealed)
	return sealed
}

func (s *site) pin(sealed *span) {
	name := fmt.Sprint("pin-", sealed.From)
	must.Eventually(s.T, "pinning", func() error {
		return s.with(func(c *catalog.Catalog) error {
			if err := c.Pin(s.Context(), name, sealed.From, sealed.To); err != nil {
				return err
			}
			if unwitnessed := c.AwaitWitnesses(s.Context(), name); len(unwitnessed) > 0 {
				return fmt.Errorf("%v has no witness", unwitnessed)
			}
			return nil
		})
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	sealed.pinned = true
}

// checkSpans pulls every span that must still exist.
func (s *site) checkSpans() error {
	s.mu.Lock()
	kept := slices.DeleteFunc(slices.Clone(s.spans), func(sealed *span) bool { return !sealed.pinned && s.bucket == "" })
	s.mu.Unlock()
	for _, sealed := range kept {
		if chunks, err := s.pull(sealed.Stretch, 0); err != nil || !slices.Equal(chunks, sealed.chunks) {
			return fmt.Errorf("%v had the chunks %v, and now has %v: %+v", sealed.Stretch, sealed.chunks, chunks, err)
		}
	}
	return nil
}

// checkDeletion is called by a recorder that has just deleted a pack, before it does anything else.
func (s *site) checkDeletion() {
	calm := s.calm.Load()
	if calm%2 == 1 {
		return
	}
	if err := s.checkSpans(); s.calm.Load() != calm {
		return // the site was stopped meanwhile
	} else if err != nil {
		s.Errorf("as a pack is deleted: %v", err)
	}
	s.deletions.Add(1)
}

// restoreRecorders restores them all from a backup that has a window, and not its pin.
func (s *site) restoreRecorders() {
	sealed := s.sealed(s.work())
	time.Sleep(10 * time.Second) // so that the backup has all that closes the window
	s.recorders.StopAll()
	var disks []string
	for _, name := range s.names() {
		disks = append(disks, s.recorders.Dir(name))
	}
	restore := s.snapshot(disks...)
	s.recorders.StartAll()
	s.pin(sealed)
	s.stop()
	restore()
	must.Do(s, os.RemoveAll(s.recorders.Dir("run")))
}

// rollBackHost rolls the machine back, with its memory, to before some sealed time. It then runs the same process again.
func (s *site) rollBackHost() {
	time.Sleep(10 * time.Second)
	s.stopAgent()
	restore, lastProcess, taken := s.snapshot(s.dataDir(), s.hostDir()), s.lastProcess, time.Now()
	s.startAgent()
	s.pin(s.sealed(s.work()))
	time.Sleep(10 * time.Second)
	s.stopAgent()
	restore()
	if s.dice.IntN(2) == 0 { // some hypervisors let the monotonic clock run on
		s.hostLost.Add(time.Since(taken).Microseconds())
	}
	s.lastProcess = lastProcess
	s.work()
	s.startAgent()
	time.Sleep(10 * time.Second)
	if _, err := s.pull(s.work(), 30*time.Second); err == nil {
		s.Error("the copy's time is sealed")
	}
	s.stopAgent()
	s.boot++
}

// pauseRecorders stops both of their clocks for a while. NTP puts their wall clocks right much later.
func (s *site) pauseRecorders() {
	time.Sleep(5 * time.Second)
	lost, stopped := s.recordersLost.lost, time.Now()
	s.cutOff.Store(true)
	s.recordersLost.set(lost, stopped)
	times := s.work()
	time.Sleep(20*time.Second + s.upTo(time.Minute))
	s.recordersLost.set(lost+time.Since(stopped), time.Time{})
	s.cutOff.Store(false)
	s.pin(s.sealed(times))
}

// damageArchive spoils some of the objects of time that has just been copied.
func (s *site) damageArchive() {
	objects := func() (paths []string) {
		must.Do(s, filepath.WalkDir(s.bucket, func(path string, d fs.DirEntry, err error) error {
			_, inGroup, _ := strings.Cut(strings.TrimPrefix(path, s.bucket+"/"), "/")
			if folder, _, _ := strings.Cut(inGroup, "/"); err == nil && !d.IsDir() && slices.Contains([]string{"packs", "index", "summaries"}, folder) {
				paths = append(paths, path)
			}
			return nil
		}))
		return paths
	}
	older := objects() // these may be the only copies
	s.sealed(s.work())
	time.Sleep(15 * time.Second)
	s.stop()
	for _, path := range objects() {
		switch choice := s.dice.IntN(4); {
		case slices.Contains(older, path) || choice == 0:
		case choice == 1:
			must.Do(s, os.Remove(path))
		default:
			must.Do(s, os.WriteFile(path, []byte("damaged"), 0o600))
		}
	}
}

// removeCutOffHost has the host return with a spool once it has been removed, and its binary has expired.
func (s *site) removeCutOffHost() {
	must.Do(s, s.with(func(c *catalog.Catalog) (err error) { // a pin would keep the binary
		for _, p := range must.Get(c.Pins(s.Context())) {
			err = errors.Join(err, c.Unpin(s.Context(), p.Name))
		}
		return err
	}))
	for range 3 { // the binary stays in use, until the pack in which it was spooled is deleted
		time.Sleep(35 * time.Second)
		s.work()
	}
	time.Sleep(5 * time.Second)
	s.cutOff.Store(true)
	spooled := s.work()
	time.Sleep(10 * time.Second)
	s.stopAgent()
	s.cutOff.Store(false)
	must.Get(s.recorders.Dial(config.RoleClient).Cluster("us").Remove(s.Context(), "host"))
	time.Sleep(15 * time.Second)
	s.stop()
	time.Sleep(away)
	s.sweep(func() {})
	s.startAgent()
	time.Sleep(30 * time.Second)
	s.sealed(spooled)
}
