package hostdir_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

// throughMirror writes the first bytes of some pages to a mirror, and reads back those of its image.
func throughMirror(t *testing.T, extents abi.Memory, pages map[int64]byte) (map[uint64]byte, error) {
	d, c := open(t, t.TempDir()), hostdir.Checkpoint{Process: 1, Seq: 2}
	f, err := os.Create(filepath.Join(d.Path(), "processes", fmt.Sprintf("%v.%d.image", c.Process, c.Seq)))
	ok(t, err)
	ok(t, binary.Write(f, binary.LittleEndian, abi.Image{Magic: abi.MirrorMagic, Extents: extents}))
	for place, b := range pages {
		_, err := f.WriteAt(bytes.Repeat([]byte{b}, abi.PageSize), place)
		ok(t, err)
	}
	ok(t, f.Close())

	stream, err := d.OpenImage(c)
	ok(t, err)
	defer stream.Close()
	image, err := format.NewImageReader(stream)
	found := map[uint64]byte{}
	for err == nil {
		var address uint64
		var page []byte
		if address, page, err = image.Next(); err == nil && page[0] != 0 {
			found[address] = page[0]
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return found, err
}

const page = abi.PageSize

var mirrored = map[int64]byte{
	1 * abi.MirrorStride: 1, 1*abi.MirrorStride + page: 2, 1*abi.MirrorStride + 2*page: 3,
	2*abi.MirrorStride + 1<<29: 4, 5*abi.MirrorStride + page: 5,
}

func TestAMirrorReadsAsAnImage(t *testing.T) {
	got, err := throughMirror(t, abi.Memory{
		abi.Data: {Start: 8 * page, End: 10 * page}, abi.Heap: {Start: 1 << 30, End: 2 << 30},
		abi.OffHeap: {Start: 3 << 30, End: 4 << 30}, abi.Stack: {Start: 5 << 30, End: 5<<30 + 2*page},
	}, mirrored)
	if want := (map[uint64]byte{8 * page: 1, 9 * page: 2, 1<<30 + 1<<29: 4, 5<<30 + page: 5}); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

// A service is not trusted, so no extents may crash the agent or keep it reading.
func FuzzMirror(f *testing.F) {
	f.Add(uint64(0), uint64(1<<64-1), uint64(0), uint64(0))
	f.Add(uint64(1), uint64(page), uint64(1<<64-page), uint64(page))
	f.Add(uint64(1<<64-1), uint64(1<<64-1), uint64(0), uint64(1<<30))
	f.Fuzz(func(t *testing.T, a, b, c, d uint64) {
		_, _ = throughMirror(t, abi.Memory{{Start: a, End: b}, {Start: c, End: d}}, mirrored)
	})
}

func TestAnImageIsPendingWhileADraftIsLocked(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "a")
	draft, err := os.Create(filepath.Join(d.Path(), "processes", fmt.Sprintf("%v.%d.part", p.ID, uint64(abi.Draft))))
	ok(t, err)
	ok(t, syscall.Flock(int(draft.Fd()), syscall.LOCK_EX))
	whole, err := d.OpenImage(hostdir.Checkpoint{Process: p.ID, Seq: p.Checkpoint().Seq})
	ok(t, err)
	ok(t, whole.Close())
	for _, want := range []error{hostdir.ErrImagePending, hostdir.ErrImageLost} {
		if _, err := d.OpenImage(hostdir.Checkpoint{Process: p.ID, Seq: 99}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		_ = draft.Close() // the second time, it is closed already
	}
}
