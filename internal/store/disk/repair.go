package disk

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

// vet judges the reading of a place. If the item there is damaged, it no longer counts as held,
// and is wanted. Its bytes stay where they are.
func (d *Disk) vet(id api.ID, place pack.Place, label *api.Label, err error) error {
	if err == nil && api.ID(label.Id) != id {
		err = fmt.Errorf("%w: another item is in its place", pack.ErrDamaged)
	}
	if !errors.Is(err, pack.ErrDamaged) {
		return err
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	if now, missing := locate(d.index, id); missing != nil || now != place {
		return err // it was noticed before
	}
	d.damaged.Add(1)
	d.packs.ForgetBases()
	d.log.Error("an item is damaged, and will be fetched from a peer", "item", fmt.Sprintf("%x", id), "error", err)
	b := d.index.NewBatch()
	defer b.Close()
	charges := change{}
	return errors.Join(err, d.check(errors.Join(
		charges.release(d.index, b, id), b.Delete(idKey(byID, id), nil), b.Set(idKey(wanted, id), nil, nil), d.commitCharged(b, charges))))
}

// Want notes that an item is missing, unless it has arrived meanwhile.
func (d *Disk) Want(id api.ID) error { return d.want(wanted, id) }

// WantChunk is Want for a chunk that a host says it has saved.
func (d *Disk) WantChunk(id api.ID) error { return d.want(reported, id) }

func (d *Disk) want(kind byte, id api.ID) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	if _, err := locate(d.index, id); !errors.Is(err, ErrNotFound) {
		return d.check(err)
	}
	return d.check(d.index.Set(idKey(kind, id), nil, pebble.NoSync))
}

// GiveUp notes that a wanted item is nowhere to be had.
func (d *Disk) GiveUp(id api.ID) error {
	if err := d.noteLost(id); err != nil {
		return d.check(err)
	}
	return d.check(errors.Join(d.index.Delete(idKey(wanted, id), pebble.NoSync), d.index.Delete(idKey(reported, id), pebble.NoSync)))
}

// Wanted lists up to limit of the items that this disk should hold, and does not. Those that it
// knows of only by a host's word come last.
func (d *Disk) Wanted(limit int) ([]api.ID, error) {
	ids, err := d.listWanted(wanted, limit)
	if err != nil {
		return nil, err
	}
	chunks, err := d.listWanted(reported, limit-len(ids))
	return append(ids, slices.DeleteFunc(chunks, func(id api.ID) bool { return slices.Contains(ids, id) })...), err
}

// HasLost reports whether the disk wants an item that it or a peer has held.
func (d *Disk) HasLost() (bool, error) {
	ids, err := d.listWanted(wanted, 1)
	return len(ids) > 0, err
}

func (d *Disk) listWanted(kind byte, limit int) ([]api.ID, error) {
	it, err := d.index.NewIter(all(kind))
	if err != nil {
		return nil, d.check(err)
	}
	var ids []api.ID
	for it.First(); it.Valid() && len(ids) < limit; it.Next() {
		ids = append(ids, api.ID(it.Key()[1:]))
	}
	return ids, d.check(it.Close())
}

// PeerCursor returns how far into a peer's feed this disk has caught up.
func (d *Disk) PeerCursor(name string) (*api.Cursor, error) {
	cursor := &api.Cursor{}
	value, err := get(d.index, append([]byte{peer}, name...))
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, d.check(err)
	}
	return cursor, proto.Unmarshal(value, cursor)
}

// SetPeerCursor notes that all up to a cursor is held or wanted. The note is in the index with
// the items, so a disk that is rolled back forgets both together.
func (d *Disk) SetPeerCursor(name string, cursor *api.Cursor) error {
	value, err := proto.Marshal(cursor)
	if err != nil {
		return err
	}
	return d.check(d.index.Set(append([]byte{peer}, name...), value, pebble.NoSync))
}
