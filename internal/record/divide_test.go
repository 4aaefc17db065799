package record

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// mostLive returns the most by which the live heap grew during f, as the collector found it.
func mostLive(f func()) int64 {
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	before, most, done := live(), int64(0), make(chan struct{})
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for tick := time.Tick(time.Millisecond); ; most = max(most, live()-before) {
			select {
			case <-done:
				return
			case <-tick:
			}
		}
	})
	f()
	close(done)
	sampling.Wait()
	return most
}

func TestALongRecordingIsNotPairedAllAtOnce(t *testing.T) {
	const minutes, perMinute = 60, 12_000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // one slice at a time
	b := windowtest.New(t)
	began := b.Now
	servers := []*windowtest.Process{b.Start("a", 1), b.Start("b", 1)}
	for _, p := range servers {
		p.Add(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_GETSOCKNAME, FD: 3})
	}
	for minute := range int64(minutes) {
		for _, p := range servers {
			p.Checkpoint(minute + 2)
		}
		for i := range perMinute {
			servers[i%2].Add(abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: 3, Result: 1, Data: []byte("\x01\x00\x00\x00x"), Time: b.Now + 60e6/perMinute})
			if i%1000 == 999 {
				b.Flush()
			}
		}
	}
	m := window.Plan(b.Summaries(), window.Span{From: began, To: b.Now})
	divide(m, time.Minute)
	if held := mostLive(func() { must.Get(b.Writer().Finish(m)) }); held > 20*minutes*perMinute {
		t.Errorf("it held %d bytes for each datagram", held/(minutes*perMinute))
	} else {
		t.Log(held)
	}
}
