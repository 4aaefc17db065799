package httpwire

import (
	"slices"
	"testing"

	"golang.org/x/net/http2/hpack"
)

func TestAReplyIsRewrittenAsARecordedOneWas(t *testing.T) {
	reply := func(text string) *Message { return ReplyOrHead([]byte("HTTP/1.0 "+text), "GET") }
	for _, c := range []struct {
		sent, passed, now, want string // want is "" if it is not shown
	}{
		{"200 OK\r\nA: 1\r\nB: 1\r\n\r\nx", "200 OK\r\nA: 1\r\nC: 3\r\n\r\nx", "200 OK\r\nA: 2\r\nB: 2\r\n\r\ny", "200 OK\r\nA: 2\r\nC: 3\r\n\r\ny"},
		{"200 OK\r\n\r\nx", "200 OK\r\nContent-Encoding: gzip\r\n\r\nz", "200 OK\r\n\r\ny", "200 OK\r\n\r\ny"},
		{"404 No\r\n\r\nx", "200 OK\r\n\r\npage", "404 No\r\n\r\nx", "200 OK\r\n\r\npage"},
		{"200 OK\r\n\r\nx", "200 OK\r\n\r\nX", "200 OK\r\n\r\ny", ""},
		{"302 Go\r\nLocation: /a\r\n\r\n", "302 Go\r\nLocation: /api/a\r\n\r\n", "302 Go\r\nLocation: /b\r\n\r\n", ""},
	} {
		got, shown := Rewrite{reply(c.sent), reply(c.passed)}.ApplyToReply(reply(c.now))
		if shown != (c.want != "") || shown && string(got.Bytes()) != string(reply(c.want).Bytes()) {
			t.Errorf("%q: it gives %q, %v", c, got.Bytes(), shown)
		}
	}
}

func TestABlockOfHeadersIsRewrittenAsARecordedOneWas(t *testing.T) {
	block := func(pairs ...string) *Frame {
		f := new(Frame)
		for pair := range slices.Chunk(pairs, 2) {
			f.Fields = append(f.Fields, hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
		return f
	}
	sent, passed, now := block(":status", "200", "secret", "1"), block(":status", "200", "region", "north"), block(":status", "409", "secret", "2")
	if got, shown := RewriteFields(sent, passed, now); !shown || !slices.Equal(got.Fields, block(":status", "409", "region", "north").Fields) {
		t.Errorf("it gives %v, %v", got.Fields, shown)
	}
	passed.Unknown = 2
	if _, shown := RewriteFields(sent, passed, now); shown {
		t.Error("a field that the proxy added is not known, and the result is called shown")
	}
}
