package relay

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A link is a relay in front of an echo server, with a connection through it.
type link struct {
	*net.TCPConn
	outCut, backCut atomic.Bool
	heard           atomic.Int64 // bytes that reached the server
}

func (l *link) count(p []byte) { l.heard.Add(int64(len(p))) }

type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) { f(p); return len(p), nil }

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func newLink(t testing.TB, delay time.Duration) *link {
	l, echo, front := new(link), listen(t), listen(t)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		if c, err := echo.Accept(); err == nil {
			_, _ = io.Copy(c, io.TeeReader(c, writerFunc(l.count)))
			c.Close()
		}
	})
	r := Relay{
		Target: echo.Addr().String(),
		Out:    func() (time.Duration, bool) { return delay, l.outCut.Load() },
		Back:   func() (time.Duration, bool) { return delay, l.backCut.Load() },
	}
	serving.Go(func() { r.Serve(t.Context(), front) })
	c, err := net.Dial("tcp", front.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	l.TCPConn = c.(*net.TCPConn)
	return l
}

func (l *link) say(t testing.TB) {
	if _, err := l.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
}

func (l *link) hear(within time.Duration) error {
	_ = l.SetReadDeadline(time.Now().Add(within))
	_, err := l.Read(make([]byte, 1))
	return err
}

func TestEachWayIsDelayed(t *testing.T) {
	const delay = 30 * time.Millisecond
	l := newLink(t, delay)
	for range 3 {
		start := time.Now()
		l.say(t)
		if err := l.hear(time.Minute); err != nil || time.Since(start) < 2*delay {
			t.Fatalf("echo after %v: %v", time.Since(start), err)
		}
	}
}

func TestMoreThanTheWindowArrivesWholeAndThenEnds(t *testing.T) {
	l := newLink(t, 5*time.Millisecond)
	sent := make([]byte, 2*inFlight*pieceSize)
	rand.Read(sent)
	go func() { _, _ = l.Write(sent); _ = l.CloseWrite() }()
	if got, err := io.ReadAll(l); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestCutHoldsOneWayAndLosesNothing(t *testing.T) {
	l := newLink(t, time.Millisecond)
	l.say(t)
	if err := l.hear(time.Minute); err != nil {
		t.Fatal(err)
	}
	l.outCut.Store(true)
	l.backCut.Store(true)
	l.say(t)
	if err := l.hear(100 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) || l.heard.Load() != 1 {
		t.Fatalf("both ways cut: the server has %d bytes, and the caller %v", l.heard.Load(), err)
	}
	l.outCut.Store(false)
	for l.heard.Load() < 2 {
		time.Sleep(time.Millisecond)
	}
	if err := l.hear(100 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the way back cut: %v", err)
	}
	l.backCut.Store(false)
	if err := l.hear(time.Minute); err != nil {
		t.Fatalf("healed: %v", err)
	}
}

// BenchmarkRoundTrip shows how far a relay overshoots a link of 40 ms each way.
func BenchmarkRoundTrip(b *testing.B) {
	l := newLink(b, 40*time.Millisecond)
	l.say(b)
	_ = l.hear(time.Minute) // this one pays for the handshake
	for b.Loop() {
		l.say(b)
		if err := l.hear(time.Minute); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkStream shows what one connection carries over a link of 90 ms each way.
func BenchmarkStream(b *testing.B) {
	const size = 256 << 20
	l := newLink(b, 90*time.Millisecond)
	b.SetBytes(size)
	for b.Loop() {
		go func() { _, _ = l.Write(make([]byte, size)) }()
		if _, err := io.CopyN(io.Discard, l, size); err != nil {
			b.Fatal(err)
		}
	}
}
