package redis

import (
	"context"
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

const imageDir = jail.Home + "/image"

// An image is a folder with a snapshot. It is an engine.Image.
type image struct {
	jail       *jail.Jail
	program    string
	recording  *engine.Recording
	state      engine.State
	scripts    []string          // that the server had cached
	sources    map[string]string // of every script that is known, by digest
	unloaded   map[string]bool   // the digests of those that it had not
	called     map[string]bool   // and of all that the recording calls
	undeclared string            // a call of one that may touch keys which it is not given, or ""
	known      map[string]bool   // with no snapshot, the subjects whose first value the recording shows; otherwise nil
	mayExpire  map[string]int64  // with no snapshot, those that may have an unknown time to live, and until when the recording covers each
	lasting    engine.Lasting
	vanishes   map[string][][2]int64 // the spans before that in which each may have expired
	lingers    map[string]int64      // until when each may have held a value that its first use does not show, or 0
	counters   map[string]bool       // with no snapshot, those that were 0 or did not exist; see existenceOf
	picked     map[string]string     // by subject, a recorded script or transaction that wrote it after a random pick
	users

	mu             sync.Mutex
	reference      *server // is asked about commands, and holds no data that a rerun sees
	flags          map[string][]string
	descriptions   map[string]description
	savedDeadlines map[string]int64 // see loadDeadlines
}

// Restore is for engine.Engine.
func (e *Engine) Restore(ctx context.Context, recording *engine.Recording, latest int64) (engine.Image, error) {
	m, err := e.newImage(ctx, recording, engine.State{At: recording.Start(), Offset: recording.ClockOffset(), Skew: recording.Skew(), HasKeys: true})
	if err != nil {
		return nil, err
	}
	if err := m.restore(ctx, e.Snapshot, latest); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// newImage returns one with an empty jail.
func (e *Engine) newImage(ctx context.Context, recording *engine.Recording, state engine.State) (*image, error) {
	program, err := exec.LookPath(filepath.Join(e.Bindir, "redis-server"))
	if err != nil {
		return nil, fmt.Errorf("%w; install Redis, or give its folder as bindir", err)
	}
	// The program goes by its name, so only its folder is resolved.
	target, targetErr := filepath.EvalSymlinks(program)
	bindir, err := filepath.EvalSymlinks(filepath.Dir(program))
	if err := errors.Join(err, targetErr); err != nil {
		return nil, err
	}
	m := &image{
		program: bindir + "/redis-server", recording: recording, lasting: e.Lasting, flags: map[string][]string{}, descriptions: map[string]description{},
		state: state,
	}
	m.jail, err = jail.New(ctx, append(jail.Installation(filepath.Dir(target)), bindir))
	return m, err
}

const referenceDir = jail.Home + "/reference"

func (m *image) startReference(ctx context.Context) (err error) {
	if err := errors.Join(m.jail.Mkdir(imageDir), m.jail.Mkdir(referenceDir)); err != nil {
		return err
	}
	// It serves every later rerun, so it must not end with this one.
	m.reference, err = m.start(context.WithoutCancel(ctx), referenceDir)
	return err
}

func (m *image) restore(ctx context.Context, snapshot string, latest int64) (err error) {
	if err := m.startReference(ctx); err != nil {
		return err
	}
	// The requests are decoded to find the scripts, and again once their sources are known.
	m.decodeRecording()
	if m.findScripts(); len(m.called) > 0 {
		m.decodeRecording()
	}
	m.orderCounts()
	if err := m.checkLasting(); err != nil {
		return err
	}
	if snapshot != "" {
		saved, err := m.recording.Date(snapshot, latest)
		if err != nil {
			return err
		}
		m.state.At, m.state.Dating = saved.From, &saved
		m.markRestored(saved)
		m.state.FromSnapshot = true
		return m.jail.Import(ctx, snapshot, imageDir+"/dump.rdb")
	}
	for _, command := range append(m.seedFromFirstReads(), []string{"save"}) {
		if _, err := m.reference.admin.call(command...); err != nil {
			return err
		}
	}
	m.decodeRecording() // now that the counters are known
	return m.jail.Root.Rename(referenceDir+"/dump.rdb", imageDir+"/dump.rdb")
}

func (m *image) decodeRecording() {
	m.undeclared, m.picked, m.taken = "", map[string]string{}, map[string]bool{}
	parallel.For(len(m.recording.Conns), func(i int) {
		d := m.newDecoder(m.recording.Conns[i], nil)
		for _, r := range m.recording.Conns[i].Requests {
			d.decode(r)
		}
	})
	for _, c := range m.recording.Conns {
		for _, r := range c.Requests {
			r.StoreClock = streamClock(r)
			m.notePicked(r)
			m.noteUser(r)
			if isScript(r.Statement) && !m.declaresKeys(detailOf(r).args) {
				m.undeclared = r.Text
			}
		}
	}
}

// streamClock returns the clock of which the server made the id of a stream's new entry, or 0.
func streamClock(r *engine.Request) int64 {
	const mostSkew = 2_000_000 // µs
	if r.Statement != "xadd" && r.Statement != "exec" && !isScript(r.Statement) {
		return 0
	}
	for _, o := range outcomes(r) {
		text, _, isID := strings.Cut(string(o.answer.Text), "-")
		if adds := o.args[0] == "xadd" && slices.Contains(o.args, "*") || isScript(o.args[0]) && r.Timed; !adds || !isID {
			continue
		}
		ms, _ := strconv.ParseInt(text, 10, 64) // 0 is far from any clock
		if clock := ms * 1000; max(clock-r.ClientClock, r.ClientClock-clock) < mostSkew {
			return clock
		}
	}
	return 0
}

// findScripts finds the source of each script that was called by its digest before the recording shows it loaded. A snapshot has none.
func (m *image) findScripts() {
	m.unloaded, m.sources = map[string]bool{}, map[string]string{}
	seen := map[string]bool{}
	m.called = seen
	for _, r := range m.recording.Requests {
		args := detailOf(r).args
		if len(args) < 3 || !isScript(args[0]) {
			continue
		}
		digest := strings.ToLower(args[1])
		switch {
		case !strings.HasPrefix(args[0], "evalsha"):
			digest = digestOf([]byte(args[1]))
			m.sources[digest] = args[1]
		case seen[digest]:
		case strings.HasPrefix(string(r.Answer), "-NOSCRIPT"):
			m.unloaded[digest] = true
		default:
			if source := m.recording.Memory(r.Conn).FindString("redis.", func(s []byte) bool { return digestOf(s) == digest }); source != nil {
				m.scripts, m.sources[digest] = append(m.scripts, string(source)), string(source)
			}
		}
		seen[digest] = true
	}
}

func digestOf(script []byte) string {
	sum := sha1.Sum(script)
	return hex.EncodeToString(sum[:])
}

// isUnloaded reports whether a request calls a script that the real server is known not to have had.
// So it is with one that only a new build calls, since that build was never deployed.
func (m *image) isUnloaded(r *engine.Request) bool {
	args := detailOf(r).args
	if len(args) < 2 {
		return false
	}
	digest := strings.ToLower(args[1])
	return m.unloaded[digest] || r.Conn.OfNewBuild && !m.called[digest]
}

func (m *image) State() *engine.State { return &m.state }

func (m *image) Close() {
	if m.reference != nil {
		m.reference.admin.conn.Close()
		m.reference.clock.Close()
	}
	m.jail.Close()
}

func (m *image) Doubt(subject string, at int64) *engine.Doubt {
	const remedy = "give a snapshot of Redis in the --scratch file"
	if m.known != nil && m.undeclared != "" {
		return &engine.Doubt{Why: m.undeclared + " may touch keys that it is not given, so no key's first value is known", Remedy: remedy}
	}
	if seen, ok := m.mayExpire[subject]; ok && at > seen {
		return &engine.Doubt{Why: subject + " is older than the window, and may have expired since the recording last used it", Remedy: remedy + ", or " + engine.DeclareLasting, Initial: true}
	}
	if slices.ContainsFunc(m.vanishes[subject], func(span [2]int64) bool { return span[0] < at && at < span[1] }) {
		why := subject + " may have expired by then, since its next recorded use does not show that it exists"
		if !m.known[subject] {
			why += ", and its first value is not known"
		}
		return &engine.Doubt{Why: why, Remedy: remedy, Initial: true}
	}
	if at < m.lingers[subject] {
		return &engine.Doubt{Why: subject + " may not have expired yet, since its first recorded use is later and does not show that it exists", Remedy: remedy + ", or " + engine.DeclareLasting, Initial: true}
	}
	if counter, ok := strings.CutPrefix(subject, existenceOf); ok {
		return &engine.Doubt{Why: "the recording does not show whether " + counter + " was 0 or did not exist", Remedy: remedy, Constant: true, Initial: true}
	}
	if by := m.picked[subject]; by != "" {
		return &engine.Doubt{Why: by + " may have stored there what the store picked at random", Remedy: engine.ApplyLive, Constant: true}
	}
	if m.known == nil || m.known[subject] || !strings.Contains(subject, "key") {
		return nil
	}
	return &engine.Doubt{Why: "the recording does not show the first value of " + subject, Remedy: remedy, Constant: true, Initial: true}
}

func (m *image) Start(ctx context.Context) (engine.Server, error) {
	dir, err := m.jail.Fork(ctx, imageDir)
	if err != nil {
		return nil, err
	}
	s, err := m.start(ctx, dir)
	if err != nil {
		return nil, err
	}
	if err := s.loadDeadlines(); err != nil {
		s.Close()
		return nil, err
	}
	for _, script := range m.scripts {
		if _, err := s.admin.call("script", "load", script); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}
