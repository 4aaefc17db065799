package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

// An order lives in the hosts that obey it: recorders may restart, be emptied or be restored from a backup. So an agent
// stores the modes that it hears of, and tells every new board which modes and faults its host obeys.

// A signal wakes all who wait for it, each time that it is raised. The zero value is ready.
type signal struct {
	mu   sync.Mutex
	next chan struct{}
}

// Next returns a channel that the next Raise closes.
func (s *signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *signal) Raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
	}
	s.next = nil
}

// heardModes is the agent's mode.Memory.
type heardModes struct {
	changed signal
	mu      sync.Mutex
	memory  mode.Memory
	current bool // some recorder has answered. The stored orders may be out of date, and are not acted on before.

	written signal      // raised when tried changes
	tried   mode.Orders // the standing orders that are on the disk, or that it has refused
}

func (h *heardModes) noteTried(standing mode.Orders) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Equal(h.tried, standing) {
		h.tried = standing
		h.written.Raise()
	}
}

// wereTried reports whether some standing orders will outlast a power loss, as far as the disk allows.
func (h *heardModes) wereTried(standing mode.Orders) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Equal(h.tried, standing)
}

func (h *heardModes) hear(served mode.Orders) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.memory
	h.memory = before.Hear(served)
	if !h.current || !slices.Equal(before.Standing, h.memory.Standing) || !slices.Equal(before.Replaced, h.memory.Replaced) {
		h.changed.Raise()
	}
	h.current = true
}

func (h *heardModes) read() (_ mode.Memory, current bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.memory, h.current
}

// watchBoard keeps the agent's board and its modes up to date until ctx ends.
func (a *agent) watchBoard(ctx context.Context) {
	stored, err := a.readOrders()
	if err != nil {
		a.Log.Warn("cannot read the stored orders; going by the recorders' alone", "error", err)
	}
	a.modes.mu.Lock()
	a.modes.memory = mode.Remember(stored)
	a.modes.mu.Unlock()
	var watchers sync.WaitGroup
	for _, r := range a.cluster.Recorders {
		served := map[string][]byte{} // the modes on this recorder's board
		watchers.Go(func() {
			r.WatchBoards(ctx, func(isNew bool, notices []*api.Notice) {
				a.board.Post(notices...)
				if isNew {
					clear(served)
					a.newBoard.Raise()
				}
				heard := isNew
				for _, n := range notices {
					if strings.HasPrefix(n.Key, board.Modes) {
						served[n.Key], heard = n.Value, true
					}
				}
				if heard {
					a.modes.hear(mode.Gather(served))
				}
			})
		})
	}
	a.storeOrders(ctx, stored)
	watchers.Wait()
}

// storeOrders writes the orders each time that they change, until ctx ends.
func (a *agent) storeOrders(ctx context.Context, stored mode.Orders) {
	for last := false; ; last = ctx.Err() != nil {
		changed, retry := a.modes.changed.Next(), (<-chan time.Time)(nil)
		memory, current := a.modes.read()
		if all := slices.Concat(memory.Replaced, memory.Standing); current && !slices.Equal(all, stored) {
			err := a.writeOrders(all)
			if a.failureLog.note("storing orders", err); err == nil {
				stored = all
			} else {
				retry = time.After(reportEvery)
			}
		}
		a.modes.noteTried(memory.Standing)
		if last {
			return
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// ordersPath names the fleet, since a host that changes fleets must not obey its old one.
func (a *agent) ordersPath() (string, error) {
	fleet, err := a.Config.Keys.Fleet()
	return filepath.Join(a.Dir, "orders-"+fleet), err
}

// writeOrders stores orders as the notices that bring them.
func (a *agent) writeOrders(orders mode.Orders) error {
	path, err := a.ordersPath()
	if err != nil {
		return err
	}
	var stored api.PostRequest
	for _, o := range orders {
		stored.Notices = append(stored.Notices, &api.Notice{Key: board.Modes + o.Key(), Value: encode(o), Posted: o.Given})
	}
	text, err := proto.Marshal(&stored)
	if err != nil {
		return err
	}
	return a.writeFile(path, string(text))
}

func (a *agent) readOrders() (orders mode.Orders, _ error) {
	path, err := a.ordersPath()
	if err != nil {
		return nil, err
	}
	file, err := a.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	var stored api.PostRequest
	if err := errors.Join(err, proto.Unmarshal(text, &stored)); err != nil {
		return nil, err
	}
	for _, n := range stored.Notices {
		var o mode.Order
		if strings.HasPrefix(n.Key, board.Modes) && json.Unmarshal(n.Value, &o) == nil && o.Check() == nil {
			orders = append(orders, o)
		}
	}
	return orders, nil
}
