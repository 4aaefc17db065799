package collect

import (
	"context"

	"reprise.dev/reprise/internal/format"
)

// A Sink keeps what a Collector makes. Put may be called while another Put, or a Commit, runs.
//
// A Sink that is full should wait. The rings then fill and make holes, and no service is held up.
type Sink interface {
	// Put takes a plain chunk, which is then the sink's, and returns the name by which
	// summaries are to refer to it. The same chunk may come many times.
	Put(ctx context.Context, chunk []byte) (format.Hash, error)

	// Commit returns once s, and every chunk that it names, is safe. The collector then frees
	// them from the host folder, and cannot make them again.
	Commit(ctx context.Context, s *format.Summary) error
}
