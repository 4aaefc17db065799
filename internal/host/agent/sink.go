package agent

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// A sink names and encrypts what the collector makes, and spools it. Nothing reaches the host's
// disk in the clear.
type sink struct {
	spool   *spool.Spool
	cluster *client.Cluster
	hashKey [32]byte
	log     *slog.Logger // or nil
	shipLog *shipLog     // if not nil, it is told of each run

	mu     sync.Mutex
	latest *format.Summary
	seen   tally
	// uploads are spooled, and in no summary yet. If they are lost, a recorder asks again.
	uploads []format.Upload
	newest  roster.Membership // as in a summary

	run, serial uint64 // the last summary's Agent and Serial, whether or not it was committed
	promised    int64  // and its Time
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
	s.number(summary)
	if s.shipLog != nil && s.shipLog.read().Agent != summary.Agent {
		if err := s.shipLog.change(func(noted *hostdir.Shipped) { noted.Agent = summary.Agent }); err != nil {
			return err
		}
	}
	s.nameNewest(summary)
	if summary.Farewell { // the next agent then sends no summary again that names a chunk, which may have expired
		if err := s.spool.FinishPack(); err != nil {
			return err
		}
	}
	summary.Uploads = s.takeUploads()
	if err := s.add(ctx, spool.Summaries, summaryItem(summary)); err != nil {
		return err
	}
	s.logLostImages(summary)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = summary
	s.seen.add(summary)
	return nil
}

func (s *sink) logLostImages(summary *format.Summary) {
	for _, r := range summary.Reports {
		for _, image := range r.Images {
			if image.Lost != "" && image.Lost != format.Stillborn && s.log != nil {
				s.log.Warn("a checkpoint was lost", "process", r.Name, "event", image.Seq, "cause", image.Lost)
			}
		}
	}
}

// noteAwaited is told of the memberships that the agent remembers.
func (s *sink) noteAwaited(awaited []roster.Membership) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest = roster.Membership{}
	for _, m := range awaited {
		if m.Since > s.newest.Since {
			s.newest = m
		}
	}
}

func (s *sink) nameNewest(summary *format.Summary) {
	s.mu.Lock()
	defer s.mu.Unlock()
	summary.NewestHost, summary.NewestSince = s.newest.Host, s.newest.Since
}

func (s *sink) takeUploads() []format.Upload {
	s.mu.Lock()
	defer s.mu.Unlock()
	uploads := s.uploads
	s.uploads = nil
	return uploads
}

// number gives a summary its Agent and Serial. Recorders take a later number with an earlier time for a
// clone's, so a flush that is repeated after a failure may begin a new run.
func (s *sink) number(summary *format.Summary) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.run == 0 || summary.Time < s.promised {
		var random [8]byte
		_, _ = rand.Read(random[:]) // it never fails
		s.run = binary.LittleEndian.Uint64(random[:]) | 1
	}
	s.serial++
	s.promised, summary.Agent, summary.Serial = summary.Time, s.run, s.serial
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
