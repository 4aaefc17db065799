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
