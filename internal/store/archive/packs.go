package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// packSize is where a pack is ended. Up to parallel of them are in memory while they are uploaded.
	packSize = 8 << 20
	// maxKnown bounds the chunks whose locations are remembered. One that is forgotten is packed again if it is named again.
	maxKnown = 1 << 19
	// topicLocations is the topic of an index's items, each of which holds up to perItem locations.
	topicLocations = "locations"
	perItem        = 1 << 15
)

// A location says where a chunk is. An index holds these fields as they are, little-endian. A recorder signs the
// index, so Digest makes the chunk as trustworthy as one in an object that is signed itself.
type location struct {
	Chunk        client.ID
	Digest       format.Hash // of its label
	Pack         format.Hash
	Offset, Size int64 // of the encoded api.Item
}

func packKey(name format.Hash) string { return "packs/" + name.String() }
func chunkKey(id client.ID) string    { return fmt.Sprintf("chunks/%x", id) }
func repairKey(id client.ID) string   { return fmt.Sprintf("repairs/%x", id) }

func encodeIndex(index map[client.ID]location) (items []client.Item) {
	sorted := slices.SortedFunc(maps.Values(index), func(a, b location) int { return bytes.Compare(a.Chunk[:], b.Chunk[:]) })
	for some := range slices.Chunk(sorted, perItem) {
		text, _ := binary.Append(nil, binary.LittleEndian, some) // it fails only for a type of no fixed size
		items = append(items, client.Note(topicLocations, 0, text))
	}
	return items
}

// An openPack is a pack that has yet to be uploaded.
type openPack struct {
	bytes  []byte
	chunks []location
}

// pack copies the chunks that are not known from the recorders to the bucket. Afterwards all are
// known, but for those that no recorder has.
func (c *Copier) pack(ctx context.Context, ids []client.ID) error {
	if c.known == nil || len(c.known) > maxKnown {
		named := map[client.ID]location{} // the binaries and the bases that are in use stay known
		for _, id := range ids {
			if at, ok := c.known[id]; ok {
				named[id] = at
			}
		}
		c.known = named
	}
	wanted := map[client.ID]bool{}
	for _, id := range ids {
		if _, ok := c.known[id]; !ok {
			wanted[id] = true
		}
	}

	var mu sync.Mutex // guards open and c.known
	var open openPack
	add := func(stored *api.Item) (full openPack, err error) {
		mu.Lock()
		defer mu.Unlock()
		offset := len(open.bytes)
		if open.bytes, err = (proto.MarshalOptions{}).MarshalAppend(open.bytes, stored); err != nil {
			return openPack{}, err
		}
		open.chunks = append(open.chunks, location{Chunk: client.ID(stored.Label.Id), Digest: digest(stored.Label), Offset: int64(offset), Size: int64(len(open.bytes) - offset)})
		if len(open.bytes) >= packSize {
			full, open = open, openPack{}
		}
		return full, nil
	}
	upload := func(p openPack) error {
		if len(p.chunks) == 0 {
			return nil
		}
		name := format.Sum(p.bytes)
		if err := c.upload(ctx, packKey(name), p.bytes); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		c.noteUpload(packKey(name))
		for _, at := range p.chunks {
			at.Pack = name
			c.known[at.Chunk] = at
		}
		return nil
	}

	copying, fetching := errgroup.WithContext(ctx)
	copying.SetLimit(parallel)
	for id := range wanted {
		if fetching.Err() != nil {
			break
		}
		copying.Go(func() error {
			stored, err := c.cluster.Stored(fetching, id)
			if errors.Is(err, client.ErrAbsent) {
				return nil
			} else if err != nil {
				return err
			}
			full, err := add(stored)
			return cmp.Or(err, upload(full))
		})
	}
	if err := cmp.Or(copying.Wait(), ctx.Err()); err != nil {
		return err
	}
	return upload(open)
}

