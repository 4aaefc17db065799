package archive

import (
	"context"

	"gocloud.dev/blob"

	"reprise.dev/reprise/internal/seal"
)

// ManifestKnowing returns the manifest of the last mark, up to a turn, whose roster has forgotten nothing of an instant.
// A roster forgets only what an earlier mark holds, and does so for good, so the marks are searched by halves.
func (a *Archive) ManifestKnowing(ctx context.Context, t, lastTurn int64) (seal.Manifest, error) {
	var found seal.Manifest
	for low, high := int64(1), lastTurn; low <= high; {
		middle := (low + high) / 2
		mark, err := a.markAtOrBefore(ctx, middle, low)
		switch {
		case err != nil:
			return seal.Manifest{}, err
		case mark.Turn == 0:
			low = middle + 1
		case !mark.Manifest.Roster.HasForgotten(t):
			found, low = mark.Manifest, middle+1
		default:
			high = mark.Turn - 1
		}
	}
	return found, nil
}

// markAtOrBefore returns the last sound mark from a first turn through another, or the zero value.
func (a *Archive) markAtOrBefore(ctx context.Context, turn, first int64) (all Mark, _ error) {
	for ; turn >= first && all.Turn == 0; turn-- {
		objects, _, err := a.listPage(ctx, marksOf(turn), blob.FirstPageToken, racing)
		if err != nil {
			return Mark{}, err
		}
		if all, err = a.readMarks(ctx, objects); err != nil {
			return Mark{}, err
		}
	}
	return all, nil
}
