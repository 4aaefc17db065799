package httpwire

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// caller returns a function that writes a connection's next block of headers, given its names and values in turn.
func caller(t *testing.T) func(fields ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	return func(fields ...string) []byte {
		for f := range slices.Chunk(fields, 2) {
			_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}) // a Buffer does not fail
		}
		var out bytes.Buffer
		if err := http2.NewFramer(&out, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndHeaders: true, BlockFragment: block.Next(block.Len())}); err != nil {
			t.Fatal(err)
		}
		return out.Bytes()
	}
}

func TestALogMayBeginInAFrameAndAfterSomeHeadersWereCompressed(t *testing.T) {
	call := caller(t)
	call(":path", "/a.B/C", "x-id", "old")
	data := (&Frame{Type: http2.FrameData, Data: make([]byte, 300)}).Bytes(1)
	shown := []string{":path", "/a.B/C", "x-id", "recorded"}
	written := slices.Concat(data[100:], call(":path", "/a.B/C", "x-id", "buffered"), data, call(shown...))
	d := ResumeWritten(written, shown)
	frames := append(d.Feed(written[:50]), d.Feed(written[50:])...)
	if d.Broken || len(frames) != 3 || frames[2].Field(":path") != "/a.B/C" || frames[2].End != int64(len(written)) {
		t.Errorf("it reads %+v", frames)
	}
}

func TestAnOldEntryThatOnlyTheRerunUsesIsLearntFromHints(t *testing.T) {
	call := caller(t)
	call("x-retry", "1")
	d := Decoder{Headers: Headers{Old: map[int]hpack.HeaderField{}, Hints: []string{"x-id", "new", "x-retry", "1"}}}
	frames := d.Feed(append(call("x-id", "from before the change"), call(d.Hints...)...))
	if len(frames) != 2 || frames[1].Unknown > 0 || frames[1].Field("x-retry") != "1" {
		t.Errorf("it reads %+v", frames)
	}
}
