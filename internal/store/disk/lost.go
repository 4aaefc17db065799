package disk

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"reprise.dev/reprise/internal/store/api"
)

// A LostChunk is one that a summary names, and of which no recorder has a copy.
type LostChunk struct {
	ID     api.ID
	Needed int64 // the latest time that needs it
}

func (d *Disk) noteLost(id api.ID) error {
	if at, err := d.needed(id); err != nil || at == 0 {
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
