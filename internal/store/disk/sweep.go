package disk

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

// ErrInUse says that a pack was not dropped, because something in it was asked after lately.
var ErrInUse = errors.New("the pack holds an item that is in use")

// A Resident is an item in a pack.
type Resident struct {
	Label  *api.Label // that of a large roster or manifest has no Summary, since those may add up to far more than the pack
	Needed int64      // the latest time given to Need, or 0
	Asked  bool       // a writer has lately been told that it is here, and may be about to rely on that
}

// Need notes that some items are needed by what happened at a time. Those that are not here
// become wanted.
func (d *Disk) Need(ids []api.ID, at int64) error { return d.need(ids, at, true) }

// Needed is Need for a time that has expired: what is held gets its date, and nothing is fetched.
func (d *Disk) Needed(ids []api.ID, at int64) error { return d.need(ids, at, false) }

func (d *Disk) need(ids []api.ID, at int64, fetch bool) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	b := d.index.NewBatch()
	defer b.Close()
	for _, id := range ids {
		_, err := locate(d.index, id)
		if errors.Is(err, ErrNotFound) {
			if !fetch {
				continue
			}
			err = b.Set(idKey(reported, id), nil, nil)
		}
		var before int64
		if err == nil {
			before, err = d.needed(id)
		}
		if err == nil && before < at {
			err = b.Set(idKey(needed, id), binary.BigEndian.AppendUint64(nil, uint64(at)), nil)
		}
		if err != nil {
			return d.check(err)
		}
	}
	return d.check(b.Commit(pebble.NoSync))
}

// Date returns the latest time that is known to need an item, or 0.
func (d *Disk) Date(id api.ID) (int64, error) { return d.needed(id) }

// SetDate raises the date of an item that is about to be stored.
func (d *Disk) SetDate(id api.ID, at int64) error {
	if at == 0 {
		return nil
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	before, err := d.needed(id)
	if err == nil && before < at {
		err = d.index.Set(idKey(needed, id), binary.BigEndian.AppendUint64(nil, uint64(at)), pebble.NoSync)
	}
	return d.check(err)
}

func (d *Disk) needed(id api.ID) (int64, error) {
	value, err := get(d.index, idKey(needed, id))
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}

// touch notes that an item was asked after.
func (d *Disk) touch(id api.ID) {
	d.asking.Lock()
	defer d.asking.Unlock()
	d.asked[0][id] = true
}

func (d *Disk) touched(id api.ID) bool {
	d.asking.Lock()
	defer d.asking.Unlock()
	return d.asked[0][id] || d.asked[1][id]
}

// Age forgets the items that have not been asked after since the call before the last.
func (d *Disk) Age() {
	d.asking.Lock()
	defer d.asking.Unlock()
	d.asked = [2]map[api.ID]bool{{}, d.asked[0]}
}

// Packs returns the sizes of the packs, by their numbers, and which of them is being written, or 0.
func (d *Disk) Packs() (sizes map[uint64]int64, open uint64, err error) {
	d.writing.Lock()
	numbers, err := d.packs.Packs()
	open, _ = d.packs.Writing()
	d.writing.Unlock()
	sizes = map[uint64]int64{}
	for _, number := range numbers {
		if err == nil {
			sizes[number], err = d.packs.Size(number)
		}
	}
	return sizes, open, err
}

// Idle says how long ago a pack was last written.
func (d *Disk) Idle(number uint64) (time.Duration, error) { return d.packs.Idle(number) }

// arrivals visits what was entered from one pack, and says whether it is still held there.
func (d *Disk) arrivals(number uint64, visit func(id api.ID, place pack.Place, held bool) error) error {
	it, err := d.index.NewIter(&pebble.IterOptions{LowerBound: arrivalKey(number, 0), UpperBound: arrivalKey(number+1, 0)})
	if err != nil {
		return d.check(err)
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		id, place := api.ID(it.Value()), decodePlace(it.Key()[1:])
		var now pack.Place
		if now, err = locate(d.index, id); err == nil || errors.Is(err, ErrNotFound) {
			err = visit(id, place, now == place)
		}
	}
	return d.check(errors.Join(err, it.Close()))
}

// Residents lists the items that are held in a pack.
func (d *Disk) Residents(number uint64) (residents []Resident, err error) {
	packs := d.packs.Reader()
	defer packs.Close()
	err = d.arrivals(number, func(id api.ID, _ pack.Place, held bool) (err error) {
		if !held {
			return nil
		}
		r := Resident{Asked: d.touched(id)}
		if r.Label, err = d.label(packs, id); r.Label != nil {
			if isRepetitive(r.Label.Topic) && len(r.Label.Summary) >= pack.LeastDelta {
				r.Label.Summary = nil
			}
			r.Needed, err = d.needed(id)
			residents = append(residents, r)
		}
		return err
	})
	return residents, err
}

// Drop deletes a pack, with the given items, once it has copied the others to a new one. A crash
// at any point leaves every item that was to be kept.
func (d *Disk) Drop(number uint64, doomed []*api.Label) error {
	if d.readOnly {
		return ErrFull
	}
	// The pack that is being written may be this one. If not, it holds new items, which would be
	// copied in their turn when the survivors expired.
	d.writing.Lock()
	err := d.check(d.packs.Finish())
	d.writing.Unlock()
	if err != nil {
		return err
	}
	labels := map[api.ID]*api.Label{}
	for _, l := range doomed {
		labels[api.ID(l.Id)] = l
	}
	var survivors []api.ID
	if err := d.arrivals(number, func(id api.ID, _ pack.Place, held bool) error {
		if held && labels[id] == nil {
			survivors = append(survivors, id)
		}
		return nil
	}); err != nil {
		return err
	}
	for ids := range slices.Chunk(survivors, 64) {
		move := &put{move: true}
		for _, id := range ids {
			if it, err := d.Get(id); err == nil {
				move.items = append(move.items, it)
			} else if !errors.Is(err, pack.ErrDamaged) && !errors.Is(err, ErrNotFound) { // those are wanted now
				return err
			}
		}
		if err := d.put(move); err != nil {
			return err
		}
	}
	size, err := d.packs.Size(number)
	if err != nil {
		return err
	}
	if err := d.unindex(number, labels); err != nil {
		return err
	}
	if err := d.check(d.flushIndex()); err != nil { // or a restart would find the pack missing, and rebuild
		return err
	}
	d.bytes.Add(-size)
	return d.packs.Remove(number)
}

// unindex takes a pack out of the index, at a moment when nobody is reading or asking.
func (d *Disk) unindex(number uint64, doomed map[api.ID]*api.Label) error {
	d.reading.Lock()
	defer d.reading.Unlock()
	d.writing.Lock()
	defer d.writing.Unlock()
	if err := d.packs.Finish(); err != nil { // so that the survivors have their pack to themselves
		return d.check(err)
	}
	b := d.index.NewBatch()
	defer b.Close()
	charges := change{}
	if err := d.arrivals(number, func(id api.ID, place pack.Place, held bool) error {
		err := b.Delete(arrivalKey(number, place.Offset), nil)
		if !held {
			return err
		}
		l := doomed[id]
		if l == nil || d.touched(id) {
			return ErrInUse
		}
		for _, key := range listingKeys(l) {
			err = errors.Join(err, b.Delete(key, nil))
		}
		return errors.Join(err, charges.release(d.index, b, id), b.Delete(idKey(byID, id), nil), b.Delete(idKey(needed, id), nil))
	}); err != nil {
		return err
	}
	return d.check(errors.Join(b.Delete(extentKey(number), nil), d.commitCharged(b, charges)))
}
