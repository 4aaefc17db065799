// Package systemd is the inventory of a host whose services are systemd's units. A life is one invocation of a unit.
//
// The service manager knows only each unit's latest invocation, and forgets a unit that has stopped. Its messages in the
// journal have the others, including those that came and went while no agent ran. So each look asks both.
package systemd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/beat"
	"reprise.dev/reprise/internal/host/inventory"
)

// Name begins the name of such an inventory.
const Name = "systemd"

const (
	lookEvery   = time.Second
	lookTimeout = 30 * time.Second
	// journalLag is how long the journal may take to store one of the manager's messages.
	journalLag = 500 * time.Millisecond
	// overlap is how far back each look reads the journal again, in case it took longer.
	overlap = 10 * time.Second
)

// A runner runs one of systemd's programs, and returns what it printed.
type runner func(ctx context.Context, program string, arguments ...string) ([]byte, error)

// Units is an inventory.Source.
type Units struct {
	glob string
	run  runner

	mu            sync.Mutex
	since         time.Time // as List was last told; nothing is looked up before that is known
	from, through time.Time // as in a listing
	invocations   map[string]invocation
}

// Watch follows the service units whose names match a pattern, until ctx ends. It fails if systemd cannot be asked.
func Watch(ctx context.Context, glob string, log *slog.Logger) (*Units, error) {
	if _, err := path.Match(glob, ""); err != nil || strings.HasPrefix(glob, "-") {
		return nil, fmt.Errorf("%q is not a pattern of units' names, such as 'larkspur-*'", glob)
	}
	u := &Units{glob: glob, run: run, invocations: map[string]invocation{}}
	if _, err := u.show(ctx); err != nil {
		return nil, err
	}
	if entries, err := u.entries(ctx, "--lines=1"); len(entries) == 0 {
		return nil, errors.Join(errors.New("the system's journal cannot be read; add the agent's user to the group systemd-journal"), err)
	}
	go func() {
		for failing := false; beat.Next(ctx, lookEvery); {
			err := u.look(ctx)
			if err != nil && !failing && ctx.Err() == nil {
				log.Warn("cannot list systemd's units, so this host's time stays open", "error", err)
			}
			failing = err != nil
		}
	}()
	return u, nil
}

func run(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, arguments...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(exit.Stderr))
	}
	return out, err
}

// Name returns the source as an operator gives it.
func (u *Units) Name() string { return Name + ":" + u.glob }

// List is as in an inventory.Source.
func (u *Units) List(since time.Time) inventory.Listing {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.since = since
	listing, at := inventory.Listing{From: u.from, Through: u.through}, inventory.FromMonotonic()
	for _, id := range slices.Sorted(maps.Keys(u.invocations)) {
		in := u.invocations[id]
		if in.end == 0 || at(in.end).After(since) {
			listing.Lives = append(listing.Lives, in.life(at))
		} else if since.Sub(at(in.end)) > 2*overlap { // no look will find it again in the journal
			delete(u.invocations, id)
		}
	}
	return listing
}

// look brings the invocations up to date.
func (u *Units) look(ctx context.Context) error {
	u.mu.Lock()
	since, from, first := u.since, u.from, u.through.IsZero()
	if !first {
		since = u.through
	}
	u.mu.Unlock()
	if since.IsZero() {
		return nil
	}
	began := time.Now()
	current, err := u.show(ctx)
	if err != nil {
		return err
	}
	logged, err := u.readJournal(ctx, since.Add(-overlap))
	if err == nil && (first || began.Sub(since) > overlap) { // it may have been rotated since
		from, err = u.journalBegins(ctx, since)
	}
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.merge(logged, current, inventory.Monotonic()-time.Since(began))
	u.from, u.through = from, began.Add(-journalLag)
	return nil
}

// merge takes in what the journal and the manager have said. The manager was asked just after a time.
func (u *Units) merge(logged []message, current map[string]invocation, asked time.Duration) {
	for _, m := range logged {
		u.invocations[m.invocation] = u.invocations[m.invocation].with(m)
	}
	for id, in := range current {
		if in.start == 0 { // its main process has yet to start
			delete(u.invocations, id)
			continue
		}
		if old := u.invocations[id]; in.end == 0 && old.end > asked { // it has ended since
			in.end, in.killed = old.end, old.killed
		}
		u.invocations[id] = in
	}
	for id, in := range u.invocations {
		if _, runs := current[id]; !runs && in.end == 0 && in.start < asked-overlap { // the journal has lost its end
			in.end, in.stopping = asked, true
			u.invocations[id] = in
		}
	}
}

// matches reports whether the pattern chooses a unit.
func (u *Units) matches(unit string) bool {
	name, isService := strings.CutSuffix(unit, ".service")
	whole, _ := path.Match(u.glob, unit) // Watch has checked the pattern
	short, _ := path.Match(u.glob, name)
	return isService && (whole || short) && !slices.Contains(ownUnits, name)
}

// ownUnits are Reprise's, and are never recorded.
var ownUnits = []string{"reprise-agent", "reprise-recorder", "reprise-worker", "reprise-monitor"}
