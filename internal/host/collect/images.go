package collect

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
)

// imageTimeout is how long a flush waits for images. Small ones then go in the summary that has their
// Checkpoint, and a large one does not hold up the promise.
const imageTimeout = 200 * time.Millisecond

// A job is a checkpoint whose fate is to be found out.
type job struct {
	hostdir.Checkpoint
	binary string
}

// jobs lists the pending checkpoints, each process's in order.
func jobs(marks map[format.ProcessID]mark) []job {
	var all []job
	for _, id := range slices.Sorted(maps.Keys(marks)) {
		for _, seq := range marks[id].Pending {
			all = append(all, job{Checkpoint: hostdir.Checkpoint{Process: id, Seq: seq}, binary: marks[id].Process.Binary})
		}
	}
	return all
}

// An imager stores images and binaries in the background, one piece in memory at a time.
type imager struct {
	sink   Sink
	retain func([]format.Hash) // as in a Config
	ctx    context.Context     // outlasts any one flush, as its work may
	stop   context.CancelFunc

	rounds     sync.WaitGroup
	running    chan error  // not nil until the last round of work has been heard from
	imageStore *imageStore // only a round touches this

	mu    sync.Mutex
	fates map[hostdir.Checkpoint]format.Image
}

func newImager(dir *hostdir.Dir, sink Sink, retain func([]format.Hash)) *imager {
	i := &imager{sink: sink, retain: retain, fates: map[hostdir.Checkpoint]format.Image{}}
	i.imageStore = newImageStore(dir, i.put)
	i.ctx, i.stop = context.WithCancel(context.Background())
	return i
}

// work starts a round on the pending jobs, unless the last is still going, and waits a little.
func (i *imager) work(ctx context.Context, marks map[format.ProcessID]mark) error {
	if i.running != nil {
		select {
		case err := <-i.running:
			if i.running = nil; err != nil {
				return err
			}
		default:
			return nil
		}
	}
	running := make(chan error, 1)
	i.running = running
	pending, processes := jobs(marks), map[format.ProcessID]string{}
	for id, m := range marks {
		processes[id] = m.Process.Binary
	}
	i.rounds.Go(func() {
		i.imageStore.keepOnly(processes)
		running <- i.round(pending)
	})
	select {
	case err := <-running:
		i.running = nil
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(imageTimeout):
		return nil
	}
}

func (i *imager) round(pending []job) error {
	// A fate is remembered until it is committed, which is when its job stops coming.
	i.mu.Lock()
	maps.DeleteFunc(i.fates, func(c hostdir.Checkpoint, _ format.Image) bool {
		return !slices.ContainsFunc(pending, func(j job) bool { return j.Checkpoint == c })
	})
	nameable := i.imageStore.names()
	for _, image := range i.fates {
		nameable = append(append(nameable, image.Pieces...), image.Binary...)
	}
	i.mu.Unlock()
	if i.retain != nil {
		i.retain(nameable)
	}
	for _, j := range pending {
		if _, known := i.fate(j.Checkpoint); known {
			continue
		}
		image, err := i.imageStore.store(j)
		switch {
		case errors.Is(err, hostdir.ErrImagePending):
			continue
		case isOurs(err):
			return err
		case err != nil:
			image = format.Image{Seq: j.Seq, Lost: err.Error()}
		}
		i.mu.Lock()
		i.fates[j.Checkpoint] = image
		i.mu.Unlock()
	}
	return nil
}

// A sinkError is a failure of the sink, which says nothing about the image.
type sinkError struct{ error }

func (e sinkError) Unwrap() error { return e.error }

// isOurs reports whether err is the agent's own trouble, so that the image should be tried again.
func isOurs(err error) bool {
	_, fromSink := errors.AsType[sinkError](err)
	return fromSink || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func (i *imager) put(chunk []byte) (format.Hash, error) {
	name, err := i.sink.Put(i.ctx, chunk)
	if err := cmp.Or(err, i.ctx.Err()); err != nil {
		return name, sinkError{err}
	}
	return name, nil
}

// fate returns what became of a checkpoint, if that is known.
func (i *imager) fate(c hostdir.Checkpoint) (format.Image, bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	image, known := i.fates[c]
	return image, known
}

// close stops the round that is going. The next collector does its work again.
func (i *imager) close() {
	i.stop()
	i.rounds.Wait()
}
