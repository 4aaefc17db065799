package publisher

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
)

// A cluster has one roster and one manifest, which its main group publishes. The recorders of every other group tell
// it of each summary that reaches a quorum of their own. A host stays awaited until then, so no seal depends on who
// knows of which group.

// A receipt says that a summary is on a quorum, and has all that a manifest needs of it.
type receipt struct {
	Host        string       `json:"h"`
	Incarnation uint64       `json:"i"`
	Agent       uint64       `json:"a"`
	Serial      uint64       `json:"n"`
	Since       int64        `json:"s"`
	Time        int64        `json:"t"`
	Farewell    bool         `json:"farewell,omitempty"`
	Lost        string       `json:"lost,omitempty"`
	Copied      int64        `json:"copied,omitempty"`
	Overhang    seal.Stretch `json:"overhang,omitzero"`
	Disorder    seal.Stretch `json:"disorder,omitzero"`
	Uploads     bool         `json:"uploads,omitempty"`
	Hole        int64        `json:"hole,omitempty"` // when the first began of those that the summary is the first to report
}

func receiptOf(s *format.Summary) receipt {
	const longestCause = 80 // so that no host can make an item too large
	return receipt{
		s.Host, s.Incarnation, s.Agent, s.Serial, s.Since, s.Time, s.Farewell, s.Lost[:min(len(s.Lost), longestCause)], s.Copied,
		seal.Overhang(s), seal.Disorder(s), len(s.Uploads) > 0, firstNewHole(s),
	}
}

func (r receipt) summary() *format.Summary {
	return &format.Summary{Host: r.Host, Incarnation: r.Incarnation, Agent: r.Agent, Serial: r.Serial, Since: r.Since, Time: r.Time, Farewell: r.Farewell, Lost: r.Lost, Copied: r.Copied}
}

// receipts are one item of client.TopicReceipts.
type receipts struct {
	Group string    `json:"group"`
	RunUp int64     `json:"run_up"` // that which the group's processes need
	All   []receipt `json:"all"`
}

const (
	receiptsPerItem = 8192
	// maxPending bounds the receipts that wait for the main group. Beyond it, the older of each incarnation's are dropped.
	maxPending = 1 << 17
)

// A forwarder is one recorder's part in sending its group's receipts. Each recorder sends all of them, at its own turns.
type forwarder struct {
	group   *client.Cluster
	log     *slog.Logger
	ages    seal.Ages
	pending []receipt
}

// forward runs one until ctx ends.
func forward(ctx context.Context, group *client.Cluster, place int, settings config.Recording, log *slog.Logger) {
	published, ok := awaitManifest(ctx, group)
	if !ok {
		return
	}
	summaries := group.Follow(client.TopicSummaries, published.Settled())
	defer summaries.Close()
	f := &forwarder{group: group, log: log, ages: newAges(settings)}
	schedule := turns{settings.CutEvery, len(group.Recorders), place}
	lead := settings.CutEvery / 4 // each turn ends just before one of the main group's
	for offset, failing := time.Duration(0), false; ; {
		eachEntry(ctx, summaries, schedule.next(time.Now().Add(offset+lead)), f.take)
		err := f.send(ctx, &offset)
		if ctx.Err() != nil {
			return
		}
		if err != nil && !failing {
			log.Warn("cannot tell the cluster's main group what is stored here; still trying", "error", err)
		}
		failing = err != nil
	}
}

func (f *forwarder) take(e client.Entry) {
	s, err := format.ParseSummary(e.Summary)
	if err != nil {
		f.log.Warn("ignoring a summary", "id", format.Hash(e.ID), "error", err)
		return
	}
	f.ages.Add(s)
	f.pending = append(f.pending, receiptOf(s))
}

// send stores the pending receipts on the main group. It notes in offset how far the fleet's time is ahead of this machine's.
func (f *forwarder) send(ctx context.Context, offset *time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, manifests.TurnTimeout)
	defer cancel()
	if len(f.pending) > maxPending {
		f.pending = latestReceipts(f.pending)
	}
	now, err := f.group.Main().Now(ctx)
	if err != nil {
		return err
	}
	*offset = time.Until(time.UnixMicro(now))
	for len(f.pending) > 0 {
		batch := f.pending[:min(len(f.pending), receiptsPerItem)]
		text, _ := json.Marshal(receipts{f.group.Name, f.ages.Wanted(now), batch}) // strings and integers always encode
		if err := f.group.Main().Put(ctx, client.Note(client.TopicReceipts, now, text)); err != nil {
			return err
		}
		f.pending = f.pending[len(batch):]
	}
	return nil
}

// latestReceipts keeps the first and the last receipt of each run of an agent, and any that tells of trouble.
func latestReceipts(all []receipt) (kept []receipt) {
	byRun := func(a, b receipt) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Agent, b.Agent)) }
	slices.SortStableFunc(all, func(a, b receipt) int { return cmp.Or(byRun(a, b), cmp.Compare(a.Time, b.Time)) })
	for i, r := range all {
		isEnd := i == 0 || i == len(all)-1 || byRun(r, all[i-1]) != 0 || byRun(r, all[i+1]) != 0
		if isEnd || r.Lost != "" || r.Uploads || r.Hole != 0 || r.Disorder != (seal.Stretch{}) {
			kept = append(kept, r)
		}
	}
	return kept
}

// takeReceipts notes another group's summaries as if they were this one's.
func (p *publisher) takeReceipts(e client.Entry) {
	var sent receipts
	if err := json.Unmarshal(e.Summary, &sent); err != nil {
		p.log.Warn("ignoring a group's receipts", "id", format.Hash(e.ID), "error", err)
		return
	}
	p.groupsRunUp = max(p.groupsRunUp, sent.RunUp)
	for _, r := range sent.All {
		p.manifest.NoteGroup(sent.Group, seal.Stretch{From: r.Time, To: r.Time})
		p.noteStored(r)
	}
}
