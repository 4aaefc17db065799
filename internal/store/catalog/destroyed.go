package catalog

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// A verdict goes by summaries, and so knows nothing of a chunk that has lost all its copies. A pull that finds
// such chunks judges its time again, as if their hosts had reported them lost. It also reports them to the recorders,
// which verify that. They find others as they sweep and scrub.
//
// Invariant: every verdict goes by what the recorders have found, but for that of a pull which is about to ask for the chunks itself.

// chunkDestroyed is the cause of the holes that follow.
const chunkDestroyed = "every copy of a chunk has been lost, on the recorders and in any archive"

// destroyedChunks is the error of a fetch for which every source answered that it lacks some chunks.
type destroyedChunks struct {
	names []format.Hash
	first error
}

func (d *destroyedChunks) Error() string { return d.first.Error() }
func (d *destroyedChunks) Unwrap() error { return d.first }

// DespiteLosses calls a function that plans and fetches, and again as long as that fails for chunks that it is the first to find destroyed.
// Their time is then judged without them.
func (c *Catalog) DespiteLosses(read func() error) error {
	c.destroyed = map[format.Hash]bool{}
	defer func() { c.destroyed = nil }()
	for {
		if err := read(); c.noteLoss(err) == nil {
			return err
		}
	}
}

// noteLoss adds to c.destroyed the chunks that an error names, and returns that error if any was not known.
func (c *Catalog) noteLoss(err error) *destroyedChunks {
	found, ok := errors.AsType[*destroyedChunks](err)
	if !ok || !slices.ContainsFunc(found.names, func(name format.Hash) bool { return !c.destroyed[name] }) {
		return nil
	}
	for _, name := range found.names {
		c.destroyed[name] = true
	}
	return found
}

// reportTimeout bounds the reporting of the chunks that a fetch has found destroyed.
const reportTimeout = 30 * time.Second

// report tells each group of the destroyed chunks that it should have held.
func (f *fetcher) report(ctx context.Context, names []format.Hash, homes map[format.Hash][]int) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	for i, group := range f.clusters {
		own := slices.DeleteFunc(slices.Clone(names), func(name format.Hash) bool { return !slices.Contains(homes[name], i) })
		if listed := f.listed[i]; listed.To != 0 { // or else the fetch is only a guess at what will be needed
			_ = group.ReportLost(ctx, client.IDs(own), listed.From, listed.To) // failing that, a sweep or a scrub finds them
		}
	}
}

// withoutChunks returns a summary as it would be had its host lost some chunks. It does not change s.
func withoutChunks(s *format.Summary, lost map[format.Hash]bool) *format.Summary {
	if len(lost) == 0 || !slices.ContainsFunc(s.Chunks(), func(name format.Hash) bool { return lost[name] }) {
		return s
	}
	s = s.WithoutImages(lost, chunkDestroyed)
	for i, r := range s.Reports {
		if lost[s.LogOf(r.ID)] {
			s.Reports[i].Runs = nil
			if s.Lost == "" {
				s.Lost = chunkDestroyed
			}
		}
	}
	return s
}

// whatIsLeft is withoutChunks, for all that a verdict under a view must do without.
func (c *Catalog) whatIsLeft(v *view, s *format.Summary) *format.Summary {
	if !v.triesDestroyed {
		s = withoutChunks(s, v.destroyed)
	}
	return withoutChunks(s, c.destroyed)
}

func listLosses(ctx context.Context, group *client.Cluster) (client.Listing, error) {
	return group.List(ctx, client.TopicLost, 0, math.MaxInt64)
}

// noteDestroyed takes the chunks that a group's recorders list as lost, and puts the sealed time that may need them in doubt.
// One recorder may have asked its peers while a chunk moved between them, so a quorum must list it, or all that answered.
// With an archive, they count only if it lacks them too, which it shows by a gap, or a recorder has found on a reader's report.
func (c *Catalog) noteDestroyed(v *view, i int) {
	disks, latest := min(c.groups[i].Quorum(), v.losses[i].Answered), int64(0)
	for _, chunk := range v.losses[i].Entries {
		if len(chunk.Disks) < disks {
			continue
		}
		if c.archives == nil || string(chunk.Summary) == client.NotInArchive || len(v.copies[i].Gaps.Within(chunk.Time, chunk.Time)) > 0 {
			v.destroyed[chunk.ID], latest = true, max(latest, chunk.Time)
		}
	}
	if cluster := v.clusterOf[i]; latest > 0 {
		through := latest + max(c.settings.RunUp().Microseconds(), v.manifests[cluster].LongestRunUp(latest))
		v.destroyedThrough, v.doubted[cluster] = max(v.destroyedThrough, through), v.doubted[cluster].With(v.sealed.Within(1, through)...)
	}
}

// knowsAllLosses reports whether enough recorders of every group have answered for no loss to be hidden.
func (c *Catalog) knowsAllLosses(v *view) bool {
	for i, group := range c.groups {
		if v.failures[i] != nil || v.losses[i].Answered < group.Quorum() {
			return false
		}
	}
	return true
}

// awaitOpened is await for a window that was opened. If that was before some chunk was lost, it is planned as it was then, so that
// it still answers whatever does not need the chunk.
func (c *Catalog) awaitOpened(ctx context.Context, r Request) (*view, *survey, error) {
	v, s, err := c.await(ctx, r)
	if r.opened == nil || len(c.destroyed) > 0 { // the pull has asked for the chunks, and knows
		return v, s, err
	}
	refusal, isRefused := errors.AsType[*Refusal](err)
	if isRefused && lacksAChunk(refusal.Span) || err == nil && len(v.destroyed) > 0 && !s.planned.Fulfils(r.opened) {
		r.triesDestroyed = true
		return c.await(ctx, r)
	}
	return v, s, err
}

// lacksAChunk reports whether a span has a hole because a chunk was destroyed.
func lacksAChunk(s seal.Span) bool {
	return slices.ContainsFunc(s.Holes, func(h seal.Hole) bool { return strings.Contains(h.Cause, chunkDestroyed) })
}
