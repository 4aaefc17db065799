package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/netip"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// Judging and planning some time means reading every host's summaries of it, and of its run-up. A recorder does that once
// for each epoch (planner.go), and stores the result: a signed head and an overview in every group, and the plan itself in its own.
//
// Invariant: a stored plan is only a cache. It is used only while the fleet still says all that it said when the plan
// was made (premises.go). In any doubt the summaries are read.

// headVersion names the form of a head and of its plan. One of any other version is passed over. Raise it in each
// release whose plans say more, or else a client would take an older recorder's silence for an empty answer.
const headVersion = 3

// planPiece is how many bytes of a plan one item holds, before they are compressed.
const planPiece = 2 << 20

// A head has the verdict on one epoch, and names its stored plan. It is listed under the plan's last instant.
type head struct {
	Version int
	seal.Stretch
	Blocks seal.Blocks

	// Silent lists the hosts whose next summaries, however late they come, could change the verdict. Of all others,
	// only what happened by Reach could. RunUp is that of the evidence.
	Silent       []hostid.ID
	Reach, RunUp int64
	// Uploaders lists the running hosts that could change it only by an upload. It stands until one of them makes any.
	Uploaders []hostid.ID `json:",omitempty"`
	// Peers has all the addresses with which the evidence had traffic. Only their names bear on it.
	Peers []netip.Prefix `json:",omitempty"`
	// Premises is what view.premises gave.
	Premises format.Hash

	Overview format.Hash   // of its JSON
	Group    string        // that holds the pieces
	Pieces   []format.Hash // of window.Manifest.EncodePlan; there are none if no process ran, or if the cut is in a long silence
}

// isPlain reports whether a view gives no reason to judge some time afresh: every group answered, and none has deleted or lost any of it.
// Time that is only doubted is plain, since a head is used only if every group has it.
func (v *view) isPlain(span seal.Stretch) bool {
	return !v.hasFailure() && v.destroyedThrough < span.From && len(v.archiveWaits()) == 0 && v.checkKept(span.From, span.To) == nil
}

// hasFailure reports whether some group could not be read.
func (v *view) hasFailure() bool {
	return slices.ContainsFunc(v.failures, func(err error) bool { return err != nil })
}

// stands reports whether a head says what judging its time again would.
func (v *view) stands(h *head) bool {
	return v.isPlain(h.Stretch) && slices.Equal(h.Blocks.Sealed(h.From, h.To), v.sealed.Within(h.From, h.To)) && h.Premises == v.premises(h)
}

// heads returns the heads that are listed from one time through another. It leaves out any that some group lacks, since a group
// that has lost a head may have lost its summaries.
func (c *Catalog) heads(ctx context.Context, from, to int64) (heads []*head, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*reachTimeout+client.Patience(ctx))
	defer cancel()
	lists, failures := make([][]client.Entry, len(c.listedGroups())), make([]error, len(c.listedGroups()))
	c.eachListedGroup(func(i int, group *client.Cluster) {
		turn, known := -1, func(client.ID) bool { return i > 0 }
		if i == 0 { // the nearest sends them, and the others only say which they have
			turn = 0
		}
		lists[i], _, failures[i] = group.Skim(ctx, client.TopicPlans, from, to, turn, known)
	})
	holders := map[client.ID]int{}
	for _, e := range slices.Concat(lists...) {
		holders[e.ID]++
	}
	for _, e := range lists[0] {
		if h := parseHead(e); h != nil && holders[e.ID] == len(c.listedGroups()) {
			heads = append(heads, h)
		}
	}
	return heads, errors.Join(failures...)
}

