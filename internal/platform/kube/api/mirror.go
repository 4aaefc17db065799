package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"
)

// A Mirror is a copy of a collection, kept up to date by a watch. While the server is away it has what it last heard.
type Mirror[T Object] struct {
	client   *Client
	path     string
	selector url.Values
	listed   chan struct{}

	mu      sync.Mutex
	objects map[UID]T
	fresh   freshness
	version string   // of the last change that objects has
	past    *past[T] // or nil
}

// Watch starts a mirror of the objects at a path that a selector chooses. It runs until ctx ends.
func Watch[T Object](ctx context.Context, c *Client, path string, selector url.Values, log *slog.Logger) *Mirror[T] {
	m := &Mirror[T]{client: c, path: path, selector: selector, listed: make(chan struct{})}
	go m.run(ctx, log)
	return m
}

// Listed is closed once the mirror has had the whole collection.
func (m *Mirror[T]) Listed() <-chan struct{} { return m.listed }

// All returns the objects, in the order of their UIDs. They must not be changed.
func (m *Mirror[T]) All() []T {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.all()
}

func (m *Mirror[T]) all() (all []T) {
	for _, uid := range slices.Sorted(maps.Keys(m.objects)) {
		all = append(all, m.objects[uid])
	}
	return all
}

// run lists the collection, and then watches it. It lists again only if the server cannot resume the watch, since that
// costs a server far more. It pauses after each attempt that was short, for longer each time.
func (m *Mirror[T]) run(ctx context.Context, log *slog.Logger) {
	const shortest, longest = 500 * time.Millisecond, 15 * time.Second
	announce := sync.OnceFunc(func() { close(m.listed) })
	var version string
	for pause := shortest; ctx.Err() == nil; {
		var err error
		began := time.Now()
		if version == "" {
			version, err = m.list(ctx)
		}
		if err == nil {
			announce()
			version, err = m.follow(ctx, version)
		}
		if err != nil && !errors.Is(err, errGone) {
			m.note(func(f *freshness) { f.troubled = true })
		}
		if time.Since(began) > 2*longest {
			if pause = shortest; err == nil { // the server ends every watch after some minutes
				continue
			}
		}
		wait := pause + rand.N(pause)
		if status, ok := errors.AsType[*Status](err); ok {
			wait = max(wait, status.retryAfter)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
			log.Warn("watching again", "collection", m.path, "error", err)
		}
		pause = min(2*pause, longest)
	}
}

func (m *Mirror[T]) query(more url.Values) string {
	maps.Copy(more, m.selector)
	return m.path + "?" + more.Encode()
}

// list replaces the objects, and returns their resource version.
func (m *Mirror[T]) list(ctx context.Context) (string, error) {
	objects := map[UID]T{}
	for next := ""; ; {
		var page List[T]
		if err := m.client.Get(ctx, m.query(url.Values{"limit": {"500"}, "continue": {next}}), &page); err != nil {
			return "", err
		}
		for _, o := range page.Items {
			objects[o.Metadata().UID] = o
		}
		next = page.Metadata.Continue
		if next == "" {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.past.relist(m.all(), m.fresh.current)
			m.objects, m.version = objects, page.Metadata.ResourceVersion
			return page.Metadata.ResourceVersion, nil
		}
	}
}

// follow applies the changes after a resource version until the server ends the watch, and returns the last one's.
// It returns no version if the watch cannot be resumed.
func (m *Mirror[T]) follow(ctx context.Context, version string) (string, error) {
	body, err := m.openWatch(ctx, version)
	if errors.Is(err, errGone) {
		return "", err
	} else if err != nil {
		return version, err
	}
	defer body.Close()
	m.note(func(f *freshness) { f.watching = time.Now() })
	defer m.note(func(f *freshness) { f.watching = time.Time{} })
	return readEvents(body, version, m.apply)
}

func (m *Mirror[T]) openWatch(ctx context.Context, version string) (io.ReadCloser, error) {
	query := m.query(url.Values{"watch": {"true"}, "allowWatchBookmarks": {"true"}, "resourceVersion": {version}})
	return m.client.send(ctx, cmp.Or(m.client.Watches, m.client.HTTP), "GET", query, nil)
}

func (m *Mirror[T]) apply(kind string, o T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	uid := o.Metadata().UID
	if old, known := m.objects[uid]; known && kind != "BOOKMARK" {
		m.past.add(old)
	}
	switch m.version = o.Metadata().ResourceVersion; kind {
	case "ADDED", "MODIFIED":
		m.objects[uid] = o
	case "DELETED":
		delete(m.objects, uid)
		m.past.add(o)
	}
}

// readEvents passes on the events of a watch that began after a version. It returns what follow does.
func readEvents[T Object](body io.Reader, version string, apply func(kind string, o T)) (string, error) {
	for events := json.NewDecoder(body); ; {
		var event struct {
			Type   string
			Object json.RawMessage
		}
		if err := events.Decode(&event); errors.Is(err, io.EOF) {
			return version, nil
		} else if err != nil {
			return version, err
		}
		if event.Type == "ERROR" { // the version is too old, as a rule
			status := new(Status)
			return "", errors.Join(json.Unmarshal(event.Object, status), status)
		}
		var o T
		if err := json.Unmarshal(event.Object, &o); err != nil {
			return "", err
		}
		version = o.Metadata().ResourceVersion
		apply(event.Type, o)
	}
}
