package fleet

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// A line bears the time at which it was made, and a process that is kept from its core prints it any
// time later. So the tests watch each stdout grow, to know what was not yet there.

// A growth lists the sizes that a file has had, each with the last time at which it was no larger.
type growth []sighting

type sighting struct {
	size  int64
	until time.Time
}

// atMost cuts a file's text where it is known to have ended at a time.
func (g growth) atMost(text string, at time.Time) string {
	for _, s := range g {
		if !s.until.Before(at) {
			return text[:min(s.size, int64(len(text)))]
		}
	}
	return text
}

var watched = struct {
	sync.Mutex
	files map[string]growth
}{files: map[string]growth{}}

// watchOutput follows the fleet's stdouts until the test ends.
func (f *fleet) watchOutput() {
	go func() {
		for ; f.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			paths, _ := filepath.Glob(f.path("fleet/logs/*.out")) // the pattern is well formed
			for _, path := range paths {
				sight(path)
			}
		}
	}()
}

func sight(path string) {
	watched.Lock()
	defer watched.Unlock()
	now := time.Now()
	info, err := os.Stat(path)
	if err != nil {
		return
	}
	g := watched.files[path]
	if n := len(g); n > 0 && g[n-1].size == info.Size() {
		g = g[:n-1]
	}
	watched.files[path] = append(g, sighting{info.Size(), now})
}

// printedBy returns the text of a stdout, less what was seen to be missing from it at or after a time.
func printedBy(path, text string, at time.Time) string {
	watched.Lock()
	defer watched.Unlock()
	return watched.files[path].atMost(text, at)
}

func TestOnlyOutputThatWasSeenMissingIsExcused(t *testing.T) {
	g := growth{{2, time.Unix(10, 0)}, {4, time.Unix(20, 0)}}
	for at, want := range map[int64]string{5: "a\n", 10: "a\n", 11: "a\nb\n", 20: "a\nb\n", 21: "a\nb\nc\n"} {
		if got := g.atMost("a\nb\nc\n", time.Unix(at, 0)); got != want {
			t.Errorf("at %d the file had at most %q, not %q", at, want, got)
		}
	}
}
