package agent

import (
	"context"
	"sync"

	"lukechampine.com/blake3"

	"reprise.dev/reprise/internal/agent/spool"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/client"
)

// A sink names and encrypts what the collector makes, and spools it. Nothing reaches the host's
// disk in the clear.
type sink struct {
	spool   *spool.Spool
	cluster *client.Cluster
	hashKey [32]byte

	mu     sync.Mutex
	latest *format.Summary
	// The pieces that were spooled lately, in two generations. Most of an image is as it was in
	// the last one, and costs only its hash.
	recent, older map[format.Hash]bool
}

// generation is how many pieces a sink remembers at least.
const generation = 50_000

// Put names a chunk by a keyed hash of its plain bytes. So equal chunks are stored once in a
// whole cluster, and a recorder, which lacks the key, cannot test a guess at what one holds.
func (s *sink) Put(ctx context.Context, chunk []byte) (format.Hash, error) {
	var name format.Hash
	h := blake3.New(len(name), s.hashKey[:])
	_, _ = h.Write(chunk) // a hash never fails
	h.Sum(name[:0])

	if format.IsLog(chunk) {
		return name, s.add(ctx, spool.Logs, client.Item{ID: name, Body: chunk})
	}
	if !s.knows(name) {
		if err := s.add(ctx, spool.Pieces, client.Item{ID: name, Body: chunk}); err != nil {
			return name, err
		}
	}
	s.remember(name)
	return name, nil
}

func (s *sink) Commit(ctx context.Context, summary *format.Summary) error {
	if err := s.add(ctx, spool.Summaries, summaryItem(summary)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = summary
	return nil
}

func summaryItem(s *format.Summary) client.Item {
	encoded := s.Encode()
	return client.Item{ID: format.Sum(encoded), Topic: client.TopicSummaries, Time: s.Time, Summary: encoded}
}

func (s *sink) add(ctx context.Context, lane spool.Lane, it client.Item) error {
	wrapped, err := s.cluster.Wrap(it)
	if err != nil {
		return err
	}
	return s.spool.Add(ctx, lane, wrapped)
}

func (s *sink) knows(name format.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recent[name] || s.older[name]
}

func (s *sink) remember(name format.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.recent == nil || len(s.recent) >= generation {
		s.recent, s.older = map[format.Hash]bool{}, s.recent
	}
	s.recent[name] = true
}

// restart forgets which pieces were spooled, and returns the latest summary that was committed.
func (s *sink) restart() *format.Summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent, s.older = nil, nil
	return s.latest
}
