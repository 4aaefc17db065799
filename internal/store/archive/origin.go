package archive

import (
	"context"
	"fmt"
	"math"
	"slices"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// Each mark repeats what the one before it vouched for, which is true only while the bucket has lost nothing.
// It may be emptied or rolled back at any instant, even as a mark is written. So a series of marks begins
// with a witness object, and a mark counts only while that object and the preceding mark exist. A copier
// also checks that its last uploads do. If anything is missing, it starts a new series and copies everything again.

// witnessKey names the witness of the series that began at a time. It sorts after all other keys, so
// a tool that deletes in order of key deletes it last.
func witnessKey(origin int64) string { return fmt.Sprint("witness/", origin) }

// has reports whether an object exists, and is not empty.
func (a *Archive) has(ctx context.Context, key string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	r, err := a.bucket.NewRangeReader(ctx, key, 0, 1, nil)
	if err == nil {
		return true, r.Close()
	}
	if isCold(err) {
		return true, nil
	}
	if gcerrors.Code(err) == gcerrors.NotFound || a.endsBefore(ctx, key, 0) {
		return false, nil
	}
	return false, err
}

// isIntact reports whether a mark's witness and predecessor are in the listings of the witnesses and of the latest marks.
func (m *Mark) isIntact(witnesses, marks []*blob.ListObject) bool {
	if m.Origin == 0 { // releases up to 0.6 wrote no witness
		return true
	}
	if !slices.ContainsFunc(witnesses, func(o *blob.ListObject) bool { return o.Key == witnessKey(m.Origin) }) {
		return false
	}
	earlier := slices.IndexFunc(marks, func(o *blob.ListObject) bool { return o.Key >= marksOf(m.Turn-1) })
	if earlier < 0 {
		return m.Turn == 1 || len(marks) >= latestListed
	}
	return m.Turn <= 2 || marks[earlier].Key < marksOf(m.Turn-2)
}

// withdraw makes a mark vouch for nothing. Its manifest still serves to read whatever is left.
func (m *Mark) withdraw() {
	m.withdrawn, m.claimed = true, max(m.claimed, m.Through)
	m.Through, m.Sure, m.Promised = 0, map[string]int64{}, map[string]int64{}
}

// resume returns the mark that a turn is to go on from: the last, or else the start of a new series.
func (c *Copier) resume(ctx context.Context, live seal.Manifest, last Mark) (Mark, error) {
	for _, key := range c.uploaded {
		if last.Origin != c.origin || last.withdrawn {
			break
		}
		if there, err := c.has(ctx, key); err != nil {
			return Mark{}, err
		} else if !there {
			last.withdraw()
		}
	}
	if last.withdrawn {
		c.Log.Warn("the archive has lost objects; all that the recorders hold is copied again")
		if err := c.salvage(ctx, &last); err != nil {
			return Mark{}, err
		}
	}
	if last.withdrawn || last.Origin == 0 {
		last.Origin = max(live.Roster.Through, last.Origin+1, c.origin+1)
		if err := c.upload(ctx, witnessKey(last.Origin), []byte("If this object is deleted, Reprise copies everything again.\n")); err != nil {
			return Mark{}, err
		}
	}
	if last.withdrawn { // readers and other copiers must know, even if the rest of this turn fails
		last.Turn++
		if err := c.writeMark(ctx, last); err != nil {
			return Mark{}, err
		}
	}
	if last.Origin != c.origin {
		c.origin, c.known, c.uploaded = last.Origin, nil, map[string]string{}
	}
	return last, nil
}

// salvage has a withdrawn mark vouch again for the expired time, which cannot be copied again. What precedes
// the first summaries that are left is a gap.
func (c *Copier) salvage(ctx context.Context, m *Mark) error {
	kept, err := c.firstKept(ctx, *m)
	if err != nil || kept <= firstJoined(m.Manifest) {
		return err
	}
	earliest, _, err := c.listPage(ctx, summariesFolder+"/", blob.FirstPageToken, 1)
	if err != nil {
		return err
	}
	left := int64(math.MaxInt64)
	for _, object := range earliest {
		var number int64
		if _, err := fmt.Sscanf(object.Key, summariesFolder+"/%d/", &number); err == nil {
			if left, err = c.firstWhole(ctx, m.Manifest, number*minute); err != nil {
				return err
			}
		}
	}
	m.Through = min(m.claimed, kept-1)
	m.Gaps = m.Gaps.With(seal.Stretch{From: firstJoined(m.Manifest) + 1, To: min(left-1, m.Through)})
	return nil
}

// firstWhole returns the instant from which every host's summaries are left, given the start of the oldest minute.
// A minute has many objects, and a rule that deletes by age may have taken only the first of them.
func (c *Copier) firstWhole(ctx context.Context, m seal.Manifest, start int64) (int64, error) {
	items, err := c.Summaries(ctx, start, start+minute-1)
	if Lacks(err) || err == nil && len(items) == 0 {
		return start + minute, nil
	}
	since := map[string]int64{}
	for _, it := range items {
		s, err := format.ParseSummary(it.Summary)
		if err != nil {
			return 0, err
		}
		if first, seen := since[s.Host]; !seen || s.Since < first {
			since[s.Host] = s.Since
		}
	}
	for _, member := range m.Roster.Members {
		if first := since[member.Host]; member.Since+1 < first && (member.Until == 0 || member.Until >= first) {
			start = max(start, first+1)
		}
	}
	return start, err
}
