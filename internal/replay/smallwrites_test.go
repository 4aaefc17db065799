package replay

import (
	"bytes"
	"testing"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestOnlyWhatHasComeTwiceIsGuessed(t *testing.T) {
	p, ping := new(smallWrites), []byte("ping")
	sum := tracee.Checksum(ping)
	if p.learn(ping, sum); p.guess(4, sum) != nil {
		t.Error("it guesses what has come once")
	}
	if p.learn(ping, sum); !bytes.Equal(p.guess(4, sum), ping) {
		t.Error("it does not guess what has come twice")
	}
	if p.guess(5, sum) != nil || p.guess(4, sum+uint32(len(p))) != nil {
		t.Error("it guesses a write of another size or checksum")
	}
}

// Two writes can have one size and checksum. That must cost time, and never the right verdict.
func TestAWrongGuessChangesNoVerdict(t *testing.T) {
	w := replaytest.Relay(t).Window
	var write *window.Cursor
	segment, _ := find(t, w, 0, 5, func(r *abi.Record) bool {
		if needsWrite(r) {
			write = w.RecordsFrom(writer(w, r), r.Sent)
		}
		return needsWrite(r) && write.Next() && write.Record.Result <= maxSmallWrite
	})
	var outcomes []*outcome
	for lies := range 2 {
		s, err := newSession(w, Options{})
		must(t, err)
		defer s.Close()
		for range 2 * lies {
			s.smallWrites.learn(make([]byte, write.Record.Result), write.Record.Digest)
		}
		must(t, s.run(t.Context(), job{
			goals: []goal{{segment: segment, through: segment.Last}},
			begin: func(l *task) { outcomes = append(outcomes, l.outcome) }, end: s.verify,
		}))
	}
	if len(outcomes) != 3 {
		t.Fatalf("%d attempts in all, want one without the lie and two with it", len(outcomes))
	}
	if diff := cmp.Diff(outcomes[0], outcomes[2], cmp.AllowUnexported(outcome{})); diff != "" {
		t.Error(diff)
	}
}