// readPacked reads some chunks of one pack with one request. It leaves nil those that are damaged or missing.
func (a *Archive) readPacked(ctx context.Context, places ...location) ([]*api.Item, error) {
	first, end := places[0].Offset, int64(0)
	for _, at := range places {
		first, end = min(first, at.Offset), max(end, at.Offset+at.Size)
	}
	items := make([]*api.Item, len(places))
	key := packKey(places[0].Pack)
	b, err := a.download(ctx, key, first, end-first)
	if err != nil {
		if !IsWithheld(err) && a.endsBefore(ctx, key, first) {
			return items, nil
		}
		return nil, err
	}
	if int64(len(b)) > end-first { // HTTP lets a server ignore the range, and send the whole object
		first = 0
	}
	for i, at := range places {
		it, from, to := new(api.Item), at.Offset-first, at.Offset+at.Size-first
		if to <= int64(len(b)) && proto.Unmarshal(b[from:to], it) == nil && a.cluster.Verify(it) == nil && digest(it.Label) == at.Digest {
			items[i] = it
		}
	}
	return items, nil
}

// endsBefore reports whether an object is missing, or was cut short of an offset. S3 refuses a range that begins there.
func (a *Archive) endsBefore(ctx context.Context, key string, offset int64) bool {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	attributes, err := a.bucket.Attributes(ctx, key)
	return Lacks(err) || err == nil && attributes.Size <= offset
}

// Chunks reads the chunks that the summaries of some time name. It is safe to use from many goroutines.
type Chunks struct {
	archive  *Archive
	from, to int64

	loading sync.Mutex
	index   map[client.ID][]location // nil until it has been read
	// withheld is the error of some of the index, which may list any chunk.
	withheld error
}

// Chunks returns a reader for the chunks of the summaries from one time through another. It reads their index when first used.
func (a *Archive) Chunks(from, to int64) *Chunks { return &Chunks{archive: a, from: from, to: to} }

func (c *Chunks) locations(ctx context.Context) (map[client.ID][]location, error) {
	c.loading.Lock()
	defer c.loading.Unlock()
	if c.index != nil {
		return c.index, nil
	}
	items, err := c.archive.readMinutes(ctx, indexFolder, topicLocations, c.from, c.to)
	if err != nil && !Lacks(err) { // what a damaged object listed is not found, unless it was repaired
		return nil, err
	}
	if errors.Is(err, errCold) {
		c.withheld = err
	}
	index := map[client.ID][]location{}
	for _, it := range items {
		some := make([]location, len(it.Summary)/binary.Size(location{}))
		if _, err := binary.Decode(it.Summary, binary.LittleEndian, some); err != nil {
			return nil, err
		}
		for _, at := range some {
			if !slices.Contains(index[at.Chunk], at) {
				index[at.Chunk] = append(index[at.Chunk], at)
			}
		}
	}
	c.index = index
	return index, nil
}

// Get returns a chunk, verified and decrypted.
func (c *Chunks) Get(ctx context.Context, id client.ID) ([]byte, error) {
	stored, err := c.stored(ctx, id)
	var it client.Item
	if err == nil {
		it, err = c.archive.cluster.Unwrap(id, stored)
	}
	if err != nil {
		return nil, fmt.Errorf("item %x in the archive of cluster %s: %w", id, c.archive.cluster.Name, err)
	}
	return it.Body, nil
}

// stored returns a sound copy of a chunk, still encrypted. If there is none, it says what is wrong with the first.
func (c *Chunks) stored(ctx context.Context, id client.ID) (_ *api.Item, first error) {
	index, err := c.locations(ctx)
	if err != nil {
		return nil, err
	}
	withheld := c.withheld // outranks the others, since the chunk may be there
	note := func(err error) {
		if first = cmp.Or(first, err, errDamaged); IsWithheld(err) {
			withheld = cmp.Or(withheld, err)
		}
	}
	for _, at := range index[id] {
		stored, err := c.archive.readPacked(ctx, at)
		if err != nil && !Lacks(err) {
			return nil, err
		}
		if err == nil && stored[0] != nil {
			return stored[0], nil
		}
		note(err)
	}
	for _, key := range []string{chunkKey(id), repairKey(id)} {
		stored, err := c.archive.read(ctx, key)
		if err == nil && len(stored) == 1 && client.ID(stored[0].Label.Id) == id {
			return stored[0], nil
		}
		if err != nil && !Lacks(err) {
			return nil, err
		}
		note(err)
	}
	return nil, cmp.Or(withheld, first)
}
