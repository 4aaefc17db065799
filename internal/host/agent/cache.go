package agent

import (
	"context"
	"encoding/json"
	"path/filepath"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/cache"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

// startCache writes the host's payload cache and serves its readers, until stop is called.
func (a *agent) startCache(ctx context.Context) (stop func()) {
	if a.cache == nil {
		return func() {}
	}
	write := func(ctx context.Context) {
		a.cache.Run(ctx, func(err error) { a.failureLog.note("caching payloads", err) })
	}
	return together(ctx, write, a.cache.Serve, a.followPins)
}

// newCache returns nil if the cache is turned off, and in a simulation, which has no disk or tunnels for one.
func (a *agent) newCache() *cache.Cache {
	if a.Config.CacheSize == 0 || a.Config.Network != nil {
		return nil
	}
	return cache.New(cache.Options{
		Dir: filepath.Join(a.Dir, "cache"), Host: a.Host, Cluster: a.cluster, Scanner: a.Scanner,
		Size: int64(a.Config.CacheSize), Reserve: int64(a.Config.SpoolSize), KeepFor: a.Config.KeepFor,
		Now: func() int64 { return a.clock.Now() }, Upload: a.upload,
	})
}

// upload spools a cached frame, for the next summary to name. It leaves most of the spool to the logs.
func (a *agent) upload(ctx context.Context, u format.Upload, body []byte) bool {
	if _, unshipped := a.spool.Size(); unshipped+int64(len(body)) > int64(a.Config.SpoolSize)/4 {
		return false
	}
	item, err := a.cluster.WrapEncrypted(body)
	if err == nil {
		err = a.spool.Add(ctx, spool.Logs, item)
	}
	if err != nil {
		a.Log.Warn("cannot upload cached payloads", "error", err)
		return false
	}
	a.sink.mu.Lock()
	defer a.sink.mu.Unlock()
	a.sink.uploads = append(a.sink.uploads, u)
	return true
}

// followPins tells the cache what time is pinned, until ctx ends. While the recorders say nothing, the last word stands.
func (a *agent) followPins(ctx context.Context) {
	for ctx.Err() == nil {
		changed := a.board.Changed()
		var pinned seal.Stretches
		if json.Unmarshal(a.board.Read(board.Pinned)[a.Cluster], &pinned) == nil {
			a.failureLog.note("pinning cached payloads", a.cache.Pin(pinned))
		}
		select {
		case <-changed:
			client.Sleep(ctx, time.Second) // a large fleet's board changes often
		case <-ctx.Done():
		}
	}
}

func (a *agent) cacheFigures(sheet *metrics.Sheet) {
	counts, extent := a.cache.Figures()
	latest := a.sink.last()
	sheet.Gauge("agent_cache_bytes", "What the payload cache holds.", float64(extent.Bytes))
	sheet.Gauge("agent_cache_limit_bytes", "What it may hold.", float64(a.Config.CacheSize))
	reach := func(name, help string, oldest int64) {
		if oldest != 0 && latest != nil {
			sheet.Gauge(name, help, (time.Duration(latest.Time-oldest) * time.Microsecond).Seconds())
		}
	}
	reach("agent_cache_reach_seconds", "How far back it can be searched, apart from pins.", extent.Searchable)
	reach("agent_cache_replay_reach_seconds", "How far back it has what a process needs to replay alone, apart from pins.", extent.Replayable)
	sheet.Counter("agent_cache_frames", "Runs of events that were cached.", counts.Frames)
	sheet.Counter("agent_cache_written_bytes", "Their size.", counts.Bytes)
	sheet.Counter("agent_cache_missed", "Runs that were not cached. Questions about them take longer.", counts.Missed)
	sheet.Counter("agent_cache_damaged", "Cached frames that were missing or failed their check when read.", counts.Damaged)
	sheet.Counter("agent_cache_searches", "Searches of the cache.", counts.Searches)
}
