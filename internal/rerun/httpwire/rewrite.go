package httpwire

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
)

// A Rewrite is one request as a client sent it to a proxy, and as the proxy passed it on.
type Rewrite struct{ Sent, Passed *Message }

// Apply returns another request as the proxy would pass it on, if it treats the two alike.
// It reports false if the example does not show that.
func (r Rewrite) Apply(m *Message) (passed *Message, shown bool) {
	passed = &Message{Method: m.Method, Version: r.Passed.Version, Header: r.Passed.Header.Clone(), Body: m.Body}
	common := 0
	for common < min(len(r.Sent.Target), len(r.Passed.Target)) && r.Sent.Target[len(r.Sent.Target)-1-common] == r.Passed.Target[len(r.Passed.Target)-1-common] {
		common++
	}
	rest, shown := strings.CutPrefix(m.Target, r.Sent.Target[:len(r.Sent.Target)-common])
	passed.Target = r.Passed.Target[:len(r.Passed.Target)-common] + rest

	for name, values := range r.Sent.Header {
		if slices.Equal(values, r.Passed.Header[name]) {
			delete(passed.Header, name)
		}
	}
	for name, values := range m.Header {
		if sent, had := r.Sent.Header[name]; !had || slices.Equal(sent, r.Passed.Header[name]) {
			passed.Header[name] = values
		}
	}
	if !bytes.Equal(r.Sent.Body, r.Passed.Body) {
		passed.Body, shown = r.Passed.Body, shown && bytes.Equal(m.Body, r.Sent.Body)
	}
	return passed, shown
}

// AddsAlike reports whether the proxy set the same headers, to the same values, on two requests. Their ids may differ.
func (r Rewrite) AddsAlike(other Rewrite) bool {
	for name, values := range r.Passed.Header {
		if name != "Content-Length" && !r.addsID(name) && !slices.Equal(values, r.Sent.Header[name]) && !slices.Equal(values, other.Passed.Header[name]) {
			return false
		}
	}
	return true
}

var (
	idHeader = regexp.MustCompile(`(?i)(request|correlation|unique)-?id$`)
	randomID = regexp.MustCompile(`^[0-9a-f]{8}[0-9a-f-]{8,}$`)
)

// addsID reports whether a header is one in which the proxy gave the request a random id, as nginx and Envoy do.
func (r Rewrite) addsID(name string) bool {
	return idHeader.MatchString(name) && r.Sent.Header.Get(name) == "" && randomID.MatchString(r.Passed.Header.Get(name))
}

// RenewIDs gives a request that Apply returned ids of its own, in place of the example's. Each new request needs another number.
func (r Rewrite) RenewIDs(passed *Message, number uint32) {
	for name := range passed.Header {
		if id := passed.Header.Get(name); r.addsID(name) && id == r.Passed.Header.Get(name) {
			passed.Header.Set(name, fmt.Sprintf("%08x%s", crc32.Update(number, crc32.IEEETable, []byte(id)), id[8:]))
		}
	}
}

// AsRelayed returns a reply as a proxy gives it to a client whose connection it keeps open.
func (m *Message) AsRelayed() *Message {
	relayed := *m
	relayed.Version, relayed.Header = "HTTP/1.1", m.Header.Clone()
	relayed.Header.Del("Connection")
	return &relayed
}

// Route is the first element of a request's path, by which a proxy usually chooses a server.
func (m *Message) Route() string {
	path, _, _ := strings.Cut(m.Target, "?")
	first, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return first
}

// Endpoint is all by which a proxy is taken to choose a service: a request's method, its host, and its path without the ids.
func (m *Message) Endpoint() string {
	return m.Method + " " + m.Header.Get("Host") + WithoutIDs(m.Target)
}

var version = regexp.MustCompile(`^[vV]\d+((alpha|beta)\d*)?$|\.v\d+\w*\.`)

// WithoutIDs returns a target's path, with a star for each element that has a digit and is no version.
func WithoutIDs(target string) string {
	path, _, _ := strings.Cut(target, "?")
	elements := strings.Split(path, "/")
	for i, element := range elements {
		if strings.ContainsAny(element, "0123456789") && !version.MatchString(element) {
			elements[i] = "*"
		}
	}
	return strings.Join(elements, "/")
}
