package incident

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

// A player runs an incident on some builds. It must be closed.
type player struct {
	*Incident
	executables map[string][]byte // by process; the recorded replies stand in for one that has none
	dir         string            // for the runs' windows
	// find returns a file that the incident lacks.
	find   func(name string) (fs.FileInfo, []byte, error)
	loaded []*scratch.LoadedFixture
}

// A run is what came of one timing.
type run struct {
	*simkernel.Outcome
	*verdict.Account
	timing   Timing
	services map[string]string // by process
	stores   []*scratch.FixtureCopy
	starts   map[string]int64 // by process
}

func (r *run) hasSymptom() bool { return len(r.Symptoms) > 0 }

// load restores the incident's stores, in place of any that it had.
func (p *player) load(ctx context.Context) error {
	p.close()
	var mu sync.Mutex
	err := parallel.Each(ctx, p.Stores, func(f *scratch.Fixture) error {
		loaded, err := f.Load(ctx, p.Begins)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			p.loaded = append(p.loaded, loaded)
		}
		return err
	})
	slices.SortFunc(p.loaded, func(a, b *scratch.LoadedFixture) int { return cmp.Compare(a.Address, b.Address) })
	return err
}

func (p *player) close() {
	for _, f := range p.loaded {
		f.Close()
	}
	p.loaded = nil
}

// playAll makes the runs of some timings, several at once.
func (p *player) playAll(ctx context.Context, timings []Timing) ([]*run, error) {
	runs := make([]*run, len(timings))
	var g errgroup.Group
	g.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for i, t := range timings {
		g.Go(func() (err error) {
			runs[i], err = p.play(ctx, t)
			return err
		})
	}
	return runs, g.Wait()
}

// play makes one run. A background timer counts from its process's start, which another build may take longer over. So if
// such a timer of the story's comes at another time, its process is started as much earlier, and the run is made again.
func (p *player) play(ctx context.Context, t Timing) (*run, error) {
	const near = 500 // µs
	starts, moved, later := map[string]int64{}, false, p.schedule(t).later
	for _, process := range p.Processes {
		starts[process.Name] = process.Starts - t.seed // which may be read from the clock
	}
	r, err := p.playOnce(ctx, t, starts)
	if err != nil || r.hasSymptom() && !t.isApart {
		return r, err
	}
	for _, process := range p.Processes {
		due := process.Timer + later
		if at := r.wakeupFrom(process.Name, due-near); process.Timer != 0 && at > due+near {
			starts[process.Name], moved = starts[process.Name]-(at-due), true
		}
	}
	if !moved {
		return r, nil
	}
	return p.playOnce(ctx, t, starts)
}

// wakeupFrom returns when a background timer of a process first fires from a time on, or 0.
func (r *run) wakeupFrom(process string, from int64) int64 {
	i := slices.IndexFunc(r.Wakeups, func(s verdict.Sighting) bool { return s.Process == process && s.Time >= from })
	if i < 0 {
		return 0
	}
	return r.Wakeups[i].Time
}

func (p *player) playOnce(ctx context.Context, t Timing, starts map[string]int64) (_ *run, err error) {
	r := &run{timing: t, services: map[string]string{}, starts: starts}
	play := rerun.Play{Script: p.script(t), Until: p.schedule(t).until, Sinks: p.Sinks, File: p.file}
	for _, process := range p.Processes {
		r.services[process.Name] = process.Service
		if executable := p.executables[process.Name]; executable != nil {
			play.Starts = append(play.Starts, rerun.Start{Command: process.Command, Executable: executable, At: starts[process.Name], Seed: uint32(t.seed)})
		}
	}
	for _, f := range p.loaded {
		c, err := f.Start(ctx, p.Begins)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		r.stores = append(r.stores, c)
	}
	dir, err := os.MkdirTemp(p.dir, "run-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	play.Stores = r.stores
	if r.Outcome, err = rerun.RunScript(ctx, play, dir+"/window"); err != nil {
		return nil, err
	}
	w, err := window.Open(dir + "/window")
	if err != nil {
		return nil, err
	}
	predicate := verdict.Predicate{Symptom: regexp.MustCompile(p.Symptom), About: p.About}
	if p.IsAboutMadeUp {
		predicate.About = ""
	}
	if r.Account, err = verdict.AccountOf(ctx, inspect.New(w), predicate, p.hasTimers() || t.isApart || t.isPlain()); err != nil {
		return nil, err
	}
	r.Symptoms = slices.DeleteFunc(r.Symptoms, func(s verdict.Sighting) bool { return s.Time < p.Begins })
	return r, nil
}

// script returns that of one timing.
func (p *player) script(t Timing) simkernel.Script {
	s := simkernel.Script{Routes: p.Routes, Trips: slices.Clone(p.Trips), Copies: map[string]simkernel.Copy{}, Words: p.words}
	when := p.schedule(t)
	for i, r := range p.Requests {
		s.Requests = append(s.Requests, simkernel.ScriptedRequest{Process: r.Process, Address: r.Address, TLS: r.TLS, Due: when.due[i], Awaits: when.awaits[i]})
	}
	for i := range s.Trips {
		if s.Trips[i].Delivered += when.later; !t.IsPinned {
			s.Trips[i].Delivered = 0
		}
	}
	callsTo := func(address, service string) []Call {
		return slices.DeleteFunc(slices.Clone(p.Calls), func(c Call) bool { return c.Address != address || c.Service != service })
	}
	for _, c := range p.Calls {
		if c.Address != "" {
			s.Copies[c.Address] = p.newStub(callsTo(c.Address, ""), "record that server too, and keep the incident again")
		}
	}
	stubs := map[string]*stub{}
	for _, process := range p.Processes {
		for _, route := range p.Routes {
			if p.executables[process.Name] != nil || route.Process != process.Name {
				continue
			}
			if stubs[process.Service] == nil {
				stubs[process.Service] = p.newStub(callsTo("", process.Service), fmt.Sprintf("give --binary %s=PATH", process.Service))
			}
			s.Copies[route.Dialled] = stubs[process.Service]
		}
	}
	return s
}

// file is for rerun.Play.
func (p *player) file(name string) (fs.FileInfo, []byte, error) {
	f := p.Files[name]
	if f == nil {
		info, b, err := p.find(name)
		if err != nil {
			return nil, nil, err
		}
		f = &File{IsFolder: info.IsDir(), Bytes: b}
	}
	if f.IsAbsent {
		return nil, nil, fs.ErrNotExist
	}
	return undated{isFolder: f.IsFolder}, f.Bytes, nil
}

// undated is all that a run asks of a file's fs.FileInfo.
type undated struct {
	fs.FileInfo
	isFolder bool
}

func (u undated) IsDir() bool      { return u.isFolder }
func (undated) ModTime() time.Time { return time.Time{} }
