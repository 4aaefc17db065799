package api

import (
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
func (m *Mirror[T]) All() (all []T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, uid := range slices.Sorted(maps.Keys(m.objects)) {
		all = append(all, m.objects[uid])
	}
	return all
}

func (m *Mirror[T]) run(ctx context.Context, log *slog.Logger) {
	const shortest, longest = 500 * time.Millisecond, 15 * time.Second
	announce := sync.OnceFunc(func() { close(m.listed) })
	for pause := shortest; ; pause = min(2*pause, longest) {
		began := time.Now()
		version, err := m.list(ctx)
		for err == nil {
			announce()
			version, err = m.follow(ctx, version)
		}
		if time.Since(began) > time.Minute {
			pause = shortest
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause + rand.N(pause)):
			log.Warn("listing again", "collection", m.path, "error", err)
		}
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
			m.objects = objects
			return page.Metadata.ResourceVersion, nil
		}
	}
}

// follow applies the changes after a resource version until the server ends the watch, and returns the last one's.
func (m *Mirror[T]) follow(ctx context.Context, version string) (string, error) {
	body, err := m.client.send(ctx, "GET", m.query(url.Values{"watch": {"true"}, "allowWatchBookmarks": {"true"}, "resourceVersion": {version}}), nil)
	if err != nil {
		return "", err
	}
	defer body.Close()
	for events := json.NewDecoder(body); ; {
		var event struct {
			Type   string
			Object json.RawMessage
		}
		if err := events.Decode(&event); errors.Is(err, io.EOF) {
			return version, nil
		} else if err != nil {
			return "", err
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
		m.mu.Lock()
		switch event.Type {
		case "ADDED", "MODIFIED":
			m.objects[o.Metadata().UID] = o
		case "DELETED":
			delete(m.objects, o.Metadata().UID)
		}
		m.mu.Unlock()
	}
}
