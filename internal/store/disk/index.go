package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

// The index's keys begin with one of these. Numbers are big-endian, so that keys sort by them.
const (
	byID      = 'i' // id: place
	byTime    = 't' // topic, 0, time, id: nothing
	byHost    = 'h' // host, 0, time, id: nothing; only summaries have these
	byArrival = 'a' // place: id, topic
	extent    = 'e' // pack: how much of it has been entered
	wanted    = 'w' // id: nothing; an item that this disk should hold, and does not
	reported  = 'r' // id: nothing; the same, for a chunk that is known to exist only by a host's word
	lost      = 'l' // id: nothing; a chunk that a summary names, and that no recorder had when it was given up
	needed    = 'n' // id: the latest time of anything that needs it
	charged   = 'c' // id: its size, and the host whose quota it counts against
	peer      = 'p' // name: the cursor in that peer's feed up to which all is held or wanted
)

func idKey(kind byte, id api.ID) []byte { return append([]byte{kind}, id[:]...) }

func timeKey(topic string, time int64, id []byte) []byte {
	key := append(append([]byte{byTime}, topic...), 0)
	return append(binary.BigEndian.AppendUint64(key, uint64(time)^1<<63), id...)
}

func hostKey(host string, time int64, id []byte) []byte {
	key := timeKey(host, time, id)
	key[0] = byHost
	return key
}

// listingKeys returns the keys under which an item is listed.
func listingKeys(l *api.Label) (keys [][]byte) {
	if l.Topic != "" {
		keys = append(keys, timeKey(l.Topic, l.Time, l.Id))
	}
	if host := format.HostOfSummary(l.Summary); host != "" {
		keys = append(keys, hostKey(host, l.Time, l.Id))
	}
	return keys
}

func parseTimeKey(key []byte) (int64, api.ID) {
	id := len(key) - len(api.ID{})
	return int64(binary.BigEndian.Uint64(key[id-8:]) ^ 1<<63), api.ID(key[id:])
}

func arrivalKey(number uint64, offset int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byArrival}, number), uint64(offset))
}

func extentKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte{extent}, number) }

// A place is written as it is in an arrival's key, without the first byte.
func encodePlace(p pack.Place) []byte { return arrivalKey(p.Pack, p.Offset)[1:] }

func decodePlace(b []byte) pack.Place {
	return pack.Place{Pack: binary.BigEndian.Uint64(b), Offset: int64(binary.BigEndian.Uint64(b[8:]))}
}

// all bounds an iterator to the keys of one kind.
func all(kind byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{kind}, UpperBound: []byte{kind + 1}}
}

