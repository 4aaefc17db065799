package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// Each note of seals repeats the last, so that a reader needs only the latest. Once there are too many stretches for
// that, the oldest move to pages. A page is a note that is written once, and is dated by its last instant so that it
// expires with its time. Later notes give only its date.

const (
	maxSeals     = 1024 // the stretches that one note lists
	sealsPerPage = maxSeals / 2
	racingNotes  = 8 // recorders that store at once do not know of each other's finds
)

// A storedSeal is sealed time, as one cluster stores it.
type storedSeal struct {
	seal.Stretch
	// Held says that the seal rests on this cluster's disks. Any other was relayed from another cluster or the archive,
	// or stored by a release up to 0.6, which did not say.
	Held bool `json:"held,omitempty"`
	// Page, if not 0, is the date of a page. The stretch is then empty.
	Page int64 `json:"page,omitempty"`
}

// sealPages are one cluster's pages.
type sealPages struct {
	dates  []int64
	sealed seal.Stretches
}

// putSealsIn stores a view's seals in one of its groups.
func (v *view) putSealsIn(ctx context.Context, i int, cluster *client.Cluster, turn int64) error {
	pages, sealed, held := &v.pages[i], v.sealed, v.held[i]
	if time.Since(v.taken) > slack { // more than racingNotes recorders may have stored theirs since
		if stored, storedHeld, storedPages, err := readSeals(ctx, cluster); err == nil {
			for _, m := range v.manifests {
				stored = stored.Without(m.Disproved())
			}
			*pages, sealed, held = storedPages, sealed.With(stored...), held.With(storedHeld...)
		}
	}
	hasExpired := func(date int64) bool { return len(v.deleted.Within(date, date)) > 0 }
	latest := sealed.Without(pages.sealed)
	for ; len(latest) > maxSeals; latest = latest[sealsPerPage:] {
		oldest, date := latest[:sealsPerPage], latest[sealsPerPage-1].To
		if err := cluster.Put(ctx, client.Note(client.TopicSealed, date, encodeSeals(oldest, held, nil))); err != nil {
			return err
		}
		pages.dates, pages.sealed = append(pages.dates, date), pages.sealed.With(oldest...)
	}
	pages.dates = slices.DeleteFunc(pages.dates, hasExpired)
	return cluster.Put(ctx, client.Note(client.TopicSealed, turn, encodeSeals(latest, held, pages.dates)))
}

// encodeSeals returns the stored form of some sealed time, for a cluster whose disks are known to hold part of it.
func encodeSeals(sealed, held seal.Stretches, pages []int64) []byte {
	var all []storedSeal
	for _, date := range pages {
		all = append(all, storedSeal{Stretch: seal.Stretch{From: 1}, Page: date})
	}
	relayed := sealed.Without(held)
	for _, s := range sealed.Without(relayed) {
		all = append(all, storedSeal{Stretch: s, Held: true})
	}
	for _, s := range relayed {
		all = append(all, storedSeal{Stretch: s})
	}
	slices.SortStableFunc(all, func(a, b storedSeal) int { return cmp.Compare(a.From, b.From) })
	text, _ := json.Marshal(all) // integers always encode
	return text
}

// decodeSeals returns the sealed time in some notes, the part whose seals were not relayed, and their pages' dates.
func decodeSeals(notes []client.Entry) (sealed, held seal.Stretches, pages []int64) {
	for _, e := range notes {
		var all []storedSeal
		if json.Unmarshal(e.Summary, &all) != nil {
			continue
		}
		for _, s := range all {
			sealed = append(sealed, s.Stretch)
			if s.Held {
				held = append(held, s.Stretch)
			}
			if s.Page != 0 {
				pages = append(pages, s.Page)
			}
		}
	}
	slices.Sort(pages)
	return sealed.With(), held.With(), slices.Compact(pages)
}

// storedSeals returns the time that a cluster has seals of.
func storedSeals(ctx context.Context, cluster *client.Cluster) (seal.Stretches, error) {
	sealed, _, _, err := readSeals(ctx, cluster)
	return sealed, err
}

// readSeals is storedSeals, and also returns the part whose seals were not relayed, and the pages.
func readSeals(ctx context.Context, cluster *client.Cluster) (sealed, held seal.Stretches, pages sealPages, _ error) {
	latest, err := cluster.Last(ctx, client.TopicSealed, math.MaxInt64, racingNotes)
	sealed, held, pages.dates = decodeSeals(latest.Entries)
	notes, failures := make([][]client.Entry, len(pages.dates)), make([]error, len(pages.dates))
	var reading sync.WaitGroup
	for i, date := range pages.dates {
		reading.Go(func() {
			listing, err := cluster.List(ctx, client.TopicSealed, date, date)
			notes[i], failures[i] = listing.Entries, err
		})
	}
	reading.Wait()
	paged, pagedHeld, _ := decodeSeals(slices.Concat(notes...))
	pages.sealed = paged
	return sealed.With(paged...), held.With(pagedHeld...), pages, cmp.Or(err, errors.Join(failures...))
}
