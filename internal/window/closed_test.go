package window_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAReadOfAWriteBeyondTheCutIsRefused(t *testing.T) {
	builder := windowtest.New(t)
	a, b := builder.Start("a", 1), builder.Start("b", 2)
	a.Add(abi.Record{Kind: abi.Clock})
	read := b.Add(abi.Record{Kind: abi.Read, Flags: abi.Tagged | abi.Kept, Peer: uint64(a.ID), Sent: 3, Result: 2, Data: []byte("\x02\x00\x00\x00hi")})
	builder.Flush()
	a.Write(b, "hi") // event 3, stamped after its read
	summaries := builder.Summaries()
	whole := builder.Window()
	span := window.Span{From: whole.From, To: read.Time}

	dir := filepath.Join(t.TempDir(), "w")
	_, err := window.Write(t.Context(), dir, window.Plan(summaries, span), windowtest.Source(whole.Chunk))
	if _, missing := os.Stat(dir); err == nil || !strings.Contains(err.Error(), "after the window's end") || missing == nil {
		t.Errorf("a pull gave %v, and its folder %v", err, missing)
	}

	cut := builder.Finish(window.Plan(summaries, span))
	if _, err := check.Window(t.Context(), cut, nil); err == nil || !strings.Contains(err.Error(), "after the window's end") {
		t.Errorf("check gave %v", err)
	}
}

func TestALogWithNeitherExitNorPromiseIsRefused(t *testing.T) {
	builder := windowtest.New(t)
	a, b := builder.Start("a", 1), builder.Start("b", 1)
	a.Vanish()
	builder.Flush()
	last := b.Add(abi.Record{Kind: abi.Clock})
	m := window.Plan(builder.Summaries(), window.Span{From: 1, To: last.Time, Sealed: true})
	if broken, is := errors.AsType[*window.Broken](m.Ended()); !is || broken.Holes[0].Process != "a" {
		t.Errorf("got %v", m.Ended())
	}
}
