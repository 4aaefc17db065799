package task

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// A task's output is passed on as it comes, and yet the task may be run again, or twice at once. So each attempt's bytes
// are counted, and only those beyond what has been passed on are written.
//
// Invariant: what has been passed on is a prefix of the output of each attempt that has added to it. Hashes prove that.

var errOutputDiffers = errors.New("a task was run again, and gave other output than before; this is a bug in Reprise, or a fault of a worker")

// streams is the output and the notes that a task has passed on.
type streams struct {
	spool   string      // as in a Task
	writing atomic.Bool // the reader of the output is keeping the task waiting

	mu            sync.Mutex
	output, notes io.Writer
	written       int64
	sum           xxh3.Uint128 // of what was written
	shown         map[string]int

	err atomic.Pointer[error]
}

func newStreams(output, notes io.Writer, spool string) *streams {
	return &streams{spool: spool, output: cmp.Or(output, io.Discard), notes: cmp.Or(notes, io.Discard)}
}

// An attemptOutput takes the output of one attempt.
type attemptOutput interface {
	io.Writer
	// end is called once the attempt is over. If its result is taken, that completes the task's output.
	end(taken bool)
}

// open returns the writers of one attempt. They call heard with each write that says something new.
func (s *streams) open(heard func()) (attemptOutput, io.Writer) {
	notes := &notesWriter{streams: s, heard: heard}
	if s.spool != "" {
		return &spoolWriter{streams: s, heard: heard}, notes
	}
	return &outputWriter{streams: s, heard: heard}, notes
}

func (s *streams) isWriting() bool { return s.writing.Load() }

// outputError returns why no attempt can complete the output, if that is so.
func (s *streams) outputError() error {
	if err := s.err.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *streams) fail(err error) error {
	s.err.CompareAndSwap(nil, &err)
	return err
}

type outputWriter struct {
	*streams
	heard  func()
	offset int64
	hash   *xxh3.Hasher
}

func (w *outputWriter) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.heard()
	if w.hash == nil {
		w.hash = xxh3.New()
	}
	repeated := b[:min(int64(len(b)), w.written-w.offset)]
	_, _ = w.hash.Write(repeated) // a hash never fails
	w.offset += int64(len(repeated))
	fresh := b[len(repeated):]
	if len(fresh) == 0 {
		return len(b), nil
	}
	if !w.agrees() {
		return 0, w.fail(errOutputDiffers)
	}
	w.writing.Store(true)
	defer w.writing.Store(false)
	if _, err := w.output.Write(fresh); err != nil {
		return 0, w.fail(err)
	}
	_, _ = w.hash.Write(fresh)
	w.offset += int64(len(fresh))
	w.written, w.sum = w.offset, w.hash.Sum128()
	return len(b), nil
}

// agrees reports whether the attempt's output so far is just what has been passed on.
func (w *outputWriter) agrees() bool {
	return w.offset == w.written && (w.written == 0 || w.hash.Sum128() == w.sum)
}

func (w *outputWriter) end(taken bool) {
	if !taken {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.agrees() {
		_ = w.fail(errOutputDiffers) // the run asks for it
	}
}

// A spoolWriter keeps an attempt's output in a file with no name.
type spoolWriter struct {
	*streams
	heard func()
	file  *os.File
}

func (w *spoolWriter) Write(b []byte) (n int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heard()
	if w.file == nil {
		if w.file, err = os.CreateTemp(w.spool, ".spool"); err == nil {
			err = os.Remove(w.file.Name())
		}
	}
	if err == nil {
		n, err = w.file.Write(b)
	}
	if err != nil {
		return n, w.fail(err)
	}
	return n, nil
}

func (w *spoolWriter) end(taken bool) {
	if w.file == nil {
		return
	}
	defer w.file.Close()
	if !taken {
		return
	}
	_, err := w.file.Seek(0, io.SeekStart)
	if err == nil {
		_, err = io.Copy(w.output, w.file)
	}
	if err != nil {
		_ = w.fail(err) // the run asks for it
	}
}

// A notesWriter passes on whole lines, but for those that another attempt has. Notes need not be the same each time.
type notesWriter struct {
	*streams
	heard   func()
	partial []byte
	seen    map[string]int
}

func (w *notesWriter) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen == nil {
		w.seen = map[string]int{}
	}
	if w.shown == nil {
		w.shown = map[string]int{}
	}
	text := append(w.partial, b...)
	whole := bytes.LastIndexByte(text, '\n') + 1
	for line := range bytes.Lines(text[:whole]) {
		if w.seen[string(line)]++; w.seen[string(line)] == 1 { // a line that it repeats is no progress
			w.heard()
		}
		if w.seen[string(line)] > w.shown[string(line)] {
			w.shown[string(line)]++
			_, _ = w.notes.Write(line) // a note that cannot be shown changes no answer
		}
	}
	w.partial = text[whole:]
	return len(b), nil
}
