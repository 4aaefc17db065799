package catalog

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
)

// FarOff is the offset from which the fleet's time cannot stand for a wall clock's.
const FarOff = 10 * time.Second

// ClockOffset returns how far the fleet's time was ahead of the wall clocks at an instant of its own, or 0 if it is
// not FarOff this machine's clock now. It goes by the clocks that the services read then, if their logs can be had, since
// time that was recorded rightly stays so whatever befalls the recorders later. Failing that, it is today's offset.
func (c *Catalog) ClockOffset(ctx context.Context, at int64) time.Duration {
	today, known := c.PresentOffset(ctx)
	if !known || today.Abs() < FarOff {
		return 0
	}
	if offsets := c.recordedOffsets(ctx, at); len(offsets) > 0 {
		slices.Sort(offsets)
		return offsets[len(offsets)/2]
	}
	return today
}

// recordedOffsets returns the offset in one record of each of a few hosts, from near an instant. What cannot be read is left out.
func (c *Catalog) recordedOffsets(ctx context.Context, at int64) (offsets []time.Duration) {
	const mostHosts = 5
	v, err := c.lookFor(ctx, between(at, at))
	if err != nil || c.fleet.Clusters[0].CanDecrypt() != nil {
		return nil
	}
	named, hosts, writers := map[string][]format.Hash{}, map[hostid.ID]bool{}, map[format.Hash]format.ProcessID{}
	var names []format.Hash
	reach := c.settings.CheckpointEvery.Microseconds() // even an idle process has an event in each epoch
	for _, span := range []seal.Stretch{{From: at, To: at + slack.Microseconds()}, {From: at - reach, To: at + reach}} {
		if len(names) > 0 {
			break
		}
		_ = c.listAside(ctx, v, nil, span, func(summaries []*format.Summary) {
			for _, s := range summaries {
				i := slices.IndexFunc(s.Reports, func(r format.Report) bool { return len(r.Runs) > 0 })
				if i < 0 || hosts[s.HostID()] || len(hosts) == mostHosts {
					continue
				}
				name, group := s.LogOf(s.Reports[i].ID), cmp.Or(c.elsewhere[s], s.Cluster)
				hosts[s.HostID()], writers[name] = true, s.Reports[i].ID
				names, named[group] = append(names, name), append(named[group], name)
			}
		})
	}
	var adding sync.Mutex
	_ = c.newFetcher(v, Request{Fetched: func(int, int, int64) {}}, named).fetch(ctx, names, func(names []format.Hash, chunks [][]byte) error {
		adding.Lock()
		defer adding.Unlock()
		for i, chunk := range chunks {
			if offset, found := offsetIn(chunk, writers[names[i]]); found {
				offsets = append(offsets, offset)
			}
		}
		return nil
	})
	return offsets
}

// offsetIn returns how far the stamp of a process's first record that read the wall clock is ahead of that.
func offsetIn(chunk []byte, process format.ProcessID) (_ time.Duration, found bool) {
	log, err := format.ParseLog(chunk)
	if err != nil {
		return 0, false
	}
	var r abi.Record
	for records := log.Records(process); records.Next(&r); {
		if r.Wall != 0 {
			return time.Duration(r.Time-r.Mono-r.Wall) * time.Microsecond, true
		}
	}
	return 0, false
}

// PresentOffset returns how far the fleet's time is ahead of this machine's clock, by the first cluster that answers.
// Known is false if none does soon, as when only the archive is left.
func (c *Catalog) PresentOffset(ctx context.Context) (offset time.Duration, known bool) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	nows := make(chan int64, len(c.fleet.Clusters))
	for _, cluster := range c.fleet.Clusters {
		go func() {
			now, _ := cluster.Now(ctx) // it is 0 on a failure
			nows <- now
		}()
	}
	for range c.fleet.Clusters {
		if now := <-nows; now != 0 {
			return time.Until(time.UnixMicro(now)), true
		}
	}
	return 0, false
}
