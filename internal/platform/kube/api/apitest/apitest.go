// Package apitest is an API server for tests. It keeps objects by their paths, and knows nothing of their kinds.
package apitest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"reprise.dev/reprise/internal/platform/kube/api"
)

// A Server can get, create, patch and delete objects.
type Server struct {
	*api.Client
	// Mux takes handlers for particular paths, in place of that.
	Mux *http.ServeMux

	mu      sync.Mutex
	objects map[string]any
}

// New starts a server that lasts as long as the test.
func New(t testing.TB) *Server {
	s := &Server{Mux: http.NewServeMux(), objects: map[string]any{}}
	s.Mux.HandleFunc("/", s.serve)
	server := httptest.NewServer(s.Mux)
	t.Cleanup(server.Close)
	s.Client = &api.Client{URL: server.URL, HTTP: server.Client()}
	return s
}

// Parse decodes an object from JSON that a test has written.
func Parse[T any](text string) (object T) {
	if err := json.Unmarshal([]byte(text), &object); err != nil {
		panic(err)
	}
	return object
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var body api.Map
	_ = json.NewDecoder(r.Body).Decode(&body) // some requests have none
	path := r.URL.Path
	if r.Method == http.MethodPost {
		metadata := body["metadata"].(api.Map)
		path += fmt.Sprint("/", cmp.Or[any](metadata["name"], fmt.Sprint(metadata["generateName"], len(s.objects))))
	}
	object, exists := s.objects[path]
	switch {
	case r.Method == http.MethodPost && exists:
		w.WriteHeader(http.StatusConflict)
	case r.Method == http.MethodPost:
		body["metadata"].(api.Map)["name"], object = path[len(r.URL.Path)+1:], body
		if !r.URL.Query().Has("dryRun") {
			s.objects[path] = body
		}
	case !exists:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == http.MethodPatch:
		s.objects[path] = merge(object, body)
	case r.Method == http.MethodDelete:
		delete(s.objects, path)
	}
	_ = json.NewEncoder(w).Encode(object) // the client reports a short answer
}

func merge(object, patch any) any {
	fields, isObject := object.(api.Map)
	changes, isPatch := patch.(api.Map)
	if !isObject || !isPatch {
		return patch
	}
	for name, value := range changes {
		fields[name] = merge(fields[name], value)
		if value == nil {
			delete(fields, name)
		}
	}
	return fields
}