// get returns a copy of a key's value, or ErrNotFound.
func get(r pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func locate(r pebble.Reader, id api.ID) (pack.Place, error) {
	value, err := get(r, idKey(byID, id))
	if err != nil {
		return pack.Place{}, err
	}
	return decodePlace(value), nil
}

// enter indexes an item. The batch must be one that can be read.
func enter(b *pebble.Batch, l *api.Label, p pack.Place) error {
	id := api.ID(l.Id)
	err := errors.Join(
		b.Set(idKey(byID, id), encodePlace(p), nil),
		b.Set(arrivalKey(p.Pack, p.Offset), append(id[:], l.Topic...), nil),
		b.Set(extentKey(p.Pack), binary.BigEndian.AppendUint64(nil, uint64(p.End())), nil),
	)
	for _, kind := range [...]byte{wanted, reported} {
		if _, missing := get(b, idKey(kind, id)); missing == nil {
			err = errors.Join(err, b.Delete(idKey(kind, id), nil))
		}
	}
	for _, key := range listingKeys(l) {
		err = errors.Join(err, b.Set(key, nil, nil))
	}
	return err
}

func (d *Disk) indexPath() string { return d.fs.PathJoin(d.path, "index") }

// openIndex brings the index up to date with the packs, from nothing if it must. The cursors go
// with an index that is thrown away, so the peers' feeds are then checked from their beginning.
func (d *Disk) openIndex() error {
	err := d.tryIndex()
	if err == nil || errors.Is(err, pack.ErrSync) || d.Err() != nil {
		return errors.Join(err, d.discardUntrustedIndex())
	}
	d.log.Warn("building the index again", "reason", err.Error()) // a Pebble error itself prints a stack
	if err := d.fs.RemoveAll(d.indexPath()); err != nil {
		return err
	}
	return errors.Join(d.tryIndex(), d.discardUntrustedIndex())
}

func (d *Disk) tryIndex() (err error) {
	if err := d.checkManifest(); err != nil {
		return err
	}
	fsys := d.fs
	if d.readOnly {
		if fsys, err = newOverlay(d.fs, d.indexPath()); err != nil {
			return err
		}
	}
	var opened atomic.Bool
	options := &pebble.Options{
		FS: indexFS{vfs.OnDiskFull(fsys, d.awaitRoom), d}, DisableWAL: true, Logger: pebbleLog{d}, CacheSize: 16 << 20,
		FormatMajorVersion: pebble.FormatNewest,
		EventListener: &pebble.EventListener{
			BackgroundError: d.backgroundError,
			// Readers are told of damage by their errors. This is for what compactions find.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if opened.Load() {
					_ = d.check(info.Details)
				}
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // most lookups are for items that are new
	if d.index, err = pebble.Open(d.indexPath(), options); err != nil {
		return err
	}
	if err := d.catchUpIndex(); err != nil {
		return errors.Join(err, d.index.Close())
	}
	opened.Store(true)
	return nil
}

// checkManifest fails unless Pebble's list of its files can be read to the end. Pebble takes damage
// there for a torn write, and goes on from what came before. That may leave it with old files and
// no memory of their sequence numbers, so that old values win over new, or compaction panics.
func (d *Disk) checkManifest() error {
	index, err := pebble.Peek(d.indexPath(), d.fs)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !index.Exists {
		return nil
	} else if err != nil {
		return err
	}
	f, err := d.fs.Open(index.ManifestFilename)
	if err != nil {
		return err
	}
	defer f.Close()
	for edits := record.NewReader(f, 0); ; {
		edit, err := edits.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
		if err != nil {
			return fmt.Errorf("its manifest is damaged: %w", err)
		}
	}
}

func (d *Disk) catchUpIndex() error {
	extents := map[uint64]int64{}
	it, err := d.index.NewIter(all(extent))
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		extents[binary.BigEndian.Uint64(it.Key()[1:])] = int64(binary.BigEndian.Uint64(it.Value()))
	}
	if err := it.Close(); err != nil {
		return err
	}
	for number, entered := range extents {
		if size, err := d.packs.Size(number); err != nil || size < entered {
			return fmt.Errorf("pack %016x is missing, or shorter than it was", number)
		}
	}

	numbers, err := d.packs.Packs()
	if err != nil {
		return err
	}
	d.bytes.Store(0)
	for _, number := range numbers {
		if err := d.enterPack(number, extents[number]); err != nil {
			return err
		}
	}
	if err := d.sumCharges(); err != nil {
		return err
	}
	return d.flushIndex()
}

func (d *Disk) enterPack(number uint64, offset int64) error {
	b := d.index.NewIndexedBatch()
	defer b.Close()
	end := offset
	size, skipped, err := d.packs.Recover(number, offset, func(it *api.Item, p pack.Place) error {
		if p.Offset > end { // a writer that is killed tears only the end of its pack
			d.damaged.Add(1)
		}
		end = p.End()
		return enter(b, it.Label, p)
	})
	if err != nil {
		return err
	}
	if skipped > 0 {
		d.log.Warn("stepped over bytes that are torn or damaged", "pack", fmt.Sprintf("%016x", number), "bytes", skipped)
	}
	d.bytes.Add(size)
	if size == offset {
		return nil
	}
	return errors.Join(b.Set(extentKey(number), binary.BigEndian.AppendUint64(nil, uint64(size)), nil), b.Commit(pebble.NoSync))
}
