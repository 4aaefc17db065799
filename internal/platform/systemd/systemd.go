// Package systemd is the inventory of a host whose services are systemd's units. A life is one invocation of a unit.
//
// The service manager knows only each unit's latest invocation, and forgets a unit that has stopped. Its messages in the
// journal have the others, including those that came and went while no agent ran. So each look asks both.
//
// Invariant: at each instant the manager or the journal accounts for a chosen unit, or that time is a doubtful life. Neither does
// if the unit's messages are filtered, and the manager does not show it unchanged since the last look.
package systemd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os/exec"
	"slices"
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
	// filesEvery is how often the units' files are read again, to find those whose messages are filtered.
	filesEvery = 10 * time.Second
)

// A runner runs one of systemd's programs, and returns what it printed.
type runner func(ctx context.Context, program string, arguments ...string) ([]byte, error)

// Units is an inventory.Source.
type Units struct {
	pattern pattern
	run     runner

	// These are for look alone.
	quiet     map[string]settings // from quietUnits
	filesRead time.Time
	preparing map[string]time.Duration // the invocations whose main process had yet to start at the last look, and when that was

	mu            sync.Mutex
	since         time.Time             // as List was last told; nothing is looked up before that is known
	from, through time.Time             // as in a listing
	invocations   map[string]invocation // by id; a doubtful one by its unit and its start
}

// Watch follows the service units whose names match a pattern, until ctx ends. It fails if systemd cannot be asked.
func Watch(ctx context.Context, glob string, log *slog.Logger) (*Units, error) {
	p, err := parsePattern(glob)
	if err != nil {
		return nil, err
	}
	u := &Units{pattern: p, run: run, invocations: map[string]invocation{}}
	if _, err := u.loaded(ctx); err != nil {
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
func (u *Units) Name() string { return Name + ":" + u.pattern.text }

// IsLocal makes u an inventory.Local.
func (u *Units) IsLocal() {}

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
	loaded, err := u.loaded(ctx)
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
	if began.Sub(u.filesRead) > filesEvery {
		quiet, err := u.quietUnits(ctx)
		if err != nil {
			return err
		}
		u.quiet, u.filesRead = quiet, began
	}
	unloaded, err := u.settingsOf(ctx, u.unloadedUnits(logged, loaded))
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	asked := inventory.Monotonic() - time.Since(began)
	u.merge(logged, loaded, unloaded, asked)
	u.addDoubts(loaded, max(1, asked-began.Sub(since)), asked)
	u.from, u.through = from, began.Add(-journalLag)
	return nil
}

// unloadedUnits returns the units of the invocations that are new, and whose settings the manager has not given.
func (u *Units) unloadedUnits(logged []message, loaded map[string]properties) (names []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, m := range logged {
		if _, old := u.invocations[m.invocation]; !old && loaded[m.unit] == nil && !slices.Contains(names, m.unit) {
			names = append(names, m.unit)
		}
	}
	return names
}

// merge takes in what the journal and the manager have said. The manager was asked just after a time.
func (u *Units) merge(logged []message, loaded map[string]properties, unloaded map[string]settings, asked time.Duration) {
	for _, m := range logged {
		in, old := u.invocations[m.invocation]
		if unit := loaded[m.unit]; !old && unit != nil {
			in.settings = parseSettings(unit)
		} else if !old {
			in.settings = unloaded[m.unit]
		}
		u.invocations[m.invocation] = in.with(m)
	}
	current, prepared := map[string]bool{}, u.preparing
	u.preparing = map[string]time.Duration{}
	for _, unit := range loaded {
		in := latestInvocation(unit)
		if in.id == "" || in.start == 0 {
			delete(u.invocations, in.id)
			u.preparing[in.id] = asked
			continue
		}
		if in.starting {
			in.start = max(in.start, prepared[in.id])
		}
		old := u.invocations[in.id]
		if in.end == 0 && old.end > asked { // it has ended since
			in.end, in.killed = old.end, old.killed
		}
		if old.shown && old.start != old.end { // something ran, and another process may have become its main one
			if in.start == in.end { // it had none, so the manager knows only when its state last changed
				in.end, in.stopping = cmp.Or(old.end, in.end), true
			}
			in.start, in.starting = old.start, old.starting
		}
		u.invocations[in.id], current[in.id] = in, true
	}
	for id, in := range u.invocations {
		if !current[id] && in.end == 0 && (in.start < asked-overlap || in.quiet) { // the journal has lost its end
			in.end, in.stopping = asked, true
			u.invocations[id] = in
		}
	}
}

// addDoubts notes the times between two looks in which a unit may have run with no message in the journal.
func (u *Units) addDoubts(loaded map[string]properties, from, to time.Duration) {
	quiet := maps.Clone(u.quiet)
	for name, unit := range loaded {
		if s := parseSettings(unit); s.quiet { // it may have no file of its own
			quiet[name] = s
		}
	}
	for name, s := range quiet {
		doubt := invocation{unit: name, settings: s, start: from, end: to, doubtful: true}
		if began := loaded[name].at("InactiveExit"); began != 0 { // the manager accounts for it since then
			doubt.end = min(began, to)
		}
		if doubt.end <= doubt.start {
			continue
		}
		doubt.id = fmt.Sprint(name, " ", from)
		for _, earlier := range u.invocations {
			if earlier.doubtful && earlier.unit == name && earlier.end >= from {
				doubt.id, doubt.start = earlier.id, earlier.start
			}
		}
		u.invocations[doubt.id] = doubt
	}
}
