package inject

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

// flowsTimeout bounds the wait for the hosts' latest flows. Failing those, a fault is judged by the older ones.
const flowsTimeout = 3 * time.Second

// lookWithFlows is look, but asks the hosts' own recorders for the receipts whose flows are stale.
func (c *Controller) lookWithFlows(ctx context.Context) (*sight, error) {
	seen, err := c.look(ctx)
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(seen.receipts)), hasStaleFlows) {
		return seen, err
	}
	latest := readFlows(ctx, c.fleet, seen.now)
	if seen, err = c.look(ctx); err != nil { // the time has moved on
		return nil, err
	}
	for host, receipt := range latest {
		if hasStaleFlows(seen.receipts[host]) {
			seen.receipts[host] = receipt
		}
	}
	return seen, nil
}

func hasStaleFlows(receipt []byte) bool {
	var r fault.Receipt
	return json.Unmarshal(receipt, &r) == nil && r.StaleFlows
}

// readFlows returns, by host, what the groups of recorders that answer hold under board.Flows.
func readFlows(ctx context.Context, fleet *client.Fleet, now int64) map[string][]byte {
	ctx, cancel := context.WithTimeout(ctx, flowsTimeout)
	defer cancel()
	seen := board.New(func() int64 { return now })
	var reading sync.WaitGroup
	for _, group := range fleet.Groups() {
		reading.Go(func() {
			notices, _ := group.Notices(ctx) // see flowsTimeout
			seen.Post(notices...)
		})
	}
	reading.Wait()
	return seen.Read(board.Flows)
}
