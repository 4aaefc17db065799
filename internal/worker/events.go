package worker

import (
	"encoding/gob"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/task"
)

// An eventWriter sends one task's events, from any goroutine.
type eventWriter struct {
	began        time.Time
	lastProgress atomic.Int64 // as the time since it began

	mu      sync.Mutex
	out     *gob.Encoder // nil once the request is over, when its response may not be touched
	control *http.ResponseController
}

func newEventWriter(response http.ResponseWriter) *eventWriter {
	return &eventWriter{began: time.Now(), out: gob.NewEncoder(response), control: http.NewResponseController(response)}
}

func (w *eventWriter) send(e event) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.out == nil {
		return errors.New("the task has ended")
	}
	return errors.Join(w.out.Encode(e), w.control.Flush())
}

// end sends the last event, if there is one.
func (w *eventWriter) end(last *event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last != nil {
		_ = w.out.Encode(last) // the command deals the task again
	}
	w.out = nil
}

func (w *eventWriter) listener() task.Listener {
	return task.Listener{
		Progress: w.progress,
		Queued:   func() { _ = w.send(event{Queued: true}) }, // the task's end says whether the command is there
		Output:   writerFunc(func(b []byte) error { return w.send(event{Output: b}) }),
		Notes:    writerFunc(func(b []byte) error { return w.send(event{Notes: b}) }),
	}
}

// progress sends at most one event in each heartbeat, and does not keep the task waiting.
func (w *eventWriter) progress(fraction float64) {
	now, last := int64(time.Since(w.began)), w.lastProgress.Load()
	if now-last >= int64(heartbeat) && w.lastProgress.CompareAndSwap(last, now) {
		go func() { _ = w.send(event{Progress: fraction}) }() // the task's end says whether the command is there
	}
}

type writerFunc func([]byte) error

func (f writerFunc) Write(b []byte) (int, error) {
	if err := f(b); err != nil {
		return 0, err
	}
	return len(b), nil
}
