package collect

import (
	"errors"
	"io"
	"maps"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
)

// An imageStore stores checkpoint images, each as a delta against earlier ones. Its state is only in
// memory, so after a restart of the collector no delta refers to an image from before it.
type imageStore struct {
	dir      *hostdir.Dir
	put      format.Put
	programs map[programKey]*program
	lineages map[format.ProcessID]*format.Lineage
}

// A programKey names a binary. Another tenant's file of that name could be anything.
type programKey struct {
	tenant hostdir.Tenant
	binary string
}

// A program is what is stored once for all the processes of one binary.
type program struct {
	binary []format.Hash
	root   format.Base
	user   uint32    // whose copy was stored; another user's could be anything
	seen   time.Time // when a process last ran it
}

// programTTL is how long a binary that nothing runs is remembered, in case it is started again.
// Recorders delete what no summary has named for long enough, so it must not be for ever.
const programTTL = time.Minute

func newImageStore(dir *hostdir.Dir, put format.Put) *imageStore {
	return &imageStore{dir: dir, put: put, programs: map[programKey]*program{}, lineages: map[format.ProcessID]*format.Lineage{}}
}

func (k *imageStore) store(j job) (format.Image, error) {
	openImage := func() (io.ReadCloser, error) { return k.dir.OpenImage(j.Checkpoint) }
	user, _, err := k.dir.Users(j.Process)
	if err != nil {
		return format.Image{}, err
	}
	key := programKey{k.dir.TenantOf(j.Process), j.binary}
	p := k.programs[key]
	if p == nil || p.user != user {
		// An image is whole only once its binary has been copied, so it is opened first.
		root, err := cut(openImage, format.CutRoot, k.put)
		if err != nil {
			return format.Image{}, err
		}
		binary, err := cut(func() (io.ReadCloser, error) { return k.dir.OpenBinary(j.Process, j.binary) }, format.CutBinary, k.put)
		if err != nil {
			return format.Image{}, err
		}
		if len(binary) == 0 {
			return format.Image{}, errors.New("its binary is empty")
		}
		p = &program{binary: binary, root: root, user: user, seen: time.Now()}
		k.programs[key] = p
	}
	if k.lineages[j.Process] == nil {
		k.lineages[j.Process] = &format.Lineage{Root: p.root}
	}
	pieces, err := cut(openImage, k.lineages[j.Process].Cut, k.put)
	return format.Image{Seq: j.Seq, Pieces: pieces, Binary: p.binary}, err
}

// cut splits a file into chunks, and stores them.
func cut[T any](open func() (io.ReadCloser, error), cutter func(io.Reader, format.Put) (T, error), put format.Put) (stored T, err error) {
	f, err := open()
	if err != nil {
		return stored, err
	}
	defer f.Close()
	return cutter(f, put)
}

// keepOnly forgets all but some processes, which are given with their binaries.
func (k *imageStore) keepOnly(processes map[format.ProcessID]string) {
	maps.DeleteFunc(k.lineages, func(id format.ProcessID, _ *format.Lineage) bool {
		_, kept := processes[id]
		return !kept
	})
	now := time.Now()
	for id, binary := range processes {
		if p := k.programs[programKey{k.dir.TenantOf(id), binary}]; p != nil {
			p.seen = now
		}
	}
	maps.DeleteFunc(k.programs, func(_ programKey, p *program) bool { return now.Sub(p.seen) > programTTL })
}

// names returns the stored chunks that later images may name.
func (k *imageStore) names() (names []format.Hash) {
	for _, p := range k.programs {
		names = append(append(names, p.binary...), p.root.Names()...)
	}
	for _, l := range k.lineages {
		names = append(names, l.Names()...)
	}
	return names
}
