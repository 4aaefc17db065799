// Package cachescan is the child process in which an agent searches its payload cache.
package cachescan

import (
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/threads"
)

const (
	// maxWorkers bounds the frames that are in plain at once, and so the scan's memory.
	maxWorkers = 4
	// maxHits bounds those that are reported of one run. One is enough to have its segment replayed.
	maxHits = 64
	// longHit is the time, in µs, from which a hit is reported even so: it may name segments that no other does.
	longHit = 250_000
	// replyEvery spares a reader of a thousand hosts a packet for each frame.
	replyEvery = 100 * time.Millisecond
)

// Yield has the kernel run this process only on cores that are otherwise idle, and kill it first if memory runs out.
func Yield() error {
	if err := os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0); err != nil {
		return err
	}
	return threads.Each(func(id int) error {
		return unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0)
	})
}

// Serve reads a caches.Request and then Pieces, and writes Replies until it has scanned them all.
func Serve(from io.Reader, to io.Writer) error {
	debug.SetGCPercent(300) // the heap is a few frames, and would otherwise be collected for every few more
	in, out := gob.NewDecoder(from), gob.NewEncoder(to)
	var request caches.Request
	if err := in.Decode(&request); err != nil {
		return err
	}
	var working sync.WaitGroup
	defer working.Wait()
	queues := make([]chan *caches.Piece, min(maxWorkers, runtime.GOMAXPROCS(0)))
	for i := range queues {
		queues[i] = make(chan *caches.Piece, 4)
		defer close(queues[i])
		working.Go(func() { work(&request, queues[i], out) })
	}
	assigned := map[format.ProcessID]chan *caches.Piece{}
	for {
		piece := new(caches.Piece)
		if err := in.Decode(piece); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if assigned[piece.Process] == nil {
			assigned[piece.Process] = queues[len(assigned)%len(queues)]
		}
		assigned[piece.Process] <- piece
	}
}

// work scans all the frames of some processes. If a reply cannot be written the agent has gone, and the pieces end too.
func work(request *caches.Request, pieces <-chan *caches.Piece, out *gob.Encoder) {
	scans := map[format.ProcessID]*scan{}
	var frames frameReader
	defer frames.close()
	var reply caches.Reply
	var replied time.Time
	for piece := range pieces {
		if scans[piece.Process] == nil {
			scans[piece.Process] = &scan{request: request, process: piece.Process, peers: map[format.ProcessID]bool{}}
		}
		reply.Work += max(piece.Size, caches.MinWork)
		scans[piece.Process].add(piece, &frames, &reply)
		if time.Since(replied) >= replyEvery {
			_ = out.Encode(&reply)
			reply, replied = caches.Reply{}, time.Now()
		}
	}
	for _, s := range scans {
		s.finish(&reply)
	}
	_ = out.Encode(&reply)
}

// A scan searches one process. It starts afresh wherever its frames are not consecutive.
type scan struct {
	request *caches.Request
	process format.ProcessID

	search search   // nil between stretches
	firsts []uint64 // the first event of each frame in the stretch
	hits   []int    // and how many hits it has had
	next   uint64
	peers  map[format.ProcessID]bool // that hits have named
}

func (s *scan) add(piece *caches.Piece, frames *frameReader, reply *caches.Reply) {
	frame, err := frames.read(piece)
	if err != nil && !piece.Lost {
		reply.Damaged++
	}
	if err != nil && piece.First == s.next {
		s.next-- // the lost frame may have begun with parts that belong to the event before it
	}
	if piece.First != s.next {
		s.finish(reply)
	}
	if err != nil {
		return
	}
	if s.search == nil {
		s.search = newSearch(s.request, s.process, frame.First)
		s.firsts, s.hits = nil, nil
	}
	s.firsts, s.hits = append(s.firsts, frame.First), append(s.hits, 0)
	s.next = frame.Last + 1
	hits, err := s.search.Add(frame)
	s.report(hits, reply)
	if err != nil {
		s.search = nil // none of the stretch counts as scanned
	}
}

func (s *scan) finish(reply *caches.Reply) {
	if s.search == nil {
		return
	}
	hits, left, err := s.search.Finish()
	s.report(hits, reply)
	if err == nil && s.next > s.firsts[0] {
		reply.Scanned = append(reply.Scanned, s.scanned(left.Unsure)...)
		reply.Opaque = append(reply.Opaque, left.Opaque...)
	}
	s.search = nil
}

// scanned returns the stretch, but for the frames that have some events.
func (s *scan) scanned(unsure []caches.Range) (all []caches.Scanned) {
	slices.SortFunc(unsure, func(a, b caches.Range) int { return cmp.Compare(a.First, b.First) })
	bounds := append(slices.Clip(s.firsts), s.next)
	for i, first := range s.firsts {
		last := bounds[i+1] - 1
		for len(unsure) > 0 && unsure[0].Last < first {
			unsure = unsure[1:]
		}
		switch n := len(all); {
		case last < first, len(unsure) > 0 && unsure[0].First <= last:
		case n > 0 && all[n-1].Last+1 == first:
			all[n-1].Last = last
		default:
			all = append(all, caches.Scanned{Process: s.process, Range: caches.Range{First: first, Last: last}})
		}
	}
	return all
}

func (s *scan) report(hits []caches.Hit, reply *caches.Reply) {
	for _, hit := range hits {
		after, _ := slices.BinarySearch(s.firsts, hit.Seq+1)
		count := &s.hits[max(0, after-1)]
		// A hit that names another peer may be all that leads to a silent host.
		isNew := !s.peers[hit.Peer]
		s.peers[hit.Peer] = true
		if *count++; isNew || *count <= maxHits || hit.Began != 0 && hit.Time-hit.Began > longHit {
			reply.Hits = append(reply.Hits, hit)
		}
	}
}

// A frameReader puts frames in plain. Its memory serves for each in turn.
type frameReader struct {
	file          *os.File
	stored, plain []byte
	frame         format.Frame
}

// read returns a piece's frame, which is valid until the next. Its encryption proves it to be whole, and its header to be that piece's.
func (r *frameReader) read(piece *caches.Piece) (_ *format.Frame, err error) {
	if piece.Lost {
		return nil, caches.ErrNotCached
	}
	if piece.Size == 0 {
		r.frame = format.Frame{Process: piece.Process, First: piece.First, Last: piece.Last, Records: r.frame.Records[:0]}
		return &r.frame, nil
	}
	if r.file == nil || r.file.Name() != piece.File {
		r.close()
		if r.file, err = os.Open(piece.File); err != nil {
			return nil, err
		}
	}
	r.stored = slices.Grow(r.stored[:0], piece.Size)[:piece.Size]
	if _, err := r.file.ReadAt(r.stored, piece.Offset); err != nil {
		return nil, err
	}
	if r.plain, err = client.AppendDecryptedFrame(r.plain[:0], piece.Key, r.stored); err != nil {
		return nil, err
	}
	if err := r.frame.ParseOf(r.plain, piece.Process, piece.First, piece.Last); err != nil {
		return nil, err
	}
	if !r.frame.Whole.IsZero() {
		return nil, errors.New("it is a small frame")
	}
	return &r.frame, nil
}

func (r *frameReader) close() {
	if r.file != nil {
		_ = r.file.Close() // it was only read
	}
}
