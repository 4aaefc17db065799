package conformance

import (
	"bytes"
	"io"
	"strings"
	"syscall"
	"testing"
)

func TestGarbageIsLeftOutOfCheckpoints(t *testing.T) {
	t.Parallel()
	r := startEndless(t, "garbage", allowed)
	r.awaitCheckpoints(4)
	r.end("garbage", syscall.SIGTERM)
	w := r.finish()
	r.replays(w, "garbage")

	segments := w.Processes[0].Segments
	image, err := io.ReadAll(w.Image(segments[len(segments)-1]))
	must(t, err)
	if n := bytes.Count(image, bytes.Repeat([]byte{0xa7}, 200)); n > 0 {
		t.Errorf("the last checkpoint holds %d stretches of garbage", n)
	}
	printed := strings.Fields(read(t, r.in("garbage.out")))
	if first, last := printed[1], printed[len(printed)-1]; first != last {
		t.Errorf("of %s bytes that it kept, %s are left", first, last)
	}
}

// keepEveryPayload lists the host as fenced, so that whatever its processes send is kept by the reader.
func (r *recording) keepEveryPayload() {
	page := r.hostPage()
	page.Fenced[0] = page.ID
}

func TestPayloadsFromAFencedHostAreKept(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, usual)
	r.keepEveryPayload()
	r.start("client", plain.shimmed.path(t), "tcp", "client")
	r.start("server", plain.shimmed.path(t), "tcp", "server")
	r.wait(0)
	w := r.finish()
	r.replays(w, "server", "client")
	for _, p := range w.Processes {
		if regenerates(t, w, p) {
			t.Errorf("%s needs its peer's replay", p.Name)
		}
	}
}
