package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/window"
)

// Judging and planning some time means reading every host's summaries of it, and of its run-up. A recorder does that once
// for each epoch (planner.go), and stores the result: a signed head in every group, and the plan itself in its own.
//
// Invariant: a stored plan is only a cache. It is used to accept a span and never to refuse one, and only while the fleet
// still says all that it said when the plan was made. In any doubt the summaries are read.

// headVersion names the form of a head and of its plan. One of any other version is passed over. Raise it in each
// release whose plans say more, or else a client would take an older recorder's silence for an empty answer.
const headVersion = 1

// planPiece is how many bytes of a plan one item holds, before they are compressed.
const planPiece = 2 << 20

// A head describes the stored plan of one epoch. It is listed under the plan's last instant.
type head struct {
	Version int
	By      string // the recorder
	overview
	// Silent lists the hosts whose next summaries, however late they come, could change the verdict.
	Silent []hostid.ID
	// Premises is what view.premises gave.
	Premises format.Hash

	Group  string        // that holds the pieces
	Pieces []format.Hash // of window.Manifest.EncodePlan
}

// premises identifies all that the manifests say which bears on a head, and can still change.
func (v *view) premises(h *head) format.Hash {
	reach := h.To + slack.Microseconds()
	var said []any
	for _, m := range slices.SortedFunc(slices.Values(v.manifests), byCluster) {
		said = append(said, m.Roster.PeerNames, m.Disproved().Within(h.From, reach))
		if len(h.Blocks) == 0 { // sealed time stays so
			continue
		}
		r := m.Roster
		said = append(said, r.Removals, r.Declarations, behind(m.Stored, reach), behind(m.Chains, reach))
		for _, member := range r.Members {
			if member.Since <= reach {
				said = append(said, member.Host, member.Since, member.Until != 0 && member.Until <= reach)
			}
		}
		for _, host := range h.Silent {
			if host.Cluster == m.Cluster {
				said = append(said, m.Stored[host.Name])
			}
		}
	}
	text, _ := json.Marshal(said) // strings and integers always encode
	return format.Sum(text)
}

func byCluster(a, b seal.Manifest) int {
	return hostid.Compare(hostid.ID{Cluster: a.Cluster}, hostid.ID{Cluster: b.Cluster})
}

// behind returns the promises that end before a time.
func behind(promises map[string]int64, t int64) map[string]int64 {
	promises = maps.Clone(promises)
	maps.DeleteFunc(promises, func(_ string, through int64) bool { return through >= t })
	return promises
}

// isPlain reports whether a view gives no reason to judge some time afresh: every group answered, and none may have lost or deleted any of it.
func (v *view) isPlain(span seal.Stretch) bool {
	failed := slices.ContainsFunc(v.failures, func(err error) bool { return err != nil })
	lacking := v.allDoubted().With(v.expired...).Within(span.From, span.To)
	return !failed && len(v.destroyed) == 0 && len(lacking) == 0 && len(v.archiveWaits()) == 0 && v.checkKept(span.From, span.To) == nil
}

// stands reports whether a head says what judging its time again would.
func (v *view) stands(h *head) bool {
	return h.Premises == v.premises(h) && slices.Equal(h.sealed(), v.sealed.Within(h.From, h.To))
}

// heads returns the heads that are listed from one time through another. It leaves out any that some group lacks, since a group
// that has lost a head may have lost its summaries.
func (c *Catalog) heads(ctx context.Context, from, to int64) (heads []*head) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	lists := make([][]client.Entry, len(c.groups))
	c.eachGroup(func(i int, group *client.Cluster) {
		turn, known := -1, func(client.ID) bool { return i > 0 }
		if i == 0 { // the nearest sends them, and the others only say which they have
			turn = 0
		}
		lists[i], _, _ = group.Skim(ctx, client.TopicPlans, from, to, turn, known) // one that fails has none
	})
	holders := map[client.ID]int{}
	for _, e := range slices.Concat(lists...) {
		holders[e.ID]++
	}
	for _, e := range lists[0] {
		if h := parseHead(e); h != nil && holders[e.ID] == len(c.groups) {
			heads = append(heads, h)
		}
	}
	return heads
}

