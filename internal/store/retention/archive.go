package retention

import (
	"context"
	"log/slog"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// Archived is how much of a cluster is in its archive, as the archive's latest marks say.
type Archived struct {
	Through int64            // all is copied up to this time, but for what a fenced host has yet to ship
	Sure    map[string]int64 // by the key of a seal.Stream, how far its summaries are copied
}

// An Archive is what a recorder needs of an archive.Archive, which documents these methods.
type Archive interface {
	Mender(*slog.Logger, func(context.Context, client.ID) (*api.Item, error)) Mender
	Missing(ctx context.Context, ids []client.ID, from, to int64) ([]client.ID, error)
	Close()
}

// A Mender returns nil once it has read some summaries and chunks back from an archive.
type Mender = func(ctx context.Context, summaries []client.Item, chunks map[client.ID]int64) error
