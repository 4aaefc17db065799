package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"gocloud.dev/blob"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

const (
	// racing is how many of the latest marks are read together, since writers may not know of each other's.
	racing = 3
	// latestListed is how many marks are listed at once, so that the listing shows the latest one's predecessor.
	latestListed = 4 * racing
	// maxForeign is how many whole marks that this fleet did not sign are passed over in search of one that it did.
	maxForeign = 30
)

// A Mark says how much of a cluster is in the archive.
type Mark struct {
	Turn int64  `json:"turn"` // 0 if nothing has been copied
	By   string `json:"by"`   // the recorder that made it
	// Manifest is the cluster's, cut back to the summaries that were copied.
	Manifest seal.Manifest `json:"manifest"`
	// Sure is how far each seal.Stream was copied when the recorders last knew that they had lost nothing.
	Sure map[string]int64 `json:"sure"`
	// Through is the time up to which all is surely copied, but for Gaps and what a fenced host has yet to ship.
	Through int64 `json:"through"`
	// Gaps is the time of which the recorders had deleted or lost something before it was copied.
	Gaps seal.Stretches `json:"gaps,omitempty"`
	// Skipped is the time that some machine's promises pass over, since every recorder had lost them before they were copied.
	Skipped seal.Stretches `json:"skipped,omitempty"`
	// Lacking is Skipped for a group other than the main one. Up to 0.8 those put every host's time in other groups there.
	Lacking seal.Stretches `json:"lacking,omitempty"`
	// Unsettled has, by machine, the time that its promises here pass over, and that another group may yet prove to have.
	Unsettled map[string]seal.Stretches `json:"unsettled,omitempty"`
	// Promised has the last promise of each machine that Sure vouches for, by its roster.Key.
	Promised map[string]int64 `json:"promised,omitempty"`
	// Origin is when this series of marks began. It is 0 in the marks of releases up to 0.6.
	Origin int64 `json:"origin,omitempty"`

	withdrawn bool  // the bucket has lost objects since the series began
	claimed   int64 // Through, before that was found
}

func marksOf(turn int64) string { return fmt.Sprintf("marks/%016x/", math.MaxInt64-turn) }

// Mark returns how much has been copied. Damaged marks are passed over, however many there are, so
// what only they vouched for is copied again.
func (a *Archive) Mark(ctx context.Context) (Mark, error) {
	var witnesses []*blob.ListObject
	var listing errgroup.Group
	listWitnesses := func() (err error) {
		witnesses, err = a.listAll(ctx, "witness/")
		return err
	}
	listing.Go(listWitnesses)
	mark, marks, err := a.latestMark(ctx)
	if err := cmp.Or(err, listing.Wait()); err != nil {
		return Mark{}, err
	}
	if mark.isIntact(witnesses, marks) {
		return mark, nil
	}
	if err := listWitnesses(); err != nil { // the series may have begun between the two listings
		return Mark{}, err
	}
	if !mark.isIntact(witnesses, marks) {
		mark.withdraw()
	}
	return mark, nil
}

// latestMark returns all that the latest sound marks say, and the page of the listing that has them.
func (a *Archive) latestMark(ctx context.Context) (Mark, []*blob.ListObject, error) {
	all, foreign := a.emptyMark(), 0
	for token := blob.FirstPageToken; len(token) > 0 && foreign < maxForeign; {
		page, next, err := a.listPage(ctx, "marks/", token, latestListed)
		if err != nil {
			return Mark{}, nil, err
		}
		token = next
		for objects := range slices.Chunk(page, racing) {
			if all, err = a.readMarks(ctx, objects); err != nil || all.Turn > 0 {
				return all, page, err
			}
			for _, object := range objects {
				if whole, err := a.isWholeMark(ctx, object.Key); err != nil {
					return Mark{}, nil, err
				} else if whole {
					foreign++
				}
			}
		}
	}
	if foreign > 0 {
		return Mark{}, nil, errors.New("its marks are another fleet's, or ca.crt lacks the authority of their signer; give each fleet a prefix of its own, and keep every earlier authority in ca.crt")
	}
	return all, nil, nil
}

func (a *Archive) emptyMark() Mark {
	return Mark{Manifest: seal.Manifest{Cluster: a.cluster.Main().Name}.Merge(seal.Manifest{}), Sure: map[string]int64{}, Promised: map[string]int64{}}
}

// readMarks returns all that the sound marks among some objects say.
func (a *Archive) readMarks(ctx context.Context, objects []*blob.ListObject) (Mark, error) {
	all := a.emptyMark()
	items, err := a.readAll(ctx, objects, client.TopicMarks)
	if err != nil && !Lacks(err) {
		return Mark{}, err
	}
	for _, it := range items {
		var m Mark
		if err := json.Unmarshal(it.Summary, &m); err != nil {
			return Mark{}, fmt.Errorf("mark %x: %w", it.ID, err)
		}
		inPlace := slices.ContainsFunc(objects, func(o *blob.ListObject) bool { return strings.HasPrefix(o.Key, marksOf(m.Turn)) })
		if m.Manifest.Cluster == a.cluster.Main().Name && inPlace {
			m.addMachines()
			all.merge(m)
		}
	}
	return all, nil
}

