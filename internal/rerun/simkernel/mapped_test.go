package simkernel

import (
	"bytes"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/filemap"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAFileKeepsItsInodeThroughCheckpoints(t *testing.T) {
	_, ps := changed(lifeOf("a", "h"))
	o := &baseline.Opening{Descriptor: abi.Descriptor{Type: abi.File, Conn: 1, Peer: 7}, File: abi.FileIDOf(1, 7)}
	for range 2 {
		h := inheritFile(ps[0], o)
		if got := h.stat(nil, ps[0])[:inodeAt+8]; !bytes.Equal(got, words(1, 7)) {
			t.Errorf("its device and inode are %x", got)
		}
		o.Descriptor = *h.describe(3)
	}
}

// After the change, the live run touches page 0, changes page 1 and then touches that, and never touches page 2.
func TestARerunHasOnlyThePagesThatTheLiveRunTouchedUnchanged(t *testing.T) {
	const id, page = 7, abi.PageSize
	for offset, want := range map[uint64]string{0: "old", page: "", 2 * page: ""} {
		b := windowtest.New(t)
		log := fileLog{b.Start("a", 1)}
		change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		log.call(abi.OpPages, abi.Record{Sent: id, Stream: page, Result: page, Data: pieces([]byte("old"))})
		log.call(abi.OpEndChange, abi.Record{Sent: id, Offset: page + 10, Stream: 1})
		log.call(abi.OpPages, abi.Record{Sent: id, Offset: page, Stream: page, Result: page, Data: pieces([]byte("new"))})
		w, ps := studied(t, b, change)
		p := ps[0]
		p.actor = &scripted{mapped: tracee.Mapped{Views: []filemap.View{{File: id}}}}
		p.leftAt = 0
		if err := p.loadMappedPages(); err != nil {
			t.Fatal(err)
		}

		q := &Question{Record: abi.Record{Op: abi.OpPages}, Args: [6]uint64{id, page, 5: offset}}
		if ends := p.endsAtMapping(q, b.Now); ends != (want == "") {
			t.Errorf("at offset %d, the rerun ends: %v", offset, ends)
		} else if ends {
			if why := w.conclude().Unanswered[0].Why; !strings.Contains(why, "a page that the recording does not hold") {
				t.Errorf("it ends with %q", why)
			}
		} else if got, _, _ := abi.NextPiece(p.model(b.Now, q).Data); string(got) != want {
			t.Errorf("the page holds %q", got)
		}
	}
}
