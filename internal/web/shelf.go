package web

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

// follow is how long a rerun follows its change. Whoever wants more has the command line.
const follow = 30 * time.Second

// A ref names a window in an address: one on the shelf, and then any reruns of it, each with one
// more message late. The same rerun always gives the same bytes, so an address outlives the server.
type ref struct {
	Window string   `json:"w"`
	Delays []string `json:"delay"` // as rerun's --delay takes them
}

// A volume is an open window.
type volume struct {
	*inspect.Inspector
	name     string
	wasGiven bool            // on the command line
	reports  []*rerun.Report // of the reruns that led to it, in order

	stepping sync.Mutex
	stepper  *inspect.Stepper
	at       *inspect.State // where the stepper is, if anywhere
}

// A shelf holds the windows that were given, pulled or rerun.
type shelf struct {
	mu        sync.Mutex
	folder    string // for new windows
	temporary bool
	named     []*volume
	reruns    sync.Map // by what was rerun and how, a *volume
}

// add puts a window on the shelf, under the name of its folder.
func (s *shelf) add(w *window.Window, wasGiven bool) *volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	base := filepath.Base(w.Dir())
	v := &volume{Inspector: inspect.New(w), name: base, wasGiven: wasGiven}
	for n := 2; slices.ContainsFunc(s.named, func(other *volume) bool { return other.name == v.name }); n++ {
		v.name = fmt.Sprint(base, "-", n)
	}
	s.named = append(s.named, v)
	return v
}

func (s *shelf) list() []*volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.named)
}

// place makes an empty folder for a new window.
func (s *shelf) place(prefix string) (dir string, err error) {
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

func (s *shelf) close() error {
	all := s.named
	for _, v := range s.reruns.Range {
		all = append(all, v.(*volume))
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
func (s *Server) resolve(ctx context.Context, m *meter, r ref) (v *volume, err error) {
	if v, err = s.lookUp(r.Window); err != nil {
		return nil, err
	}
	for _, delay := range r.Delays {
		from, key := v, v.key("rerun", delay)
		if known, ok := s.shelf.reruns.Load(key); ok {
			v = known.(*volume)
			continue
		}
		if v, err = once(ctx, &s.jobs, m, key, func(ctx context.Context, m *meter) (*volume, error) {
			v, err := s.shelf.rerun(ctx, m, from, delay)
			if err == nil {
				s.shelf.reruns.Store(key, v)
			}
			return v, err
		}); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// key names a question about the window.
func (v *volume) key(question ...any) string { return fmt.Sprintf("%v %q", v.Hash, question) }

// delaying reads EVENT=DURATION, and returns that change and how long to follow it.
func (v *volume) delaying(delay string) (change rerun.Change, followed time.Duration, err error) {
	id, by, err := rerun.ParseDelay(delay)
	if err != nil {
		return change, 0, err
	}
	delivery, err := v.Delivery(id)
	if err != nil {
		return change, 0, err
	}
	change.At = v.To
	change.AddDelay(delivery.Segment.Process, &delivery.Record, by)
	return change, by + follow, nil
}

func (s *shelf) rerun(ctx context.Context, m *meter, from *volume, delay string) (*volume, error) {
	change, followed, err := from.delaying(delay)
	if err != nil {
		return nil, err
	}
	dir, err := s.place("what-if")
	if err != nil {
		return nil, err
	}
	tell := m.of("Running the real processes again")
	report, err := rerun.Run(ctx, from.Window, change, dir, rerun.Options{
		For: followed, Progress: func(done, total int64) { tell(uint64(done), uint64(total)) },
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	w, err := window.Open(dir)
	if err != nil {
		return nil, err
	}
	return &volume{Inspector: inspect.New(w), name: from.name, reports: append(slices.Clone(from.reports), report)}, nil
}
