package rerun

import (
	"bytes"
	"debug/elf"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// checkpoints answers one rerun's questions about what its lives had set up before their logs.
type checkpoints struct {
	window *window.Window
	memo   *Memo

	mu         sync.Mutex
	of         map[*baseline.Life]scratch.Checkpoint
	statements map[string]stores.Statement // of them all, since a statement's name proves its SQL
}

func newCheckpoints(w *window.Window, memo *Memo) *checkpoints {
	return &checkpoints{window: w, memo: memo, of: map[*baseline.Life]scratch.Checkpoint{}, statements: map[string]stores.Statement{}}
}

// others returns the clients that are not in the window, for all its reruns. It returns nil if there are none.
func (c *checkpoints) others(clients []*scratch.Client) *simkernel.Others {
	if len(clients) == 0 {
		return nil
	}
	others, release, _ := remember(c.memo, "others", fmt.Sprint(c.window.Hash, len(clients)), func(string) (*simkernel.Others, error) {
		lives, of, services := scratch.LivesOf(clients), map[*baseline.Life]*scratch.Client{}, map[string]bool{}
		for i, l := range lives {
			of[l], services[l.Process.Service] = clients[i], true
		}
		statements := map[string]stores.Statement{} // they were read with no binary, so their replicas may know more
		for _, p := range c.window.Processes {
			if services[p.Service] && p.Segments[0].IsExact() {
				maps.Copy(statements, c.memo.Checkpoint(c.window, p.Segments[0]).Prepared)
			}
		}
		return &simkernel.Others{
			Lives:    lives,
			Preamble: func(l *baseline.Life, fd int32) []byte { return of[l].Preambles[fd] },
			Prepared: func(l *baseline.Life, name string) (stores.Statement, bool) {
				s, ok := of[l].Prepared[name]
				if !ok {
					s, ok = statements[name]
				}
				return s, ok
			},
		}, nil
	})
	release()
	return others
}

func (c *checkpoints) read(l *baseline.Life) scratch.Checkpoint {
	if _, ok := c.of[l]; !ok {
		c.of[l] = c.memo.Checkpoint(c.window, l.Segments[0])
	}
	return c.of[l]
}

func (c *checkpoints) prepared(l *baseline.Life, name string) (stores.Statement, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.statements[name].SQL == "" {
		maps.Copy(c.statements, c.read(l).Prepared)
	}
	return c.statements[name], c.statements[name].SQL != ""
}

func (c *checkpoints) preamble(l *baseline.Life, fd int32) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read(l).Preambles[fd]
}

// Checkpoint searches a segment's image, once.
func (m *Memo) Checkpoint(w *window.Window, s *window.Segment) scratch.Checkpoint {
	search := func() scratch.Checkpoint {
		memory := m.Memory(w, s)
		return scratch.Checkpoint{Preambles: memory.Preambles(), Prepared: memory.Statements()}
	}
	if m == nil {
		return search()
	}
	once, _ := m.checkpoints.LoadOrStore(fmt.Sprint(w.Hash, s.Process.ID, s.First), sync.OnceValue(search))
	return once.(func() scratch.Checkpoint)()
}

// MemoryAt returns as much of a checkpoint as can be read. Damage is for a replay to report.
func MemoryAt(w *window.Window, s *window.Segment) stores.Memory { return (*Memo)(nil).Memory(w, s) }

// Memory is MemoryAt, and reads each binary once.
func (m *Memo) Memory(w *window.Window, s *window.Segment) stores.Memory {
	memory := stores.Memory{}
	image, err := format.NewImageReader(w.Image(s))
	for err == nil {
		var address uint64
		var page []byte
		if address, page, err = image.Next(); err == nil {
			memory[address] = slices.Clone(page)
		}
	}
	// SQL that is a constant is in the binary's read-only data.
	executable, release, _ := remember(m, "constants", fmt.Sprint(s.Process.Executable), func(string) (stores.Memory, error) { return elfMemory(w, s.Process) })
	release()
	for address, page := range executable {
		if memory[address] == nil {
			memory[address] = page
		}
	}
	return memory
}

// elfMemory returns the read-only data of a process's binary, as it is loaded.
func elfMemory(w *window.Window, p *window.Process) (stores.Memory, error) {
	b, err := io.ReadAll(w.Executable(p))
	if err != nil {
		return nil, err
	}
	file, err := elf.NewFile(bytes.NewReader(b))
	if err != nil {
		return nil, err
	}
	memory := stores.Memory{}
	for _, segment := range file.Progs {
		for at := uint64(0); segment.Type == elf.PT_LOAD && segment.Flags == elf.PF_R && at < segment.Filesz; at += abi.PageSize {
			page := make([]byte, abi.PageSize)
			_, _ = segment.ReadAt(page, int64(at)) // the last is short
			memory[segment.Vaddr+at] = page
		}
	}
	return memory, nil
}
