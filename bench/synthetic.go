package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// A flush is the new chunks that one real summary named, as its recorders stored them. Binaries are left out.
type flush struct{ logs, pieces [][]byte }

// recordFlushes runs Larkspur for 15 s, with so many processes on each host, and returns all that its hosts shipped.
func (r *rig) recordFlushes(ctx context.Context, processes int) (flushes []flush, _ error) {
	fl, err := r.newFleet(ctx, r.recorded[0], max(12, 3*processes), "-hosts", "3")
	if err != nil {
		return nil, err
	}
	defer r.remove(fl.home)
	defer fl.down()
	if err := fl.up(ctx); err != nil {
		return nil, err
	}
	if _, err := fl.drive(ctx, 15*time.Second, 1); err != nil {
		return nil, err
	}
	cfg, err := config.Load(fl.config())
	if err != nil {
		return nil, err
	}
	recorders, err := client.Dial(cfg, config.RoleClient, cfg.Home())
	if err != nil {
		return nil, err
	}
	defer recorders.Close()
	seen := map[format.Hash]bool{}
	fetch := func(names []format.Hash) (bodies [][]byte) {
		for _, name := range slices.DeleteFunc(names, func(name format.Hash) bool { return seen[name] }) {
			it, failure := recorders.Clusters[0].Stored(ctx, name)
			bodies, seen[name], err = append(bodies, it.GetBody()), true, errors.Join(err, failure)
		}
		return bodies
	}
	listing, err := recorders.Clusters[0].List(ctx, client.TopicSummaries, 0, math.MaxInt64)
	for _, e := range listing.Entries {
		s, failure := format.ParseSummary(e.Summary)
		if failure != nil {
			return nil, failure
		}
		next := flush{logs: fetch(s.Logs())}
		for _, report := range s.Reports {
			for _, image := range report.Images {
				next.pieces = append(next.pieces, fetch(image.Pieces)...)
			}
		}
		if len(next.logs) > 0 {
			flushes = append(flushes, next)
		}
	}
	return flushes, err
}

// A syntheticHost makes the calls that an agent does. Its chunks are real ones, each made unique. Its summaries
// are invented, and can be sealed but not replayed.
type syntheticHost struct {
	name       string
	number, of int
	processes  int
	group      *client.Cluster
	flushes    []flush
	epoch      int64
	clock      *fleettime.Clock // nil if it makes no exchanges, and its processes hear from none

	serial   uint64
	promised int64
	segment  format.Run // the first run of its processes' latest segments
}

const syntheticProcesses, eventsPerRun, sendersPerRun = 3, 500, 8

func (h *syntheticHost) join(ctx context.Context) error {
	joined, err := h.group.Apply(ctx, roster.Applicant{Host: h.name, Incarnation: 1})
	member, _ := joined.Latest(h.name)
	h.promised = member.Since
	return err
}

// ship stores a flush that covers the time after one instant through another, and returns its size.
func (h *syntheticHost) ship(ctx context.Context, after, through int64) (bytes int, _ error) {
	next := h.flushes[(h.number+int(h.serial))%len(h.flushes)]
	var names []format.Hash
	for _, bodies := range [][][]byte{next.logs, next.pieces} {
		var items []*api.Item
		for _, body := range bodies {
			it, err := h.group.WrapEncrypted(binary.LittleEndian.AppendUint64(slices.Clip(body), rand.Uint64()))
			if err != nil {
				return 0, err
			}
			items, names, bytes = append(items, it), append(names, format.Hash(it.Label.Id)), bytes+len(body)
		}
		if len(items) == 0 {
			continue
		}
		if err := h.group.PutWrapped(ctx, items...); err != nil {
			return 0, err
		}
	}
	if _, err := h.group.Copies(ctx, client.IDs(names)); err != nil {
		return 0, err
	}
	text := h.summary(after, through, names).Encode()
	err := h.group.Put(ctx, client.Note(client.TopicSummaries, through, text))
	if err == nil {
		h.serial, h.promised = h.serial+1, through
	}
	return bytes + len(text), err
}

func (h *syntheticHost) summary(after, through int64, chunks []format.Hash) *format.Summary {
	s := &format.Summary{Host: h.name, Cluster: h.group.Main().Name, Incarnation: 1, Agent: 1, Serial: h.serial + 1, Since: h.promised, Time: through, Log: chunks[0]}
	run := format.Run{First: 1 + h.serial*eventsPerRun, Last: (h.serial + 1) * eventsPerRun, From: after + 1, To: through, Epoch: after / h.epoch}
	if run.Epoch != h.segment.Epoch {
		h.segment = run
	}
	run.Segment = h.segment.First
	for i := range h.processes {
		id := h.number*h.processes + i
		r := format.Report{Process: format.Process{ID: format.ProcessID(id + 1), Name: fmt.Sprint(h.name, "-", i), Host: s.Host, Cluster: s.Cluster}, Next: run.Last + 1, Latest: through}
		if h.serial == 0 {
			r.Runs = []format.Run{{From: run.From, To: run.From}}
		}
		if run.First == run.Segment {
			r.Images = []format.Image{{Seq: run.First, Pieces: chunks}}
		}
		run.Heard = h.heard(id, run)
		r.Runs = append(r.Runs, run)
		s.Reports = append(s.Reports, r)
	}
	if h.clock != nil {
		s.Clocks = h.clock.Report()
		s.Clocks.Drained = through - h.clock.Offset()
		s.Clocks.Events.Add(run.From-h.clock.Offset(), run.From)
		s.Clocks.Events.Add(s.Clocks.Drained, through)
	}
	return s
}

// heard has a process read what some others wrote in their last runs. All hosts number theirs alike.
func (h *syntheticHost) heard(process int, run format.Run) (heard []format.Heard) {
	for i := 1; h.clock != nil && run.First != run.Segment && i <= sendersPerRun; i++ {
		sender := (process + i*i*7) % (h.of * h.processes)
		heard = append(heard, format.Heard{Sender: format.ProcessID(sender + 1), Highest: run.First - 1, FirstNeeded: run.First - 9, LastNeeded: run.First - 1})
	}
	slices.SortFunc(heard, func(a, b format.Heard) int { return int(a.Sender) - int(b.Sender) })
	return heard
}
