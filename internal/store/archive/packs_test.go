package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"gocloud.dev/blob"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
)

// keys lists the objects under a prefix.
func (h *history) keys(prefix string) (keys []string) {
	objects, _, err := h.copier.bucket.ListPage(h.Context(), blob.FirstPageToken, longPage, &blob.ListOptions{Prefix: prefix})
	must.Do(h, err)
	for _, o := range objects {
		keys = append(keys, o.Key)
	}
	return keys
}

func TestATurnWritesAFewObjectsHoweverManyChunksItCopies(t *testing.T) {
	h := newHistory(t)
	h.promise("a", slices.Repeat([]int64{1}, 200)...)
	h.promise("b", 200)
	mark := h.copyUntil(func(m Mark) bool { return m.Through == began+200 })
	if keys := h.keys(""); len(keys) > 4+int(mark.Turn) { // a pack, an index, the summaries, and the witness
		t.Errorf("201 chunks took %d objects in %d turns", len(keys), mark.Turn)
	}
}

// A binary is named again and again. Each time must be readable by itself, with no second copy.
func TestAChunkThatIsNamedAgainIsFoundFromThatTime(t *testing.T) {
	h := newHistory(t)
	var pieces []format.Hash
	for i := range 3 { // more than one pack
		piece := slices.Repeat([]byte{byte(i)}, packSize*2/3)
		pieces = append(pieces, format.Sum(piece))
		must.Do(t, h.fleet.DialPrivileged().Cluster("us").Put(t.Context(), client.Item{ID: pieces[i], Body: piece}))
	}
	for _, times := range [][2]int64{{began, began + 1}, {began + 1, began + 30*minute}} {
		s := &format.Summary{Host: "a", Cluster: "us", Since: times[0], Time: times[1], Reports: []format.Report{{Images: []format.Image{{Binary: pieces}}}}}
		must.Do(t, h.fleet.DialPrivileged().Cluster("us").Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode())))
		h.live.Stored["a"] = s.Time
		h.copyUntil(func(m Mark) bool { return m.Sure["a"] == s.Time })
		for _, name := range pieces {
			if format.Sum(must.Get(h.reader.Chunks(s.Time, s.Time).Get(t.Context(), name))) != name {
				t.Errorf("the piece %v has changed", name)
			}
		}
	}
	if packs := h.keys("packs/"); len(packs) != 2 {
		t.Errorf("there are %d packs", len(packs))
	}
}

// Releases up to 0.5 stored each chunk as an object, and wrote no index.
func TestAChunkOfAnEarlierReleaseIsRead(t *testing.T) {
	h := newHistory(t)
	h.promise("a", 1)
	id := h.summaries[0].Log
	must.Do(t, h.copier.write(t.Context(), fmt.Sprintf("chunks/%x", id[:]), must.Get(h.copier.cluster.Stored(t.Context(), id))))
	if log := must.Get(h.reader.Chunks(began, began+minute).Get(t.Context(), id)); string(log) != "log 0" {
		t.Errorf("the log is %q", log)
	}
}

func TestAServerThatIgnoresRangesIsRead(t *testing.T) {
	h := newHistory(t)
	h.promise("a", 1, 1, 1)
	h.copyUntil(func(m Mark) bool { return m.Sure["a"] == h.live.Stored["a"] })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(must.Get(h.copier.bucket.ReadAll(r.Context(), strings.TrimPrefix(r.URL.Path, "/bucket/us/"))))
	}))
	defer server.Close()
	a := must.Get(Open("s3://bucket?region=none&anonymous=true&use_path_style=true&endpoint="+server.URL, h.reader.cluster))
	defer a.Close()
	for _, s := range h.summaries {
		if at := h.copier.known[s.Log]; must.Get(a.readPacked(t.Context(), at))[0] == nil {
			t.Errorf("the chunk at %d cannot be read", at.Offset)
		}
	}
}
