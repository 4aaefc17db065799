package cache

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"net"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// readersAtOnce bounds the tunnels that are served through each recorder.
	readersAtOnce = 8
	// readerTimeout is how long a reader may keep the host waiting.
	readerTimeout = time.Minute
)

// Serve answers readers through each of the cluster's recorders, until ctx ends.
func (c *Cache) Serve(ctx context.Context) {
	const retryAfter = time.Second
	var serving sync.WaitGroup
	defer serving.Wait()
	for _, r := range c.Cluster.Recorders {
		serving.Go(func() {
			places := make(chan struct{}, readersAtOnce)
			for ctx.Err() == nil {
				conn, err := c.Cluster.AwaitReader(ctx, r)
				if err != nil { // the agent reports a recorder that is down by its other calls
					client.Sleep(ctx, retryAfter)
					continue
				}
				places <- struct{}{}
				serving.Go(func() {
					c.answer(ctx, conn)
					<-places
				})
			}
		})
	}
}

// A reader is the other end of a tunnel.
type reader struct {
	conn net.Conn
	in   *gob.Decoder
	out  *gob.Encoder
}

func (r *reader) receive(message any) error {
	return errors.Join(r.conn.SetReadDeadline(time.Now().Add(readerTimeout)), r.in.Decode(message))
}

func (r *reader) send(reply *caches.Reply) error {
	return errors.Join(r.conn.SetWriteDeadline(time.Now().Add(readerTimeout)), r.out.Encode(reply))
}

func (c *Cache) answer(ctx context.Context, conn *tls.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	r := &reader{conn, gob.NewDecoder(conn), gob.NewEncoder(conn)}
	var request caches.Request
	if r.receive(&request) != nil {
		return
	}
	_ = c.write() // Run reports a failing disk, and earlier frames may be there
	var err error
	switch role := config.CallerOf(new(conn.ConnectionState())).Role; {
	case role == config.RoleRecorder && request.Uploads != nil:
		_ = r.send(&caches.Reply{Done: true}) // the summaries will show what came of it
		c.upload(ctx, request.Uploads)
		return
	case role != config.RoleClient || request.Uploads != nil:
		err = errors.New("only a client may read a payload cache, and only a recorder may ask for uploads")
	case request.Text != "":
		err = c.search(ctx, r, &request)
	default:
		err = c.frames(request.Process, request.Frames, func(body []byte) error { return r.send(&caches.Reply{Frame: body}) })
	}
	last := caches.Reply{Done: true}
	if err != nil {
		last.Error = err.Error()
	}
	_ = r.send(&last) // the reader may have given up
}

// upload hands on those of some frames that are here, until one is refused. The index says what each is a frame of.
func (c *Cache) upload(ctx context.Context, uploads []format.Upload) {
	wanted, processes := map[format.Hash]bool{}, map[format.ProcessID]uint64{} // with the first event that is wanted
	for _, u := range uploads {
		wanted[u.Frame] = true
		processes[u.Process] = min(u.First, cmp.Or(processes[u.Process], u.First))
	}
	hasAny := func(p *pair) bool {
		for id, first := range processes {
			if p.events[id].Last >= first {
				return true
			}
		}
		return false
	}
	for _, e := range c.files.find(hasAny, func(e *entry) bool { return wanted[e.Name] && !e.Name.IsZero() }) {
		body := c.read(&e)
		if body != nil && !c.Upload(ctx, format.Upload{Process: e.Process, First: e.First, Last: e.Last, Frame: e.Name}, body) {
			return
		}
	}
}

// frames passes on some frames of a process in order, as they are stored. One that is not there is nil.
func (c *Cache) frames(id format.ProcessID, wanted []caches.Wanted, each func(body []byte) error) error {
	events := caches.Range{First: ^uint64(0)}
	for _, w := range wanted {
		events = caches.Range{First: min(events.First, w.First), Last: max(events.Last, w.First)}
	}
	overlaps := func(first, last uint64) bool { return first <= events.Last && last >= events.First }
	byName := map[format.Hash]*located{}
	for _, e := range c.files.find(
		func(p *pair) bool { return overlaps(p.events[id].First, p.events[id].Last) },
		func(e *entry) bool { return e.Process == id && overlaps(e.First, e.Last) },
	) {
		byName[e.Name] = &e
	}
	for _, w := range wanted {
		var body []byte
		if e := byName[w.Name]; e != nil && !w.Name.IsZero() {
			body = c.read(e)
		}
		if err := each(body); err != nil {
			return err
		}
	}
	return nil
}
