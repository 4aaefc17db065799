package rerun

import (
	"bytes"
	"cmp"
	"context"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Build is a binary on which a rerun restarts every process of a service.
type Build struct {
	Service string
	Path    string // or "", for the binary that each process had
}

// AddBuild restarts a service at the window's start.
func (c *Change) AddBuild(w *window.Window, b Build) error {
	var services []string
	for _, p := range w.Processes {
		services = append(services, p.Service)
	}
	slices.Sort(services)
	if !slices.Contains(services, b.Service) {
		return fmt.Errorf("the window has no service %s; it has %s", b.Service, strings.Join(slices.Compact(services), ", "))
	}
	if slices.ContainsFunc(c.Builds, func(other Build) bool { return other.Service == b.Service }) {
		return fmt.Errorf("%s is given two builds", b.Service)
	}
	if _, err := os.Stat(b.Path); err != nil {
		return err
	}
	c.Builds = append(c.Builds, b)
	c.describe(w.From, fmt.Sprintf("%s restarted on %s", b.Service, b.Path))
	return nil
}

// Restarts reports whether c replaces a process by one on another build.
func (c *Change) Restarts(p *window.Process) bool {
	return slices.ContainsFunc(c.Builds, func(b Build) bool { return b.Service == p.Service })
}

// A deployment is the new processes of a rerun. They come from a window of their own, which has only the start of each.
type deployment struct {
	dir    string
	window *window.Window
	stage  *replay.Stage
	actors []*actor
}

// deploy starts a process for each life that a build replaces. The result must be closed, even after an error.
func deploy(ctx context.Context, w *window.Window, lives []*baseline.Life, builds []Build, derived *window.Writer) (d *deployment, err error) {
	d = &deployment{}
	if len(builds) == 0 {
		return d, nil
	}
	if d.dir, err = os.MkdirTemp("", "reprise-deploy-"); err != nil {
		return d, err
	}
	replaced, err := writeStarts(ctx, w, lives, builds, d.dir)
	if err != nil {
		return d, err
	}
	if d.window, err = window.Open(d.dir); err != nil {
		return d, err
	}
	if d.stage, err = replay.NewStage(d.window); err != nil {
		return d, err
	}
	for _, p := range d.window.Processes {
		life := &baseline.Life{Process: p, Segments: p.Segments, Salt: replaced[p.ID].Salt}
		if err := baseline.Study(d.window, []*baseline.Life{life}, w.From, w.From); err != nil {
			return d, err
		}
		life.Replace(replaced[p.ID])
		d.actors = append(d.actors, &actor{
			ctx: ctx, from: d.window, stage: d.stage, life: life, unread: p.Segments,
			log: &log{ctx: ctx, from: d.window, writer: derived, process: p},
		})
	}
	return d, nil
}

// writeStarts writes a deployment's window, and returns the life that each of its processes replaces.
func writeStarts(ctx context.Context, w *window.Window, lives []*baseline.Life, builds []Build, dir string) (map[format.ProcessID]*baseline.Life, error) {
	writer, err := window.Create(dir)
	if err != nil {
		return nil, err
	}
	m, replaced := &window.Manifest{From: w.From, Ordered: true}, map[format.ProcessID]*baseline.Life{}
	binaries := storedBinaries{}
	for _, b := range builds {
		old, err := livesToReplace(w, lives, b.Service)
		if err != nil {
			return nil, err
		}
		for _, life := range old {
			p, err := startAfresh(ctx, w, life, b, binaries, writer)
			if err != nil {
				return nil, fmt.Errorf("restarting %s on %s: %w", life.Process.Name, cmp.Or(b.Path, "its own build"), err)
			}
			m.Processes, m.To, replaced[p.ID] = append(m.Processes, p), max(m.To, p.Segments[0].To), life
		}
	}
	_, err = writer.Finish(m)
	return replaced, err
}

func livesToReplace(w *window.Window, lives []*baseline.Life, service string) (old []*baseline.Life, err error) {
	for _, life := range lives {
		if life.Process.Service != service || life.Ends && life.LastAt < w.From {
			continue
		}
		if slices.ContainsFunc(old, func(other *baseline.Life) bool { return other.Process.Name == life.Process.Name }) {
			return nil, fmt.Errorf("%s restarts within the window, so it cannot be run on another build; pull a window that lacks that restart", life.Process.Name)
		}
		old = append(old, life)
	}
	inexact := slices.ContainsFunc(baseline.Absent(w, w.From, w.To), func(p *window.Process) bool { return p.Service == service })
	if len(old) == 0 || inexact {
		return nil, fmt.Errorf("%s is not recorded exactly throughout the window, so it cannot be run on another build", service)
	}
	return old, nil
}

func (b Build) read(w *window.Window, old *window.Process) ([]byte, error) {
	if b.Path == "" {
		return io.ReadAll(w.Executable(old))
	}
	return os.ReadFile(b.Path)
}

// startAfresh boots a build with an old life's arguments, environment and cores, and returns a process whose log has only that start.
func startAfresh(ctx context.Context, w *window.Window, old *baseline.Life, b Build, binaries storedBinaries, writer *window.Writer) (*window.Process, error) {
	executable, err := b.read(w, old.Process)
	if err != nil {
		return nil, err
	}
	command, err := commandOf(w, old.Segments[0])
	if err != nil {
		return nil, err
	}
	clock, epoch, err := clockAt(w, old, max(w.From, old.Segments[0].From))
	if err != nil {
		return nil, err
	}
	p := &window.Process{Process: old.Process.Process}
	p.ID ^= format.ProcessID(old.Salt)
	return p, boot(ctx, p, executable, command, clock, epoch, binaries, writer)
}

// storedBinaries has the pieces of those that one window holds, by name.
type storedBinaries map[string][]format.Hash

// boot gives a process a binary, and a log that has only its start, with some readings of the clocks.
func boot(ctx context.Context, p *window.Process, executable []byte, c Command, clock abi.Record, epoch int64, binaries storedBinaries, writer *window.Writer) error {
	const checkpoint = 1
	if !bytes.Contains(executable, []byte(abi.EnvBoot)) {
		return errors.New("that was not made by `reprise build` of 0.6 or later")
	}
	env, variables, err := c.Cores.impose(executable, c.Env)
	if err != nil {
		return err
	}
	loaded, err := tracee.Load(bytes.NewReader(executable))
	if err != nil {
		return err
	}
	defer loaded.Close()
	p.Binary = fmt.Sprintf("deployed-%08x", abi.Checksum(executable))
	var image bytes.Buffer
	if p.Features, err = tracee.Boot(ctx, loaded, c.Args, env, variables, uint64(p.ID), checkpoint, &image); err != nil {
		return err
	}
	put := func(chunk []byte) (format.Hash, error) { return writer.Put(ctx, chunk) }
	pieces, err := format.CutImage(&image, put)
	if err == nil && binaries[p.Binary] == nil {
		binaries[p.Binary], err = format.CutBinary(bytes.NewReader(executable), put)
	}
	if err != nil {
		return err
	}

	l := &log{ctx: ctx, writer: writer, process: p}
	err = l.begin(epoch, checkpoint, pieces)
	for seq, r := range []abi.Record{{Kind: abi.Start, Data: []byte(p.Name)}, {Kind: abi.Checkpoint, Result: epoch}, {Kind: abi.Clock, Op: abi.OpClock}} {
		r.Seq, r.Time, r.Mono, r.Wall = uint64(seq), clock.Time+int64(seq), clock.Mono+int64(seq), clock.Wall
		err = cmp.Or(err, l.append(&r))
	}
	p.Executable, p.Segments = binaries[p.Binary], l.segments
	return cmp.Or(err, l.flush())
}

// clockAt returns the readings of a life's clocks at a time, and its epoch.
func clockAt(w *window.Window, life *baseline.Life, at int64) (clock abi.Record, epoch int64, err error) {
	s := life.Segments[0]
	for s.Next != nil && s.Next.From <= at {
		s = s.Next
	}
	c := w.Records(s)
	for c.Next() && (c.Record.Time <= at || clock.Wall == 0) {
		if r := &c.Record; r.Wall != 0 {
			clock = abi.Record{Time: at, Mono: r.Mono + at - r.Time, Wall: r.Wall}
		}
	}
	return clock, s.Epoch, c.Err()
}

// commandOf reads a process's arguments, environment and cores from a checkpoint.
func commandOf(w *window.Window, s *window.Segment) (c Command, err error) {
	executable, err := io.ReadAll(w.Executable(s.Process))
	if err != nil {
		return c, err
	}
	symbols, err := symbolsOf(executable)
	if err != nil {
		return c, err
	}
	memory := MemoryAt(w, s)
	c.Args, c.Env, c.Cores = stringsAt(memory, symbols["runtime.argslice"]), stringsAt(memory, symbols["runtime.envs"]), coresIn(memory, symbols)
	if c.Args == nil {
		return c, errors.New("its arguments cannot be read, since the recorded binary has no symbols; build it without -ldflags=-s")
	}
	return c, nil
}

// symbolsOf returns the addresses of the runtime's symbols. A stripped binary has none.
func symbolsOf(executable []byte) (map[string]uint64, error) {
	file, err := elf.NewFile(bytes.NewReader(executable))
	if err != nil {
		return nil, err
	}
	symbols, _ := file.Symbols() // which fails if there are none
	addresses := map[string]uint64{}
	for _, symbol := range symbols {
		if strings.HasPrefix(symbol.Name, "runtime.") {
			addresses[symbol.Name] = symbol.Value
		}
	}
	return addresses, nil
}

// mostRead bounds what is read from a checkpoint at once, in bytes. Linux allows no longer argument or list.
const mostRead = 1 << 20

func bytesAt(memory stores.Memory, address, size uint64) []byte {
	b := make([]byte, min(size, mostRead))
	for i := range uint64(len(b)) {
		if page := memory[(address+i)&^(abi.PageSize-1)]; page != nil {
			b[i] = page[(address+i)%abi.PageSize]
		}
	}
	return b
}

// stringsAt reads a variable of type []string.
func stringsAt(memory stores.Memory, address uint64) (all []string) {
	follow := func(header []byte, elementSize uint64) []byte {
		return bytesAt(memory, binary.LittleEndian.Uint64(header), binary.LittleEndian.Uint64(header[8:])*elementSize)
	}
	size := 0
	for header := range slices.Chunk(follow(bytesAt(memory, address, 16), 16), 16) {
		all = append(all, string(follow(header, 1)))
		if size += len(all[len(all)-1]); size > 8*mostRead {
			return nil
		}
	}
	return all
}

// variableOf returns one of a life's environment, or "".
func variableOf(w *window.Window, l *baseline.Life, name string) string {
	c, _ := commandOf(w, l.Segments[0]) // with no symbols, there is none
	return c.variable(name)
}

func (c Command) variable(name string) string {
	for _, setting := range c.Env {
		if value, ok := strings.CutPrefix(setting, name+"="); ok {
			return value
		}
	}
	return ""
}

// localFolder is the current one, or the root if that has been deleted.
func localFolder() string {
	dir, _ := os.Getwd() // a failure leaves ""
	return cmp.Or(dir, "/")
}

// LocalFile returns a folder or a regular file of this machine, as simkernel.Options describes.
func LocalFile(name string) (fs.FileInfo, []byte, error) {
	const largest = 256 << 20
	info, err := os.Stat(name)
	if err == nil && strings.HasSuffix(name, "/") {
		listing, err := listFolder(name)
		return info, listing, err
	}
	if err != nil || info.IsDir() {
		return info, nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > largest {
		return nil, nil, errors.New("it is very large, or not a regular file")
	}
	if isCredential(name, info) {
		return nil, nil, errCredential
	}
	held, err := os.ReadFile(name)
	return info, held, err
}

// listFolder takes a symbolic link for what it leads to, and leaves out one that leads nowhere.
func listFolder(folder string) (listing []byte, err error) {
	entries, err := os.ReadDir(folder)
	for _, e := range entries {
		if info, err := os.Stat(folder + e.Name()); err == nil && info.IsDir() {
			listing = append(listing, e.Name()+"/\x00"...)
		} else if err == nil {
			listing = append(listing, e.Name()+"\x00"...)
		}
	}
	return listing, err
}

// addTo puts the new processes in a derived window, each after the one that it replaces.
func (d *deployment) addTo(ctx context.Context, m *window.Manifest, writer *window.Writer) error {
	if d.window == nil {
		return nil
	}
	for _, a := range d.actors {
		if p := a.life.Process; len(a.log.segments) > 0 {
			m.Processes = append(m.Processes, &window.Process{Process: p.Process, Executable: p.Executable, Segments: a.log.segments})
		}
	}
	slices.SortStableFunc(m.Processes, func(a, b *window.Process) int { return cmp.Compare(a.Name, b.Name) })
	return copyChunks(ctx, d.window, m, writer)
}

func (d *deployment) close() {
	for _, a := range d.actors {
		a.close()
	}
	if d.stage != nil {
		d.stage.Close()
	}
	_ = os.RemoveAll(d.dir) // it is only temporary
}
