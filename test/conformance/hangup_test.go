//go:build root

package conformance

import (
	"iter"
	"os"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// The client's clock is a second ahead, so only a tag can order the two lines.
func TestAHangUpOrdersItsEffects(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.start("server", sockets.shimmed.path(t), "hangups", "server")
	r.start("client", r.secondAhead(), "hangups", "client")
	r.wait(0)
	r.ordersTheTwoLines(eventsAsRecorded)
}

// ordersTheTwoLines requires that what the client printed is a possible cause of what the server did.
func (r *recording) ordersTheTwoLines(events func(*testing.T, *window.Window, *window.Process) iter.Seq[*abi.Record]) {
	t := r.t
	time.Sleep(1100 * time.Millisecond) // a window ends at the present, and the last events are stamped ahead of that
	w := r.finish()
	times, ids := map[string]int64{}, map[string]string{}
	for _, p := range w.Processes {
		for e := range events(t, w, p) {
			if e.Kind == abi.Output {
				times[p.Name], ids[p.Name] = e.Time, p.Event(e.Seq).String()
			}
		}
	}
	if times["server"] <= times["client"] {
		t.Errorf("the effect is stamped %d µs before its cause", times["client"]-times["server"])
	}
	var answer struct{ Relation string }
	reprise(t, "why", w.Dir(), ids["client"], ids["server"], "--json").expect(t, 0).decode(t, &answer)
	if answer.Relation != "unknown" && answer.Relation != "before" {
		t.Errorf("why says %q", answer.Relation)
	}
}

// eventsAsRecorded yields a process's events with the stamps that it gave them, which the window may have corrected.
func eventsAsRecorded(t *testing.T, w *window.Window, p *window.Process) iter.Seq[*abi.Record] {
	return func(yield func(*abi.Record) bool) {
		for _, s := range p.Segments {
			contents, err := w.Contents(s)
			must(t, err)
			var parts []window.Part
			for _, part := range contents.Logs {
				parts = append(parts, window.Part{Chunk: part.Chunk, Last: part.Last})
			}
			c := w.Read(s, parts, s.First)
			for c.Next() {
				if !yield(&c.Record) {
					return
				}
			}
			must(t, c.Err())
		}
	}
}

// secondAhead returns a command that runs the socket programs with their clock a second ahead.
func (r *recording) secondAhead() string {
	t := r.t
	wrapper := r.in("ahead")
	must(t, os.WriteFile(wrapper+".txt", []byte("#!/bin/sh\nexec unshare --time --monotonic 1 --boottime 1 "+sockets.shimmed.path(t)+` "$@"`), 0o600))
	// A file that we wrote may still be open in another test's fork, and could not then be run.
	run(t, command(t, "install", wrapper+".txt", wrapper)).expect(t, 0)
	return wrapper
}

// The server is stopped and its channel is full, so the kernel drops the tag of the client's second line.
func TestAReadIsAfterItsWriteThoughTheChannelOverflowed(t *testing.T) {
	r, server := lineServer(t)
	began := time.Now()
	r.start("client", r.secondAhead(), "steps", "client")
	r.until("the first echo", func() bool { return read(t, r.in("client.out")) == "echoed\n" })
	slowest := time.Since(began) // the first tag took no longer, so the client's lead is known to within this
	r.pause("server")
	overflow(t, r.channelOf("tcp", int(server.Port())))
	must(t, os.WriteFile(r.in("work/step"), nil, 0o600))
	r.until("the second line", func() bool { return read(t, r.in("client.out")) == "echoed\nsent\n" })
	time.Sleep(slowest)
	r.resume("server")
	r.wait(0)
	time.Sleep(1100 * time.Millisecond) // as above
	w := r.finish()
	r.checksAndReplays(w)
	var wrote, got int64
	for _, p := range w.Processes {
		for e := range eventsAsRecorded(t, w, p) {
			if p.Name == "client" && e.Kind == abi.Write {
				wrote = e.Time
			} else if p.Name == "server" && e.Kind == abi.Read {
				got = e.Time
			}
		}
	}
	if got <= wrote {
		t.Errorf("the read is stamped %d µs before its write", wrote-got)
	}
}
