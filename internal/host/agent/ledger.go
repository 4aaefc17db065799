package agent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// An agent keeps a copy of its cluster's signed ledger of pins, and hands it back to recorders that have another.
// So pins outlast the restoring of every recorder from a backup.

func (a *agent) ledgerFile() string { return filepath.Join(a.Dir, "pins") }

// readLedger returns nil if the host has none, or a damaged one.
func (a *agent) readLedger() *api.Label {
	f, err := a.FS.Open(a.ledgerFile())
	if err != nil {
		return nil
	}
	defer f.Close()
	ledger := new(api.Label)
	text, err := io.ReadAll(f)
	if err != nil || proto.Unmarshal(text, ledger) != nil || a.cluster.Verify(&api.Item{Label: ledger}) != nil {
		return nil
	}
	return ledger
}

// keepLedger renews the ledger whenever it is outdated, and reports each new one at once, until ctx ends.
func (a *agent) keepLedger(ctx context.Context, ledger *atomic.Pointer[api.Label], outdated <-chan struct{}, report func()) {
	for {
		select {
		case <-outdated:
		case <-ctx.Done():
			return
		}
		held := ledger.Load()
		next, err := a.renewLedger(ctx, held)
		if !errors.Is(err, client.ErrNoQuorum) && ctx.Err() == nil { // shipping complains of that
			a.failureLog.note("keeping the ledger of pins", err)
		}
		if err == nil && !bytes.Equal(next.Id, held.GetId()) {
			ledger.Store(next)
			report()
			client.Pause(ctx)
		}
	}
}

// renewLedger returns the ledger that replaces the one that is held, once it is on the disk.
func (a *agent) renewLedger(ctx context.Context, held *api.Label) (*api.Label, error) {
	next, err := a.cluster.Witness(ctx, held)
	if errors.Is(err, client.ErrRefused) { // it is another cluster's
		next, err = a.cluster.Witness(ctx, nil)
	}
	if err != nil || bytes.Equal(next.Id, held.GetId()) {
		return next, err
	}
	text, err := proto.Marshal(next)
	if err != nil {
		return nil, err
	}
	return next, a.writeFile(a.ledgerFile(), string(text))
}
