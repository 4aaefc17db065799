package inspect_test

import (
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestARecordedPeerWithNoTagsIsNotListedAsOutside(t *testing.T) {
	const client, stranger = "10.0.0.1", "10.0.0.1:50000"
	for name, c := range map[string]struct {
		also func(server *member)
		want []string
	}{
		"nothing else":                  {func(*member) {}, nil},
		"a stranger on the same host":   {func(s *member) { s.accept(serverAddress, stranger).read("hello") }, []string{client}},
		"a stranger's datagram":         {func(s *member) { receiveFrom(s.bind(serverAddress), stranger) }, []string{client}},
		"a stranger on a blocking port": {func(s *member) { s.socket().learn(syscall.SYS_ACCEPT4, stranger) }, []string{client}},
	} {
		f := newSkewed(t)
		a, b := f.start("client", 0), f.start("server", 0)
		a.dial(clientAddress, serverAddress).write(longText)
		b.accept(serverAddress, clientAddress).read(longText)
		c.also(b)
		f.Now = f.now + 10*second
		m := window.Plan(f.Summaries(), window.Span{From: f.from, To: f.Now})
		m.Outside = []string{client, serverAddress} // as the summaries of untagged traffic have it
		if got := f.Finish(m).Outside; !slices.Equal(got, c.want) {
			t.Errorf("%s: the outside peers are %q, not %q", name, got, c.want)
		}
	}
}

func receiveFrom(s socket, source string) {
	s.do(abi.Record{Kind: abi.Read, Op: syscall.SYS_RECVFROM, Flags: abi.Kept, FD: s.fd, Result: 5, Data: pieces([]byte("hello"), sockaddr(source))})
}
