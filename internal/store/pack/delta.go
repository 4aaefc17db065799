package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/store/api"
)

// Each cut repeats the whole roster, so that any one copy is enough. A pack stores such a label as a delta: a frame of
// version 2, which has in its label's place
//
//	| distance:64 | the label, compressed with that of the frame so far before it as the dictionary |
//
// Invariant: that frame, the base, is of version 1 and in the same pack. So a pack needs no other, and one can be dropped
// or recovered by itself. A base is stored again once its deltas add up to its own size, so the bytes of a label
// are at most twice those of its delta for as long as the pack lasts, however large it is. See journal/sharding.md.

const (
	deltaMagic = "rpk\x02"
	// LeastDelta is the size of the least summary that is stored as a delta, in bytes. That of a roster of some 30 hosts is.
	LeastDelta   = 8 << 10
	distanceSize = 8
	// deltaFormat is in the file laterFormat of a folder that has had deltas.
	deltaFormat = "2\n"
)

// A base is the last whole label of a topic in the pack that is being written.
type base struct {
	offset  int64
	size    int
	deltas  int // the size of those that have been stored against it
	encoder *zstd.Encoder
}

// AppendDelta is Append for an item whose label is much like the last of its topic.
func (f *Folder) AppendDelta(it *api.Item) (Place, error) {
	if len(it.Label.Summary) < LeastDelta {
		return f.Append(it)
	}
	label, err := proto.Marshal(it.Label)
	if err != nil {
		return Place{}, err
	}
	b := f.bases[it.Label.Topic]
	if b == nil || b.deltas >= b.size {
		return f.appendBase(it, label)
	}
	delta := b.encoder.EncodeAll(label, binary.LittleEndian.AppendUint64(nil, uint64(f.size-b.offset)))
	b.deltas, f.expanded = b.deltas+len(delta), f.expanded+int64(len(label))
	return f.write(headOf(deltaMagic, delta, it.Body), it.Body)
}

func (f *Folder) appendBase(it *api.Item, label []byte) (Place, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(0, label), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	if err != nil {
		return Place{}, err
	}
	if err := f.markDeltas(); err != nil {
		return Place{}, err
	}
	place, err := f.Append(it)
	if err == nil {
		f.bases[it.Label.Topic] = &base{offset: place.Offset, size: len(label), encoder: encoder}
	}
	return place, err
}

// Expanded is the size of the labels that the pack which is being written has as deltas. A scan of it decodes them all.
func (f *Folder) Expanded() int64 { return f.expanded }

// ForgetBases has the next labels stored whole. It must be called once any damage is found, as Append is.
func (f *Folder) ForgetBases() { clear(f.bases) }

// markDeltas makes earlier releases refuse the folder.
func (f *Folder) markDeltas() error {
	if f.marked {
		return nil
	}
	path := f.fs.PathJoin(f.path, laterFormat)
	file, err := f.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(deltaFormat))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	err = errors.Join(f.fs.Rename(path+".new", path), SyncFolder(f.fs, f.path))
	f.marked = err == nil
	return err
}

// readFormat returns the text of a folder's file laterFormat, if it has one.
func readFormat(fsys vfs.FS, folder string) (text string, exists bool) {
	file, err := fsys.Open(fsys.PathJoin(folder, laterFormat))
	if err != nil {
		_, err = fsys.Stat(fsys.PathJoin(folder, laterFormat))
		return "", err == nil
	}
	defer file.Close()
	b, _ := io.ReadAll(file) // one that cannot be read is of no known format
	return string(b), true
}

// expand returns the label of which the frame at an offset has the delta.
func expand(r io.ReaderAt, offset int64, delta []byte) ([]byte, error) {
	if len(delta) < distanceSize || binary.LittleEndian.Uint64(delta) > uint64(offset) {
		return nil, fmt.Errorf("%w: a delta names no base", ErrDamaged)
	}
	header, dictionary, err := readHead(r, offset-int64(binary.LittleEndian.Uint64(delta)))
	if err != nil || string(header[:len(magic)]) != magic {
		return nil, errors.Join(fmt.Errorf("%w: a delta has lost its base", ErrDamaged), err)
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, dictionary), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*maxLabel))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	label, err := decoder.DecodeAll(delta[distanceSize:], nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return label, nil
}
