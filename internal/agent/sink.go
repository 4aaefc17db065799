package agent

import (
	"context"
	"sync"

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
	seen   tally
}

// Put names a chunk by its encrypted bytes, which are the same on every host with the fleet's keys.
// So equal chunks are stored once in a whole cluster.
func (s *sink) Put(ctx context.Context, chunk []byte) (format.Hash, error) {
	wrapped, err := s.cluster.WrapChunk(s.hashKey, chunk)
	if err != nil {
		return format.Hash{}, err
	}
	lane := spool.Pieces
	if format.IsLog(chunk) {
		lane = spool.Logs
	}
	return format.Hash(wrapped.Label.Id), s.spool.Add(ctx, lane, wrapped)
}

func (s *sink) Commit(ctx context.Context, summary *format.Summary) error {
	if err := s.add(ctx, spool.Summaries, summaryItem(summary)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = summary
	s.seen.add(summary)
	return nil
}

func summaryItem(s *format.Summary) client.Item {
	return client.Note(client.TopicSummaries, s.Time, s.Encode())
}

func (s *sink) add(ctx context.Context, lane spool.Lane, it client.Item) error {
	wrapped, err := s.cluster.Wrap(it)
	if err != nil {
		return err
	}
	return s.spool.Add(ctx, lane, wrapped)
}

// last returns the latest summary that was committed.
func (s *sink) last() *format.Summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest
}
