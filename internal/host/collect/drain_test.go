package collect_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/collect"
)

// A slowStore takes no image until it has had some commits.
type slowStore struct {
	*host
	commits int
	ready   chan struct{}
}

func (s *slowStore) Put(ctx context.Context, chunk []byte) (format.Hash, error) {
	if ctx != s.t.Context() { // a flush has the caller's, and images outlast that
		select {
		case <-s.ready:
		case <-ctx.Done():
		}
	}
	return s.host.Put(ctx, chunk)
}

func (s *slowStore) Commit(ctx context.Context, summary *format.Summary) error {
	if s.commits++; s.commits == 4 {
		close(s.ready)
	}
	return s.host.Commit(ctx, summary)
}

func TestDrainGivesUpOnAWriterButNotOnItsOwnWork(t *testing.T) {
	h := newHost(t)
	ok(t, h.collector.Close())
	var err error
	h.collector, err = collect.New(h.dir, &slowStore{host: h, ready: make(chan struct{})},
		collect.Config{Host: "host", Cluster: "cluster", Joined: h.joined, WriterWait: time.Nanosecond})
	ok(t, err)
	p := h.start("a")
	h.drain()

	image := p.BeginCheckpoint()
	defer image.Finish()
	if _, err := h.collector.Drain(t.Context()); err == nil || !strings.Contains(err.Error(), "still being written") {
		t.Errorf("with a writer that has stopped: got %v", err)
	}
}
