package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

// overflowSize is room for about 4,000 audit entries.
const overflowSize = 4 << 20

// An overflow is a file whose blocks are allocated in advance, so that it can be written when another
// program has taken all of the disk. It holds labels, each after its length and its CRC-32 as
// big-endian 32-bit numbers. They move to the packs when there is room.
type overflow struct {
	mu     sync.Mutex
	file   vfs.File
	size   int64
	labels []*api.Label
}

func (d *Disk) overflowPath() string { return d.fs.PathJoin(d.path, "overflow") }

// openOverflow reads the file up to its first torn entry, and reserves the rest.
func (d *Disk) openOverflow() (err error) {
	o := &d.overflow
	_, missing := d.fs.Stat(d.overflowPath())
	if o.file, err = d.fs.OpenReadWrite(d.overflowPath(), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	_ = syscall.Fchmod(int(o.file.Fd()), 0o600) // a simulated file has no descriptor
	rest, err := io.ReadAll(io.NewSectionReader(o.file, 0, overflowSize))
	if err != nil {
		return err
	}
	for o.size, o.labels = 0, nil; len(rest) > 8; {
		end, label := 8+int64(binary.BigEndian.Uint32(rest)), new(api.Label)
		if end > int64(len(rest)) || crc32.ChecksumIEEE(rest[8:end]) != binary.BigEndian.Uint32(rest[4:]) ||
			proto.Unmarshal(rest[8:end], label) != nil || len(label.Id) != len(api.ID{}) {
			break
		}
		o.size, o.labels, rest = o.size+end, append(o.labels, label), rest[end:]
	}
	_ = o.file.Preallocate(0, overflowSize) // where that cannot be done, it is an ordinary file
	if errors.Is(missing, fs.ErrNotExist) {
		return pack.SyncFolder(d.fs, d.path)
	}
	return nil
}

func (o *overflow) close() error {
	if o.file == nil {
		return nil
	}
	file := o.file
	o.file = nil
	return file.Close()
}

// PutOrOverflow is PutUrgent for an item with no body, which is stored even if the disk has no room left.
func (d *Disk) PutOrOverflow(it *api.Item) error {
	refusal := d.PutUrgent(it)
	if refusal == nil || d.Err() != nil {
		return refusal
	}
	text, err := proto.Marshal(it.Label)
	if err != nil {
		return err
	}
	entry := binary.BigEndian.AppendUint32(nil, uint32(len(text)))
	entry = append(binary.BigEndian.AppendUint32(entry, crc32.ChecksumIEEE(text)), text...)

	o := &d.overflow
	o.mu.Lock()
	defer o.mu.Unlock()
	if slices.ContainsFunc(o.labels, func(l *api.Label) bool { return bytes.Equal(l.Id, it.Label.Id) }) {
		return nil
	}
	if o.file == nil || o.size+int64(len(entry)) > overflowSize {
		return refusal
	}
	if _, err := o.file.WriteAt(entry, o.size); err != nil {
		return errors.Join(refusal, err)
	}
	if err := o.file.SyncData(); err != nil {
		return d.check(fmt.Errorf("%w in %s: %w", pack.ErrSync, d.overflowPath(), err))
	}
	o.size, o.labels = o.size+int64(len(entry)), append(o.labels, it.Label)
	return nil
}

// OverflowIsLow reports whether the disk is full, and over half of the overflow is used.
func (d *Disk) OverflowIsLow() bool {
	d.overflow.mu.Lock()
	defer d.overflow.mu.Unlock()
	return d.overflow.size > overflowSize/2 && d.Writable() != nil
}

// ListOverflow adds what is in the overflow to the last page of a listing by time.
func (d *Disk) ListOverflow(r *api.ListRequest, answer *api.ListResponse) {
	if answer.More || r.Last > 0 {
		return
	}
	d.overflow.mu.Lock()
	defer d.overflow.mu.Unlock()
	for _, l := range d.overflow.labels {
		if l.Topic == r.Topic && l.Time >= r.From && l.Time <= r.To {
			answer.Labels = append(answer.Labels, l)
		}
	}
	slices.SortFunc(answer.Labels, func(a, b *api.Label) int { return cmp.Or(cmp.Compare(a.Time, b.Time), bytes.Compare(a.Id, b.Id)) })
}

// DrainOverflow moves what is in the overflow to the packs, if there is room.
func (d *Disk) DrainOverflow() error {
	o := &d.overflow
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.labels) == 0 && o.file != nil || d.Writable() != nil {
		return nil
	}
	var items []*api.Item
	for _, l := range o.labels {
		items = append(items, &api.Item{Label: l})
	}
	if err := d.Put(items...); err != nil {
		return err
	}
	if err := errors.Join(o.close(), d.fs.RemoveAll(d.overflowPath())); err != nil {
		return err
	}
	return d.openOverflow()
}
