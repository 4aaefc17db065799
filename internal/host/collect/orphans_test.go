package collect_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

// promised reports whether any summary vouches for an instant.
func (h *host) promised(at int64) bool {
	return slices.ContainsFunc(h.summaries, func(s *format.Summary) bool { return s.Since < at && at <= s.Time && s.Unrecorded == "" })
}

func TestNothingIsPromisedWhileAProcessOutlivesItsRing(t *testing.T) {
	for name, remove := range map[string]func(h *host, ring string){
		"the folder is deleted": func(h *host, _ string) {
			ok(h.t, os.RemoveAll(h.dir.Path()))
			h.open(h.dir.Path())
		},
		"only the ring is": func(h *host, ring string) { ok(h.t, os.Remove(ring)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.flush()
			orphan := h.start("orphan") // no collector ever sees it
			orphan.Claim()
			remove(h, orphan.RingFile())
			other := h.start("other")
			other.Claim()

			var unseen []abi.Record
			work := func() {
				time.Sleep(time.Millisecond)
				unseen = append(unseen, orphan.Add(abi.Record{Kind: abi.Clock}))
			}
			for range 2 {
				h.restart(h.last())
				for range 2 {
					work()
					if s := h.flush(); !strings.Contains(s.Unrecorded, "must be restarted") {
						t.Errorf("the host says %+v", s)
					}
				}
			}
			work()
			orphan.Kill()
			h.restart(h.last()) // it died while the agent was away
			h.flush()
			time.Sleep(time.Millisecond)
			after := other.Add(abi.Record{Kind: abi.Clock})
			h.flush()

			for _, r := range unseen {
				if h.promised(r.Time) {
					t.Errorf("the time of the orphan's event %d was promised", r.Seq)
				}
			}
			if stored := h.stored()[other.ID]; !h.promised(after.Time) || len(stored) != len(other.Logged) {
				t.Errorf("after its death, the host says %+v, and has stored %d of %d events", h.last(), len(stored), len(other.Logged))
			}
		})
	}
}

func TestAFolderThatIsDeletedUnderItsCollectorPromisesNoMore(t *testing.T) {
	h := newHost(t)
	before := h.flush()
	ok(t, os.RemoveAll(h.dir.Path()))
	ok(t, os.MkdirAll(filepath.Join(h.dir.Path(), "processes"), 0o700)) // as the next service to start does
	if err := h.collector.Flush(t.Context()); !errors.Is(err, hostdir.ErrDeleted) || h.last() != before {
		t.Errorf("got %v, and the summary %+v", err, h.last())
	}
}
