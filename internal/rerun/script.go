package rerun

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/internal/window"
)

// This file makes a run that has no recording, in which every process starts afresh; see simkernel/script.go.

// A Command is all that it takes to start a recorded process again, but for its binary.
type Command struct {
	Name    string   `json:"name"`
	Service string   `json:"service"`
	Host    string   `json:"host"`
	Cluster string   `json:"cluster"`
	Args    []string `json:"args"`
	Env     []string `json:"env"`
	Cores   Cores    `json:"cores,omitzero"`
	// Names has a line for each name that it had looked up, with the addresses.
	Names string `json:"names,omitempty"`
	// Mono is its monotonic clock less the fleet's time, and Wall its wall clock less that one, in µs.
	Mono int64 `json:"mono_us"`
	Wall int64 `json:"wall_us"`
}

// CommandOf returns that of a studied life, with its clocks as they were at a time, and its binary.
func CommandOf(w *window.Window, life *baseline.Life, at int64) (c Command, executable []byte, err error) {
	p := life.Process
	if c, err = commandOf(w, life.Segments[0]); err != nil {
		return c, nil, err
	}
	c.Name, c.Service, c.Host, c.Cluster = p.Name, p.Service, p.Host, p.Cluster
	clock, _, err := clockAt(w, life, at)
	if err != nil {
		return c, nil, err
	}
	c.Mono, c.Wall = clock.Mono-clock.Time, clock.Wall
	c.Names = string(MemoryAt(w, life.LastSegment()).Preambles()[preamble.NamesFD])
	executable, err = io.ReadAll(w.Executable(p))
	return c, executable, err
}

// A Start is that of one process in a scripted run.
type Start struct {
	Command
	Executable []byte
	At         int64
	Seed       uint32 // gives it other random numbers
}

// A Play is one scripted run.
type Play struct {
	simkernel.Script
	Starts []Start
	Until  int64
	Stores []*scratch.FixtureCopy
	Sinks  []string
	// File returns one that a process opens.
	File func(name string) (fs.FileInfo, []byte, error)
}

// RunScript makes such a run, and writes its window in dir.
func RunScript(ctx context.Context, play Play, dir string) (*simkernel.Outcome, error) {
	startsDir := dir + ".starts"
	defer os.RemoveAll(startsDir)
	w, err := writeScriptedStarts(ctx, play.Starts, startsDir)
	if err != nil {
		return nil, err
	}
	stage, err := replay.NewStage(w)
	if err != nil {
		return nil, err
	}
	defer stage.Close()
	writer, err := window.Create(dir)
	if err != nil {
		return nil, err
	}
	var actors []*actor
	for _, p := range w.Processes {
		life := &baseline.Life{Process: p, Segments: p.Segments, Salt: int64(p.ID >> 2)}
		if err := baseline.Study(w, []*baseline.Life{life}, w.From, w.From); err != nil {
			return nil, err
		}
		life.Replace(&baseline.Life{Process: p})
		a := &actor{ctx: ctx, from: w, stage: stage, life: life, unread: p.Segments, log: &log{ctx: ctx, from: w, writer: writer, process: p}}
		defer a.close()
		actors = append(actors, a)
	}
	outcome, err := play.simulate(ctx, w, actors)
	if err != nil {
		return nil, err
	}
	m, err := derive(w, actors, outcome.Until)
	if err != nil {
		return nil, err
	}
	m.Derived = "a kept incident, with every process started afresh"
	if err := copyChunks(ctx, w, m, writer); err != nil {
		return nil, err
	}
	_, err = writer.Finish(m)
	return outcome, err
}

// writeScriptedStarts returns a window that has only the start of each process.
func writeScriptedStarts(ctx context.Context, starts []Start, dir string) (*window.Window, error) {
	writer, err := window.Create(dir)
	if err != nil {
		return nil, err
	}
	starts = slices.SortedFunc(slices.Values(starts), func(a, b Start) int { return cmp.Compare(a.Name, b.Name) })
	m, binaries := &window.Manifest{From: starts[0].At, Ordered: true}, storedBinaries{}
	for _, s := range starts {
		// Its id seeds its random numbers, so that comes of its name and its seed alone.
		id := format.ProcessID(abi.Checksum([]byte(s.Name))^s.Seed)<<32 | format.ProcessID(abi.Checksum([]byte(s.Service+s.Name)))
		const pid = 1000
		p := &window.Process{Process: format.Process{ID: id, Name: s.Name, Service: s.Service, Host: s.Host, Cluster: s.Cluster, Pid: pid + len(m.Processes)}}
		// The machine may have booted later than a run begins.
		const longestLead = 3600e6 // µs
		clock := abi.Record{Time: s.At, Mono: s.At + s.Mono + longestLead, Wall: s.Wall - longestLead}
		if err := boot(ctx, p, s.Executable, s.Command, clock, 1, binaries, writer); err != nil {
			return nil, fmt.Errorf("starting %s: %w", s.Name, err)
		}
		m.Processes, m.From, m.To = append(m.Processes, p), min(m.From, s.At), max(m.To, p.Segments[0].To)
	}
	if _, err := writer.Finish(m); err != nil {
		return nil, err
	}
	return window.Open(dir)
}

func (play Play) simulate(ctx context.Context, w *window.Window, actors []*actor) (*simkernel.Outcome, error) {
	var lives []*baseline.Life
	var cast []simkernel.Actor
	for _, a := range actors {
		lives, cast = append(lives, a.life), append(cast, a)
	}
	startOf := func(l *baseline.Life) Start {
		return play.Starts[slices.IndexFunc(play.Starts, func(s Start) bool { return s.Name == l.Process.Name })]
	}
	names := func(l *baseline.Life, fd int32) []byte {
		if fd != preamble.NamesFD {
			return nil
		}
		return []byte(startOf(l).Names)
	}
	simulation := simkernel.New(lives, cast, nil)
	simulation.Options = simkernel.Options{Tolerance: ModelError.Microseconds(), Preamble: names, LocalFile: play.File, LocalFolder: localFolder(), Hosts: "\n", Sinks: play.Sinks}
	simulation.Variable = func(l *baseline.Life, name string) string { return startOf(l).variable(name) }
	executor := startExecutor(actors, false)
	defer executor.shutDown()
	if err := simulation.RunUp(ctx, w.From, executor.play); err != nil {
		return nil, err
	}
	script := play.Script
	for _, c := range play.Stores {
		script.Copies[c.Address] = c
	}
	simulation.Play(&script)
	outcome, err := simulation.Run(ctx, play.Until, executor.play, func(int64) {})
	for _, c := range play.Stores {
		err = cmp.Or(err, c.Err())
	}
	if err != nil {
		return nil, err
	}
	return outcome, parallel.Each(ctx, actors, func(a *actor) error { return cmp.Or(a.finish(), a.log.flush()) })
}

// Fixtures returns the stores of o.Scratch as they were at one time, for a story that lasts until another. IsOwn picks out its requests.
func Fixtures(ctx context.Context, w *window.Window, from, until int64, isOwn func(scratch.Write) bool, o Options) ([]*scratch.Fixture, error) {
	w, err := replay.Unspliced(ctx, w)
	if err != nil {
		return nil, err
	}
	copies, err := startCopies(ctx, o, w, Change{At: from}, until)
	if err != nil {
		return nil, err
	}
	defer copies.Close()
	return copies.Fixtures(isOwn)
}
