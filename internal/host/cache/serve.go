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
	readersAtOnce = 16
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
					c.answer(ctx, conn, func() bool { return len(places) > readersAtOnce/2 })
					<-places
				})
			}
		})
	}
}

// A reader is the other end of a tunnel.
type reader struct {
	conn     net.Conn
	out      *gob.Encoder
	requests chan *caches.Request
	keys     map[string][]byte // those that it has sent, by header
}

// receive passes on what the reader sends, until it hangs up.
func (r *reader) receive(ctx context.Context) {
	for in := gob.NewDecoder(r.conn); ; {
		request := new(caches.Request)
		if in.Decode(request) != nil {
			return
		}
		select {
		case r.requests <- request:
		case <-ctx.Done():
			return
		}
	}
}

func (r *reader) next(ctx context.Context, timeout time.Duration) (*caches.Request, error) {
	select {
	case request := <-r.requests:
		return request, nil
	case <-time.After(timeout):
		return nil, errors.New("the reader fell silent")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// key asks the reader for the key of some frames, once. It is nil if the reader refuses.
func (r *reader) key(ctx context.Context, header []byte) ([]byte, error) {
	if key, asked := r.keys[string(header)]; asked {
		return key, nil
	}
	if err := r.send(&caches.Reply{Header: header}); err != nil {
		return nil, err
	}
	answer, err := r.next(ctx, readerTimeout)
	if err != nil {
		return nil, err
	}
	r.keys[string(header)] = answer.Bytes
	return answer.Bytes, nil
}

func (r *reader) send(reply *caches.Reply) error {
	return errors.Join(r.conn.SetWriteDeadline(time.Now().Add(readerTimeout)), r.out.Encode(reply))
}

// answer serves the requests that come through one tunnel. It does not wait for another while other readers may need its place.
func (c *Cache) answer(ctx context.Context, conn *tls.Conn, crowded func() bool) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	connected, hangUp := context.WithCancel(ctx)
	defer hangUp()
	r := &reader{conn, gob.NewEncoder(conn), make(chan *caches.Request), map[string][]byte{}}
	go func() {
		r.receive(connected)
		hangUp()
	}()
	for timeout := readerTimeout; ; timeout = 2 * caches.KeepIdle {
		request, err := r.next(connected, timeout)
		if err != nil {
			return
		}
		_ = c.write() // Run reports a failing disk, and earlier frames may be there
		switch role := config.CallerOf(new(conn.ConnectionState())).Role; {
		case role == config.RoleRecorder && request.Uploads != nil:
			_ = r.send(&caches.Reply{Done: true}) // the summaries will show what came of it
			c.Frames(request.Uploads, func(u format.Upload, body []byte) bool { return c.Upload(ctx, u, body) })
			return
		case role == config.RoleRecorder || request.Uploads != nil:
			err = errors.New("only a client or its worker may read a payload cache, and only a recorder may ask for uploads")
		case request.Text != "":
			err = c.search(connected, r, request)
		default:
			err = c.frames(request.Process, request.Frames, func(body []byte) error { return r.send(&caches.Reply{Frame: body}) })
		}
		last := caches.Reply{Done: true, StaysOpen: err == nil && !crowded()}
		if err != nil {
			last.Error = err.Error()
		}
		if r.send(&last) != nil || !last.StaysOpen {
			return
		}
	}
}

// Frames hands on those of some frames that are here, until one is refused. The index says what each is a frame of.
func (c *Cache) Frames(uploads []format.Upload, take func(u format.Upload, body []byte) bool) {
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
		if body != nil && !take(format.Upload{Process: e.Process, First: e.First, Last: e.Last, Frame: e.Name}, body) {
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
