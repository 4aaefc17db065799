package recorder

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"reprise.dev/reprise/internal/store/client"
)

// Workers keep their results here, so that the next engineer need not wait for them again. A result can be computed anew,
// so it has one copy, is never synced or repaired, and gives way to recorded data. It is encrypted and authenticated
// with a key that no recorder has, so nothing here checks it.
//
// There are two generations, each a folder. When the new one is half the budget or half of keep_for old, the old one is
// deleted and the new one takes its place. So no result outlasts keep_for, and nothing has to be indexed.

const (
	// Results take at most maxResults bytes, and at most one part in resultsShare of the room that recorded data has left.
	maxResults   = 8 << 30
	resultsShare = 20
	// resultBlock is what a file takes at least.
	resultBlock = 4 << 10
)

type results struct {
	dir string

	mu    sync.Mutex
	bytes int64     // in the new generation
	since time.Time // when that got its first result; zero if it has none
}

func (s *results) generation(name string) string { return filepath.Join(s.dir, name) }

// open counts what an earlier life left.
func (s *results) open(dir string) {
	s.dir = dir
	entries, _ := os.ReadDir(s.generation("new")) // what cannot be listed cannot be read either
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			s.bytes += info.Size() + resultBlock
			if s.since.IsZero() || info.ModTime().Before(s.since) {
				s.since = info.ModTime()
			}
		}
	}
}

func (s *results) get(name string) ([]byte, error) {
	result, err := os.ReadFile(filepath.Join(s.generation("new"), name))
	if err != nil {
		return os.ReadFile(filepath.Join(s.generation("old"), name))
	}
	return result, nil
}

func (s *results) put(name string, result []byte, budget int64) error {
	size := int64(len(result)) + resultBlock
	s.mu.Lock()
	defer s.mu.Unlock()
	if size > budget/2 {
		return errors.New("the disk has too little room")
	}
	if s.bytes+size > budget/2 {
		s.rotate()
	}
	if err := os.MkdirAll(s.generation("new"), 0o700); err != nil {
		return err
	}
	if s.bytes += size; s.since.IsZero() {
		s.since = time.Now()
	}
	return os.WriteFile(filepath.Join(s.generation("new"), name), result, 0o600) // a reader that sees half of it finds it damaged
}

// rotate drops the old generation. The caller holds mu.
func (s *results) rotate() {
	_ = os.RemoveAll(s.generation("old")) // the next rotation tries again
	if os.Rename(s.generation("new"), s.generation("old")) != nil {
		_ = os.RemoveAll(s.generation("new")) // likewise
	}
	s.bytes, s.since = 0, time.Time{}
}

// expire rotates if the new generation is too old or too large, and drops an old one that has had its time.
func (s *results) expire(keepFor time.Duration, budget int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes > budget/2 || !s.since.IsZero() && time.Since(s.since) > keepFor/2 {
		s.rotate()
	}
	if old, err := os.Stat(s.generation("old")); err == nil && (time.Since(old.ModTime()) > keepFor/2 || budget < resultBlock) {
		_ = os.RemoveAll(s.generation("old")) // the next call tries again
	}
}

func (r *recorder) resultsBudget() int64 { return min(maxResults, r.room()/resultsShare) }

func (r *recorder) expireResults(ctx context.Context) {
	for client.Sleep(ctx, 10*time.Second) {
		r.results.expire(r.Config.KeepFor, r.resultsBudget())
	}
}

func (r *recorder) serveResult(w http.ResponseWriter, request *http.Request) {
	id, err := hex.DecodeString(request.URL.Query().Get("name"))
	if err != nil || len(id) != len(client.ID{}) {
		http.Error(w, "a result's name must be 64 hex digits", http.StatusBadRequest)
		return
	}
	name := hex.EncodeToString(id)
	if request.Method != http.MethodPut {
		if result, err := r.results.get(name); err != nil {
			http.NotFound(w, request)
		} else {
			_, _ = w.Write(result) // it fails only if the caller has gone
		}
		return
	}
	result, err := io.ReadAll(request.Body)
	if err == nil {
		err = r.results.put(name, result, r.resultsBudget())
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInsufficientStorage)
	}
}
