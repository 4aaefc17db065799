package disk

import (
	"encoding/binary"
	"errors"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"reprise.dev/reprise/internal/store/api"
)

// An item can be charged to the host that sent it, until it is deleted. Charges are only in the index, so
// the items that are entered again from the packs, after a crash or damage, are charged to nobody.

// A change is what one batch adds to each host's total, in bytes.
type change map[string]int64

// PutFrom is Put, and charges to a host those of the items that are new.
func (d *Disk) PutFrom(host string, items ...*api.Item) error {
	if err := d.Writable(); err != nil {
		return err
	}
	return d.put(&put{items: items, host: host})
}

// PutCopy is PutVital for an item from a peer, which had charged it to a host, or to "" for none.
func (d *Disk) PutCopy(host string, it *api.Item) error {
	if err := d.hasRoom(reserve / 2); err != nil {
		return err
	}
	return d.put(&put{items: []*api.Item{it}, host: host})
}

// Charged returns the size of the items that are charged to a host.
func (d *Disk) Charged(host string) int64 {
	d.charging.Lock()
	defer d.charging.Unlock()
	return d.charges[host]
}

// Holdings returns Charged for every host that has anything.
func (d *Disk) Holdings() map[string]int64 {
	d.charging.Lock()
	defer d.charging.Unlock()
	return maps.Clone(d.charges)
}

// ChargedTo returns the host that an item is charged to, or "".
func (d *Disk) ChargedTo(id api.ID) (string, error) {
	value, err := get(d.index, idKey(charged, id))
	if errors.Is(err, ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", d.check(err)
	}
	host, _ := decodeCharge(value)
	return host, nil
}

func decodeCharge(value []byte) (host string, size int64) {
	return string(value[8:]), int64(binary.BigEndian.Uint64(value))
}

// charge must be called only for an item that was not held.
func (c change) charge(b *pebble.Batch, id api.ID, host string, size int64) error {
	if host == "" {
		return nil
	}
	c[host] += size
	return b.Set(idKey(charged, id), append(binary.BigEndian.AppendUint64(nil, uint64(size)), host...), nil)
}

// release ends the charge of an item that the batch deletes, if it has one.
func (c change) release(index pebble.Reader, b *pebble.Batch, id api.ID) error {
	value, err := get(index, idKey(charged, id))
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	host, size := decodeCharge(value)
	c[host] -= size
	return b.Delete(idKey(charged, id), nil)
}

// commitCharged commits a batch, and then updates the totals.
func (d *Disk) commitCharged(b *pebble.Batch, c change) error {
	if err := b.Commit(pebble.NoSync); err != nil {
		return err
	}
	d.charging.Lock()
	defer d.charging.Unlock()
	for host, size := range c {
		if d.charges[host] += size; d.charges[host] == 0 {
			delete(d.charges, host)
		}
	}
	return nil
}

// sumCharges computes the totals as the index is opened.
func (d *Disk) sumCharges() error {
	it, err := d.index.NewIter(all(charged))
	if err != nil {
		return err
	}
	d.charges = map[string]int64{}
	for it.First(); it.Valid(); it.Next() {
		// A release that knows no charges may have deleted the item.
		if _, err := locate(d.index, api.ID(it.Key()[1:])); errors.Is(err, ErrNotFound) {
			if err := d.index.Delete(it.Key(), pebble.NoSync); err != nil {
				return errors.Join(err, it.Close())
			}
			continue
		} else if err != nil {
			return errors.Join(err, it.Close())
		}
		host, size := decodeCharge(it.Value())
		d.charges[host] += size
	}
	return it.Close()
}
