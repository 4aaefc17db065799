package web

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// follow is how long a rerun follows its change. Whoever wants more has the command line.
const follow = 30 * time.Second

// A ref names a window in an address: one in the registry, and then any reruns of it, each with one
// more message late. The same rerun always gives the same bytes, so an address outlives the server.
type ref struct {
	Window string   `json:"w"`
	Delays []string `json:"delay"` // as rerun's --delay takes them
}

// An openWindow is a window that the page can ask about.
type openWindow struct {
	*inspect.Inspector
	name     string
	wasGiven bool                            // on the command line
	reports  []*rerun.Report                 // of the reruns that led to it, in order
	story    atomic.Pointer[inspect.History] // that a lazy window was made for

	stepping sync.Mutex
	stepper  *inspect.Stepper
	at       *inspect.State // where the stepper is, if anywhere
}

// A windowRegistry holds the windows that were given, pulled or rerun.
type windowRegistry struct {
	mu          sync.Mutex
	folder      string // for new windows
	temporary   bool
	named       []*openWindow
	derived     sync.Map // the reruns and the extensions of lazy windows: an *openWindow for each key
	scratch     func() (*scratch.Set, error)
	scratchFile string
}

// add puts a window in the registry, under the name of its folder.
func (s *windowRegistry) add(w *window.Window, wasGiven bool) *openWindow {
	s.mu.Lock()
	defer s.mu.Unlock()
	base := filepath.Base(w.Dir())
	v := &openWindow{Inspector: inspect.New(w), name: base, wasGiven: wasGiven}
	for n := 2; slices.ContainsFunc(s.named, func(other *openWindow) bool { return other.name == v.name }); n++ {
		v.name = fmt.Sprint(base, "-", n)
	}
	s.named = append(s.named, v)
	return v
}

func (s *windowRegistry) list() []*openWindow {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.named)
}

// place makes an empty folder for a new window.
func (s *windowRegistry) place(prefix string) (dir string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.folder != "" {
		err = os.MkdirAll(s.folder, 0o700)
	} else if s.folder, err = os.MkdirTemp("", "reprise-ui-"); err == nil {
		s.temporary = true
	}
	for n := 1; err == nil || errors.Is(err, os.ErrExist); n++ {
		dir = filepath.Join(s.folder, fmt.Sprint(prefix, "-", n))
		if err = os.Mkdir(dir, 0o700); err == nil {
			break
		}
	}
	return dir, err
}

func (s *windowRegistry) close() error {
	all := s.named
	for _, v := range s.derived.Range {
		all = append(all, v.(*openWindow))
	}
	for _, v := range all {
		if v.stepper != nil {
			v.stepper.Close()
		}
	}
	if !s.temporary {
		return nil
	}
	return os.RemoveAll(s.folder)
}

// resolve returns the window that r names, rerunning whatever has not been rerun yet.
func (s *Server) resolve(ctx context.Context, m *meter, r ref) (v *openWindow, err error) {
	if v, err = s.lookUp(r.Window); err != nil {
		return nil, err
	}
	v, err = s.whole(ctx, m, v)
	for i := 0; i < len(r.Delays) && err == nil; i++ {
		from, delay := v, r.Delays[i]
		v, err = s.derive(ctx, m, v.key("rerun", delay), func(ctx context.Context, m *meter) (*openWindow, error) {
			return s.windowRegistry.rerun(ctx, m, from, delay)
		})
	}
	return v, err
}

// derive returns the window that a key names, and makes it if nobody has.
func (s *Server) derive(ctx context.Context, m *meter, key string, build func(context.Context, *meter) (*openWindow, error)) (*openWindow, error) {
	if known, ok := s.windowRegistry.derived.Load(key); ok {
		return known.(*openWindow), nil
	}
	return once(ctx, &s.jobs, m, key, func(ctx context.Context, m *meter) (*openWindow, error) {
		v, err := build(ctx, m)
		if err == nil {
			s.windowRegistry.derived.Store(key, v)
		}
		return v, err
	})
}

// key names a question about the window.
func (v *openWindow) key(question ...any) string { return fmt.Sprintf("%v %q", v.Hash, question) }

// delaying reads some EVENT=DURATION with commas between, and returns that change and how long to follow it.
func (v *openWindow) delaying(delays string) (change rerun.Change, followed time.Duration, err error) {
	change.At = v.To
	for delay := range strings.SplitSeq(delays, ",") {
		id, by, err := rerun.ParseDelay(delay)
		if err != nil {
			return change, 0, err
		}
		event, err := v.Event(id)
		if err == nil && event.Record.Kind != abi.Timer {
			event, err = v.Delivery(id)
		}
		if err != nil {
			return change, 0, err
		}
		change.AddDelay(event.Segment.Process, &event.Record, by)
		followed += by
	}
	return change, followed + follow, nil
}

func (s *windowRegistry) openScratch() (*scratch.Set, error) {
	if s.scratch == nil {
		return nil, nil
	}
	return s.scratch()
}

func (s *windowRegistry) rerun(ctx context.Context, m *meter, from *openWindow, delay string) (*openWindow, error) {
	change, followed, err := from.delaying(delay)
	if err != nil {
		return nil, err
	}
	stores, err := s.openScratch()
	if err != nil {
		return nil, err
	}
	defer stores.Close()
	dir, err := s.place("what-if")
	if err != nil {
		return nil, err
	}
	tell := m.of("Running the real processes again")
	report, err := rerun.Run(ctx, from.Window, change, dir, rerun.Options{
		Scratch: stores, For: followed, Progress: func(done, total int64) { tell(uint64(done), uint64(total)) },
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	w, err := window.Open(dir)
	if err != nil {
		return nil, err
	}
	return &openWindow{Inspector: inspect.New(w), name: from.name, reports: append(slices.Clone(from.reports), report)}, nil
}