// standingHeads returns in order one head that stands, if there is any, for each epoch with some time of a span.
func (c *Catalog) standingHeads(ctx context.Context, v *view, span seal.Stretch) (standing []*head, _ error) {
	if !c.storesPlans() || !v.isPlain(seal.Stretch{From: v.now, To: v.now}) {
		return nil, nil
	}
	heads, err := c.heads(ctx, span.From, min(span.To, math.MaxInt64/2)+c.settings.CheckpointEvery.Microseconds())
	slices.SortFunc(heads, func(a, b *head) int { return cmp.Or(cmp.Compare(a.To, b.To), len(a.Uploaders)-len(b.Uploaders)) })
	if len(heads) > 0 {
		c.noteBacklogs(ctx, v, seal.Stretch{From: heads[0].From, To: heads[len(heads)-1].To})
	}
	for _, h := range heads {
		follows := len(standing) == 0 || standing[len(standing)-1].To <= h.From // neighbours share an instant
		if follows && overlap(h.Stretch, span) && v.stands(h) {
			standing = append(standing, h)
		}
	}
	return standing, err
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
// It may be called for several epochs at once, with a view for each.
func (c *Catalog) storedPlan(ctx context.Context, v *view, from, to int64) *window.Manifest {
	span := seal.Stretch{From: v.start(from, to), To: to}
	if m := v.planAhead; m != nil && m.From == span.From && m.To == span.To {
		v.planAhead = nil // its user changes it
		return m
	}
	if !c.storesPlans() || to > v.now || to-from > c.settings.CheckpointEvery.Microseconds() || !v.isPlain(span) {
		return nil
	}
	heads, _ := c.heads(ctx, to, to) // without them, the summaries are read
	i := slices.IndexFunc(heads, func(h *head) bool { return h.Stretch == span && len(h.Pieces) > 0 && v.stands(h) })
	if i < 0 {
		return nil
	}
	m, err := c.fetchPlan(ctx, heads[i])
	if err != nil {
		return nil
	}
	if m.Peers != nil { // others may have been named since
		m.Peers.Names = seal.PeerNames(v.manifests)
	}
	return m
}

func (c *Catalog) storesPlans() bool {
	return c.settings.CheckpointEvery >= threshold.Of.ShortestPlanned
}

// planOrListAhead readies a view for planning one epoch: it fetches its stored plan, or else lists the summaries that are needed.
func (c *Catalog) planOrListAhead(ctx context.Context, v *view, epoch, needed seal.Stretch) {
	if v.planAhead = c.storedPlans(ctx, v, epoch.From, epoch.To); v.planAhead == nil {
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

// overviewsOf returns those of some heads' overviews that a group has. The heads are in order.
func overviewsOf(ctx context.Context, group *client.Cluster, heads []*head) []overview {
	if len(heads) == 0 {
		return nil
	}
	entries, _, _ := group.Skim(ctx, client.TopicOverviews, heads[0].To, heads[len(heads)-1].To, 0, func(client.ID) bool { return false }) // one that fails has none
	stored := map[format.Hash][]byte{}
	for _, e := range entries {
		stored[format.Sum(e.Summary)] = e.Summary // only the head is signed
	}
	overviews := make([]overview, len(heads))
	parallel.For(len(heads), func(i int) {
		var o overview
		if text, err := unpack(stored[heads[i].Overview]); err == nil && json.Unmarshal(text, &o) == nil {
			o.Blocks = heads[i].Blocks
			overviews[i] = o
		}
	})
	return slices.DeleteFunc(overviews, func(o overview) bool { return o.To == 0 })
}

// storePlan stores a head's plan in one group, and then its overview and itself in all.
func (c *Catalog) storePlan(ctx context.Context, own *client.Cluster, h *head, o overview, plan *window.Manifest) error {
	h.Version, h.Group = headVersion, own.Name
	if len(plan.Processes) > 0 {
		encoded, err := plan.EncodePlan()
		if err != nil {
			return err
		}
		for piece := range slices.Chunk(encoded, planPiece) {
			note := client.Note(client.TopicPlanPieces, h.To, pack(piece))
			if err := own.Put(ctx, note); err != nil {
				return err
			}
			h.Pieces = append(h.Pieces, note.ID)
		}
	}
	o.Blocks = nil // the head has them
	text, err := json.Marshal(o)
	if err != nil {
		return err
	}
	described := client.Note(client.TopicOverviews, h.To, pack(text))
	h.Overview = described.ID
	if text, err = json.Marshal(h); err != nil {
		return err
	}
	note, failures := client.Note(client.TopicPlans, h.To, pack(text)), make([]error, len(c.listedGroups()))
	c.eachListedGroup(func(i int, group *client.Cluster) { failures[i] = group.Put(ctx, described, note) })
	return errors.Join(failures...)
}

// mostUnpacked bounds a head or a piece.
const mostUnpacked = 256 << 20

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
