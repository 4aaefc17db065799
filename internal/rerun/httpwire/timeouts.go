package httpwire

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
)

// A gRPC call says how much of its deadline is left, to the microsecond, so no rerun writes quite the recorded bytes.

// A Comparison follows what a client writes on one HTTP/2 connection, in the recording and in a rerun.
type Comparison struct{ was, is Decoder }

// oldField begins the name that stands for an entry of HPACK's table from before the log.
const oldField = " old "

// NewComparison returns one that may begin at any frame.
func NewComparison() *Comparison {
	const mostEntries = 4096 / 32 // in a table of the default size
	old := map[int]hpack.HeaderField{}
	for i := range mostEntries {
		old[i] = hpack.HeaderField{Name: fmt.Sprint(oldField, i)}
	}
	return &Comparison{Decoder{Headers: Headers{Old: old}}, Decoder{Headers: Headers{Old: old}}}
}

// Alike takes the next write of each run, and reports whether they differ only in timeouts, by no more than a tolerance.
func (c *Comparison) Alike(was, is []byte, tolerance time.Duration) bool {
	sameField := func(a, b hpack.HeaderField) bool {
		return a == b || a.Name == b.Name && timeoutIn(a) > 0 && timeoutIn(b) > 0 && (timeoutIn(a)-timeoutIn(b)).Abs() <= tolerance
	}
	sameFrame := func(a, b Frame) bool {
		return a.Type == b.Type && a.Stream == b.Stream && a.Ends == b.Ends && a.Ack == b.Ack && a.Unknown+b.Unknown == 0 &&
			bytes.Equal(a.Data, b.Data) && slices.EqualFunc(a.Fields, b.Fields, sameField)
	}
	return slices.EqualFunc(c.was.Feed(was), c.is.Feed(is), sameFrame) && !c.was.Broken && !c.is.Broken &&
		c.was.block == nil && c.is.block == nil && bytes.Equal(c.was.unread, c.is.unread)
}

// Broken reports whether the connection has turned out not to be plain HTTP/2.
func (c *Comparison) Broken() bool { return c.was.Broken || c.is.Broken }

// timeoutIn returns gRPC's timeout if a field may be that, and otherwise 0.
func timeoutIn(f hpack.HeaderField) time.Duration {
	if f.Name != "grpc-timeout" && !strings.HasPrefix(f.Name, oldField) || !grpcTimeout.MatchString(f.Value) {
		return 0
	}
	d, _ := time.ParseDuration(f.Value + "s") // the pattern has checked it
	return d
}
