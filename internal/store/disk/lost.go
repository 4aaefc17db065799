package disk

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"reprise.dev/reprise/internal/store/api"
)

// A LostChunk is one that a summary names, and of which no recorder has a copy.
type LostChunk struct {
	ID     api.ID
	Needed int64 // the latest time that needs it
	// Sought, if its last is not 0, is the first and last time under which it was sought in the archive in vain.
	Sought [2]int64
}

// NoteLost lists a chunk as lost, and no longer wants it.
func (d *Disk) NoteLost(chunk LostChunk) error {
	if err := d.SetDate(chunk.ID, chunk.Needed); err != nil {
		return err
	}
	sought, _ := binary.Append(nil, binary.BigEndian, chunk.Sought) // it fails only for a type of no fixed size
	if err := d.index.Set(idKey(lost, chunk.ID), sought, pebble.NoSync); err != nil {
		return d.check(err)
	}
	return d.GiveUp(chunk.ID)
}

func (d *Disk) noteLost(id api.ID) error {
	if at, err := d.needed(id); err != nil || at == 0 {
		return err
	}
	if _, err := get(d.index, idKey(lost, id)); !errors.Is(err, ErrNotFound) {
		return err
	}
	return d.index.Set(idKey(lost, id), nil, pebble.NoSync)
}

// Lost lists, in order of id, up to limit of the chunks after one that were given up and have not been stored again.
func (d *Disk) Lost(after []byte, limit int) (chunks []LostChunk, err error) {
	it, err := d.index.NewIter(all(lost))
	if err != nil {
		return nil, d.check(err)
	}
	for it.SeekGE(append([]byte{lost}, after...)); it.Valid() && len(chunks) < limit && err == nil; it.Next() {
		chunk := LostChunk{ID: api.ID(it.Key()[1:])}
		if bytes.Equal(chunk.ID[:], after) {
			continue
		}
		if _, err = locate(d.index, chunk.ID); errors.Is(err, ErrNotFound) {
			_, _ = binary.Decode(it.Value(), binary.BigEndian, &chunk.Sought) // it is empty if the archive was not asked
			chunk.Needed, err = d.needed(chunk.ID)
			chunks = append(chunks, chunk)
		}
	}
	return chunks, d.check(errors.Join(err, it.Close()))
}

// ForgetLost takes a chunk off that list, once nothing that is kept needs it.
func (d *Disk) ForgetLost(id api.ID) error {
	return d.check(d.index.Delete(idKey(lost, id), pebble.NoSync))
}
