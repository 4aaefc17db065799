package api_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"testing"

	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
)

func TestAMirrorFollowsPagesWatchesAndAnExpiredVersion(t *testing.T) {
	server, queries, answers := apitest.New(t), make(chan string), make(chan string)
	server.Mux.HandleFunc("/nodes", func(w http.ResponseWriter, r *http.Request) {
		q := r.URL.Query()
		queries <- q.Get("continue") + "," + q.Get("resourceVersion")
		select {
		case answer := <-answers:
			fmt.Fprint(w, answer)
		case <-t.Context().Done():
		}
	})
	node := func(uid string, version int) string {
		return fmt.Sprintf(`{"metadata": {"uid": %q, "resourceVersion": "%d"}}`, uid, version)
	}
	event := func(kind, object string) string { return fmt.Sprintf(`{"type": %q, "object": %s}`, kind, object) }
	mirror := api.Watch[api.Node](t.Context(), server.Client, "/nodes", nil, slog.New(slog.DiscardHandler))
	for _, step := range []struct{ query, has, answer string }{
		{",", "", `{"metadata": {"continue": "more"}, "items": [` + node("a", 1) + `]}`},
		{"more,", "", `{"metadata": {"resourceVersion": "3"}, "items": [` + node("b", 2) + `]}`},
		{",3", "ab", event("ADDED", node("c", 4)) + event("DELETED", node("a", 5)) + event("BOOKMARK", node("", 9))},
		{",9", "bc", event("ERROR", `{"code": 410}`)},
		{",", "bc", `{"metadata": {"resourceVersion": "20"}, "items": [` + node("d", 15) + `]}`},
		{",20", "d", ""},
	} {
		query, has := <-queries, ""
		for _, n := range mirror.All() {
			has += string(n.UID)
		}
		if query != step.query || has != step.has {
			t.Fatalf("it asks %q and has %q, want %+v", query, has, step)
		}
		if step.answer != "" {
			answers <- step.answer
		}
	}
}
