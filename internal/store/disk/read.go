package disk

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

// pageLabels bounds the labels that one List or Feed looks at.
const pageLabels = 10_000

// Has reports whether an item is held, as far as is known without reading it. If it is, it stays
// for a while even if it has expired.
func (d *Disk) Has(id api.ID) (bool, error) {
	d.reading.RLock()
	defer d.reading.RUnlock()
	_, err := locate(d.index, id)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	d.touch(id)
	return err == nil, d.check(err)
}

// Holds is Has for a caller that will not rely on the item's staying, so it does not delay its deletion.
func (d *Disk) Holds(id api.ID) (bool, error) {
	_, err := locate(d.index, id)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, d.check(err)
}

// Get returns a sound item, or ErrNotFound, or pack.ErrDamaged. A damaged one becomes wanted.
func (d *Disk) Get(id api.ID) (*api.Item, error) {
	d.reading.RLock()
	defer d.reading.RUnlock()
	place, err := locate(d.index, id)
	if err != nil {
		return nil, d.check(err)
	}
	it, err := d.packs.Read(place)
	return it, d.vet(id, place, it.GetLabel(), err)
}

// List answers a request but for the fields that say whose answer it is.
func (d *Disk) List(r *api.ListRequest) (*api.ListResponse, error) {
	d.reading.RLock()
	defer d.reading.RUnlock()
	head, err := d.head() // first, so that what arrives during the listing comes after it
	if err != nil {
		return nil, err
	}
	answer := &api.ListResponse{Head: head}
	if r.From > r.To {
		return answer, nil
	}
	key, name := timeKey, r.Topic
	if r.Host != "" {
		key, name = hostKey, r.Host
	}
	bounds := &pebble.IterOptions{
		LowerBound: key(name, r.From, nil),
		UpperBound: key(name, r.To, bytes.Repeat([]byte{0xff}, len(api.ID{})+1)),
	}
	if len(r.After) == len(api.ID{}) {
		bounds.LowerBound = append(key(name, r.From, r.After), 0)
	}
	it, err := d.index.NewIter(bounds)
	if err != nil {
		return nil, d.check(err)
	}
	start, step := it.First, it.Next
	if r.Last > 0 {
		start, step = it.Last, it.Prev
	}
	packs := d.packs.Reader()
	defer packs.Close()
	size, wanted := 0, int(r.Last)
	if r.First {
		wanted = 1
	}
	for start(); it.Valid() && (wanted <= 0 || len(answer.Labels) < wanted); step() {
		if answer.More = r.Last <= 0 && (size >= api.BatchBytes || len(answer.Labels) >= pageLabels); answer.More {
			break
		}
		time, id := parseTimeKey(it.Key())
		if r.Brief {
			answer.Labels = append(answer.Labels, &api.Label{Id: id[:], Time: time})
			continue
		}
		label, err := d.label(packs, id)
		if err != nil {
			return nil, errors.Join(err, it.Close())
		} else if label != nil {
			answer.Labels, size = append(answer.Labels, label), size+len(label.Summary)
		}
	}
	if r.Last > 0 {
		slices.Reverse(answer.Labels)
	}
	return answer, d.check(it.Close())
}

// Feed answers a request at once, but for the field that says whose answer it is.
func (d *Disk) Feed(r *api.FeedRequest) (*api.FeedResponse, error) {
	d.reading.RLock()
	defer d.reading.RUnlock()
	it, err := d.index.NewIter(all(byArrival))
	if err != nil {
		return nil, d.check(err)
	}
	if len(r.After.GetId()) == 0 {
		it.First()
	} else if key := arrivalKey(r.After.Pack, r.After.Offset); it.SeekGE(key) && bytes.Equal(it.Key(), key) && bytes.HasPrefix(it.Value(), r.After.Id) {
		it.Next()
	} else {
		return &api.FeedResponse{Lost: true}, d.check(it.Close())
	}

	answer := &api.FeedResponse{Next: &api.Cursor{Pack: r.After.GetPack(), Offset: r.After.GetOffset(), Id: r.After.GetId()}}
	packs := d.packs.Reader()
	defer packs.Close()
	for seen, size := 0, 0; it.Valid(); it.Next() {
		if answer.More = size >= api.BatchBytes || seen >= pageLabels; answer.More {
			break
		}
		seen++
		answer.Next = cursorAt(it)
		switch topic := it.Value()[len(api.ID{}):]; r.Topic {
		case "":
			answer.Labels = append(answer.Labels, &api.Label{Id: answer.Next.Id})
		case string(topic):
			label, err := d.label(packs, api.ID(answer.Next.Id))
			if err != nil {
				return nil, errors.Join(err, it.Close())
			} else if label != nil {
				answer.Labels, size = append(answer.Labels, label), size+len(label.Summary)
			}
		}
	}
	return answer, d.check(it.Close())
}

// head returns the cursor of the latest arrival.
func (d *Disk) head() (*api.Cursor, error) {
	it, err := d.index.NewIter(all(byArrival))
	if err != nil {
		return nil, d.check(err)
	}
	cursor := &api.Cursor{}
	if it.Last() {
		cursor = cursorAt(it)
	}
	return cursor, d.check(it.Close())
}

func cursorAt(arrival *pebble.Iterator) *api.Cursor {
	place := decodePlace(arrival.Key()[1:])
	return &api.Cursor{Pack: place.Pack, Offset: place.Offset, Id: bytes.Clone(arrival.Value()[:len(api.ID{})])}
}

// label reads an item's label. It is nil if the item is damaged, or was found to be.
func (d *Disk) label(packs *pack.Reader, id api.ID) (*api.Label, error) {
	place, err := locate(d.index, id)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, d.check(err)
	}
	label, err := packs.Label(place)
	if err = d.vet(id, place, label, err); errors.Is(err, pack.ErrDamaged) {
		return nil, nil
	}
	return label, err
}