// standingHeads returns in order one head that stands, if there is any, for each epoch with some time of a span.
func (c *Catalog) standingHeads(ctx context.Context, v *view, span seal.Stretch) (standing []*head) {
	heads := c.heads(ctx, span.From, min(span.To, math.MaxInt64/2)+c.settings.CheckpointEvery.Microseconds())
	slices.SortFunc(heads, func(a, b *head) int { return int(a.To - b.To) })
	for _, h := range heads {
		follows := len(standing) == 0 || standing[len(standing)-1].To <= h.From // neighbours share an instant
		if follows && overlap(h.Stretch, span) && v.stands(h) {
			standing = append(standing, h)
		}
	}
	return standing
}

// parseHead returns nil if an entry is not a head of this version.
func parseHead(e client.Entry) *head {
	h := new(head)
	text, err := unpack(e.Summary)
	if err != nil || json.Unmarshal(text, h) != nil || h.Version != headVersion || h.To != e.Time || h.From > h.To {
		return nil
	}
	return h
}

// storedPlan returns what plan would for a partial window of the whole fleet, or nil unless that is of just one epoch whose plan is stored.
func (c *Catalog) storedPlan(ctx context.Context, v *view, from, to int64) *window.Manifest {
	span := seal.Stretch{From: v.start(from, to), To: to}
	if m := v.planAhead; m != nil && m.From == span.From && m.To == span.To {
		v.planAhead = nil // its user changes it
		return m
	}
	if !c.storesPlans() || to > v.now || to-from > c.settings.CheckpointEvery.Microseconds() || !v.isPlain(span) {
		return nil
	}
	heads := c.heads(ctx, to, to)
	i := slices.IndexFunc(heads, func(h *head) bool { return h.Stretch == span && len(h.Lives) > 0 && v.stands(h) })
	if i < 0 {
		return nil
	}
	m, err := c.fetchPlan(ctx, heads[i])
	if err != nil {
		return nil
	}
	return m
}

func (c *Catalog) storesPlans() bool { return c.settings.CheckpointEvery >= shortestPlanned }

// planOrListAhead readies a view for planning one epoch: it fetches its stored plan, or else lists the summaries that are needed.
func (c *Catalog) planOrListAhead(ctx context.Context, v *view, epoch, needed seal.Stretch) {
	if v.planAhead = c.storedPlan(ctx, v, epoch.From, epoch.To); v.planAhead == nil {
		v.readAhead = c.listAhead(ctx, v, needed)
	}
}

func (c *Catalog) fetchPlan(ctx context.Context, h *head) (*window.Manifest, error) {
	group := c.fleet.Group(h.Group)
	if group == nil {
		return nil, client.ErrAbsent
	}
	pieces := make([][]byte, len(h.Pieces))
	fetching, ctx := errgroup.WithContext(ctx)
	for i, name := range h.Pieces {
		fetching.Go(func() error {
			it, err := group.Item(ctx, name)
			if err != nil || format.Sum(it.Summary) != name { // only the head is signed
				return errors.Join(err, client.ErrUnknown)
			}
			pieces[i], err = unpack(it.Summary)
			return err
		})
	}
	if err := fetching.Wait(); err != nil {
		return nil, err
	}
	return window.ParsePlan(slices.Concat(pieces...))
}

// storePlan stores a head's plan in one group, and then the head in all.
func (c *Catalog) storePlan(ctx context.Context, own *client.Cluster, h *head, plan *window.Manifest) error {
	encoded, err := plan.EncodePlan()
	if err != nil {
		return err
	}
	h.Version, h.Group = headVersion, own.Name
	for piece := range slices.Chunk(encoded, planPiece) {
		note := client.Note(client.TopicPlanPieces, h.To, pack(piece))
		if err := own.Put(ctx, note); err != nil {
			return err
		}
		h.Pieces = append(h.Pieces, note.ID)
	}
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	note, failures := client.Note(client.TopicPlans, h.To, pack(text)), make([]error, len(c.groups))
	c.eachGroup(func(i int, group *client.Cluster) { failures[i] = group.Put(ctx, note) })
	return errors.Join(failures...)
}

// mostUnpacked bounds a head or a piece.
const mostUnpacked = 64 << 20

// pack and unpack keep no compressor, since each is used about once a minute or once a command.
func pack(plain []byte) []byte {
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // only an option can be wrong
	return w.EncodeAll(plain, nil)
}

func unpack(packed []byte) ([]byte, error) {
	r, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostUnpacked))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return r.DecodeAll(packed, nil)
}
