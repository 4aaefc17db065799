package rpc

import (
	"net/url"
	"testing"
)

func TestHTTP2sPrefaceIsNoRequest(t *testing.T) {
	s := new(Socket)
	if s.HTTP1(Server, "PRI", &url.URL{Path: "*"}) != nil {
		t.Error("the preface begins an exchange, on which a fault can fire")
	}
	if s.HTTP1(Server, "OPTIONS", &url.URL{Path: "*"}) == nil {
		t.Error("a request for the whole server begins no exchange")
	}
}

func TestAPathIsEscapedAsPackageURLDoesIt(t *testing.T) {
	urls := []*url.URL{{}, {Path: "*"}, {Path: "/a/b", RawPath: "/a%2Fb"}}
	for c := range 256 {
		urls = append(urls, &url.URL{Path: string([]byte{'/', byte(c)})})
	}
	for _, u := range urls {
		if got, want := escapedPath(u), u.EscapedPath(); got != want {
			t.Errorf("%q is escaped as %q, want %q", u.Path, got, want)
		}
	}
}
