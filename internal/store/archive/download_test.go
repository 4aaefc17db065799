package archive

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"reprise.dev/reprise/internal/must"
)

// served returns the history's archive behind an S3 server. That gives each object to answer, and lists the real bucket.
func (h *history) served(answer func(w http.ResponseWriter, key string, object []byte)) *Archive {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if prefix, lists := strings.CutPrefix(r.URL.Query().Get("prefix"), "us/"); lists {
			fmt.Fprint(w, "<ListBucketResult>")
			for _, key := range h.keys(prefix) {
				fmt.Fprintf(w, "<Contents><Key>us/%s</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>", key)
			}
			fmt.Fprint(w, "</ListBucketResult>")
			return
		}
		key := strings.TrimPrefix(r.URL.Path, "/bucket/us/")
		if object, err := h.copier.bucket.ReadAll(r.Context(), key); err == nil {
			answer(w, key, object)
		} else {
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	h.Cleanup(server.Close)
	a := must.Get(Open("s3://bucket?region=none&anonymous=true&use_path_style=true&endpoint="+server.URL, h.reader.cluster))
	h.Cleanup(a.Close)
	return a
}

func TestABodyThatBreaksOffIsAskedForAgain(t *testing.T) {
	h := newHistory(t)
	h.promise("a", 1)
	want := h.copyUntil(func(m Mark) bool { return m.Sure["a"] == h.live.Stored["a"] })
	var cut atomic.Bool
	a := h.served(func(w http.ResponseWriter, _ string, object []byte) {
		w.Header().Set("Content-Length", fmt.Sprint(len(object)))
		if !cut.Swap(true) {
			object = object[:len(object)/2]
		}
		_, _ = w.Write(object)
	})
	if mark := must.Get(a.Mark(t.Context())); mark.Turn != want.Turn || !cut.Load() {
		t.Errorf("the mark is %+v", mark)
	}
}

func TestAnObjectInAColdTierIsNeitherLostNorAskedForAgain(t *testing.T) {
	h := newHistory(t)
	h.promise("a", 1)
	h.copyUntil(func(m Mark) bool { return m.Sure["a"] == h.live.Stored["a"] })
	for _, folder := range []string{"packs/", "index/"} {
		var refusals atomic.Int64
		a := h.served(func(w http.ResponseWriter, key string, object []byte) {
			if strings.HasPrefix(key, folder) {
				refusals.Add(1)
				http.Error(w, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
				return
			}
			_, _ = w.Write(object)
		})
		_, err := a.Chunks(began, began+1).Get(t.Context(), h.summaries[0].Log)
		if !errors.Is(err, errCold) || !Lacks(err) || !IsWithheld(err) || refusals.Load() != 1 {
			t.Errorf("with %s cold, after %d requests: %v", folder, refusals.Load(), err)
		}
	}
}

func TestAWitnessBeyondTheFirstPageIsFound(t *testing.T) {
	h := newHistory(t)
	for i := range int64(longPage) {
		must.Do(t, h.copier.upload(t.Context(), witnessKey(began-longPage+i), []byte("an earlier series")))
	}
	h.promise("a", 1)
	must.Get(h.copier.Turn(t.Context(), must.Get(h.copier.Mark(t.Context()))))
	if mark := must.Get(h.reader.Mark(t.Context())); mark.withdrawn {
		t.Errorf("the mark is withdrawn: %+v", mark)
	}
}
