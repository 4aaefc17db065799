package replay

import (
	"fmt"
	"sync"

	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/window"
)

// binaries holds one copy of each executable, by the hashes of its pieces. It is safe for concurrent use.
type binaries struct {
	mu    sync.Mutex
	loads map[string]func() (*tracee.Binary, error) // each is made once
}

func (all *binaries) of(w *window.Window, p *window.Process) (*tracee.Binary, error) {
	return all.load(p, func() (*tracee.Binary, error) { return tracee.Load(w.Executable(p)) })
}

func (all *binaries) load(p *window.Process, read func() (*tracee.Binary, error)) (*tracee.Binary, error) {
	key := fmt.Sprint(p.Executable)
	all.mu.Lock()
	if all.loads == nil {
		all.loads = map[string]func() (*tracee.Binary, error){}
	}
	if all.loads[key] == nil {
		all.loads[key] = sync.OnceValues(read)
	}
	load := all.loads[key]
	all.mu.Unlock()
	return load()
}

func (all *binaries) close() {
	for _, load := range all.loads {
		if b, err := load(); err == nil {
			b.Close()
		}
	}
}
