package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// A verdict goes by summaries, and so knows nothing of a chunk that has lost all its copies. A pull that finds
// such chunks judges its time again, as if their hosts had reported them lost. It also reports them to the recorders,
// which verify that. They find others as they sweep and scrub, and a listing of spans goes by what they have found.

// chunkDestroyed is the cause of the holes that follow.
const chunkDestroyed = "every copy of a chunk has been lost, on the recorders and in any archive"

// destroyedChunks is the error of a fetch for which every source answered that it lacks some chunks.
type destroyedChunks struct {
	names []format.Hash
	first error
}

func (d *destroyedChunks) Error() string { return d.first.Error() }
func (d *destroyedChunks) Unwrap() error { return d.first }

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

// noteDestroyed takes the chunks that a group's recorders list as lost, and puts the sealed time that may need
// them in doubt. With an archive, those count only if it lacks them too, which it shows by a gap, or
// a recorder has found on a reader's report.
func (c *Catalog) noteDestroyed(v *view, i int, lost []client.Entry) {
	var latest int64
	for _, chunk := range lost {
		if len(chunk.Disks) < c.groups[i].Quorum() { // one may have asked its peers while the chunk moved between them
			continue
		}
		if c.archives == nil || string(chunk.Summary) == client.NotInArchive || len(v.copies[i].Gaps.Within(chunk.Time, chunk.Time)) > 0 {
			v.destroyed[chunk.ID], latest = true, max(latest, chunk.Time)
		}
	}
	if cluster := v.clusterOf[i]; latest > 0 {
		runUp := max(c.settings.RunUp().Microseconds(), v.manifests[cluster].LongestRunUp(latest))
		v.doubted[cluster] = v.doubted[cluster].With(v.sealed.Within(1, latest+runUp)...)
	}
}

// glanceAtWhatIsLeft is glance, without the chunks that the recorders list as lost. A pull finds those for itself.
func (c *Catalog) glanceAtWhatIsLeft(ctx context.Context, v *view, from, to int64) (*seal.Verdict, error) {
	if len(c.destroyed) == 0 {
		defer func(none map[format.Hash]bool) { c.destroyed = none }(c.destroyed)
		c.destroyed = v.destroyed
	}
	return c.evaluateStates(ctx, v, from, to)
}

// lacksAChunk reports whether a span has a hole because a chunk was destroyed.
func lacksAChunk(s seal.Span) bool {
	return slices.ContainsFunc(s.Holes, func(h seal.Hole) bool { return strings.Contains(h.Cause, chunkDestroyed) })
}

// hasLostNoChunk reports whether the recorders can be asked, and know of no destroyed chunk that some time needs.
func (c *Catalog) hasLostNoChunk(ctx context.Context, from, to int64) bool {
	v, err := c.look(ctx)
	if err != nil || len(v.destroyed) == 0 {
		return err == nil
	}
	spans, err := c.evaluateSpans(ctx, v, from, to)
	return err == nil && !slices.ContainsFunc(spans, lacksAChunk)
}
