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
	seen   tally
}

// Put names a chunk by a keyed hash of its plain bytes. So equal chunks are stored once in a
// whole cluster, and a recorder, which lacks the key, cannot test a guess at what one holds.
func (s *sink) Put(ctx context.Context, chunk []byte) (format.Hash, error) {
	var name format.Hash
	h := blake3.New(len(name), s.hashKey[:])
	_, _ = h.Write(chunk) // a hash never fails
	h.Sum(name[:0])

	lane := spool.Pieces
	if format.IsLog(chunk) {
		lane = spool.Logs
	}
	return name, s.add(ctx, lane, client.Item{ID: name, Body: chunk})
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