// addMachines gives a mark of 0.6 or earlier, which has a position only for each host, one for each machine.
func (m *Mark) addMachines() {
	if m.Origin != 0 {
		return
	}
	m.Promised = map[string]int64{}
	for _, in := range m.Manifest.Roster.Incarnations {
		key := roster.Key(in.Host, in.ID)
		published, listed := m.Manifest.Chains[key]
		if listed {
			m.Manifest.Chains[key] = min(published, m.Manifest.Stored[in.Host])
		} else if len(m.Manifest.Roster.IncarnationsOf(in.Host)) == 1 {
			published = m.Sure[in.Host]
		}
		if sure := min(published, m.Sure[in.Host]); sure > in.Since {
			m.Sure[key], m.Promised[key] = sure, sure
		}
	}
}

// dropForgotten deletes the positions of the machines that the roster has forgotten.
func (m *Mark) dropForgotten() {
	for key := range m.Promised {
		if _, known := m.Manifest.Chains[key]; !known {
			delete(m.Promised, key)
			delete(m.Sure, key)
		}
	}
}

// isWholeMark reports whether an object holds a mark that is not damaged, whoever signed it.
func (a *Archive) isWholeMark(ctx context.Context, key string) (bool, error) {
	items, _, err := a.load(ctx, key)
	return len(items) > 0 && items[0].Check() == nil && format.Sum(items[0].Label.Summary) == format.Hash(items[0].Label.Id), err
}

func (m *Mark) merge(other Mark) {
	if other.Turn > m.Turn {
		m.Turn, m.By = other.Turn, other.By
	}
	m.Manifest, m.Gaps, m.Skipped = m.Manifest.Merge(other.Manifest), m.Gaps.With(other.Gaps...), m.Skipped.With(other.Skipped...)
	m.Lacking = m.Lacking.With(other.Lacking...)
	for key, skipped := range other.Unsettled {
		m.Unsettled = withSkips(m.Unsettled, key, skipped)
	}
	if other.Origin > m.Origin { // only the latest series says how far the copy has come
		m.Origin, m.Through = other.Origin, 0
		clear(m.Sure)
		clear(m.Promised)
	}
	if other.Origin < m.Origin {
		return
	}
	m.Through = max(m.Through, other.Through)
	for key, sure := range other.Sure {
		m.Sure[key] = max(m.Sure[key], sure)
	}
	for key, promised := range other.Promised {
		m.Promised[key] = max(m.Promised[key], promised)
	}
}

// expiredUncopied returns the time that the recorders have given up, and that no mark vouches for. Recorders wait
// for the marks, so there is some only if the archive is new in their config, or if an earlier release deleted it.
func (c *Copier) expiredUncopied(ctx context.Context, live seal.Manifest, last Mark) (seal.Stretches, error) {
	expired, err := c.Expired(ctx, c.cluster)
	after := func(m Mark) seal.Stretches {
		return expired.Without(seal.Stretches{{From: 0, To: max(m.Through, firstJoined(live))}}).Without(m.Gaps)
	}
	if err != nil || len(after(last)) == 0 {
		return nil, err
	}
	last, err = c.Mark(ctx) // another recorder may have made the mark that let that time expire
	return after(last), err
}

// firstJoined returns the time after which a cluster first had a host.
func firstJoined(m seal.Manifest) int64 {
	first := int64(math.MaxInt64 - 1)
	for _, member := range m.Roster.Members {
		first = min(first, member.Since)
	}
	return first
}

// Began returns the first instant of which the archive knows a host.
func (m Mark) Began() int64 { return firstJoined(m.Manifest) + 1 }

// Unpromised returns the time in which some host or machine was enrolled, after the last of its promises that is copied.
// Through does not wait for those that are fenced or forgotten. Known has all that the fleet remembers of the cluster.
func (m Mark) Unpromised(known seal.Manifest) seal.Stretches {
	var times seal.Stretches
	for _, member := range known.Roster.Members {
		enrolment := known.Enrolment(roster.Incarnation{Host: member.Host, Since: member.Since})
		times = append(times, enrolment.Within(m.Sure[member.Host]+1, math.MaxInt64)...)
	}
	for _, in := range m.Manifest.Roster.Incarnations {
		times = append(times, known.Enrolment(in).Within(m.Promised[roster.Key(in.Host, in.ID)]+1, math.MaxInt64)...)
	}
	return times.With()
}
