package verdict

import (
	"testing"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A subscriber publishes for one request, and later reads from NATS and raises an alarm. If a queue's message were taken for
// the answer to that write, the request would be part of the alarm's story, and explain would blame it.
func TestAQueuesMessageBeginsNewWork(t *testing.T) {
	for verbs, beginsWork := range map[string]bool{"MSG": true, "HMSG": true, "PONG": false} {
		const client, queue = 5, 6
		b := windowtest.New(t)
		worker := b.Start("worker", 1)
		worker.Add(abi.Record{Kind: abi.Syscall, Op: kernel.SysConnect, FD: queue})
		earlier := worker.Add(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: client, Data: []byte("POST /join")})
		worker.Add(abi.Record{Kind: abi.Write, Op: kernel.SysWrite, FD: queue, Result: 3})
		read := worker.Add(abi.Record{Kind: abi.Read, Op: kernel.SysRead, FD: queue, Result: int64(len(verbs)), Data: []byte(verbs)})
		alarm := worker.Add(abi.Record{Kind: abi.Output, Op: kernel.SysWrite, FD: 1})
		r := newRun(inspect.New(b.Window()), earlier.Time)
		p := r.in.Processes[0]
		m := &inspect.Message{Event: r.in.Describe(p.Segments[0], &read), Body: &verbs}
		m.Protocol, m.Verbs = protocols.NATS, verbs
		r.hear(m, alarmed)

		line, err := r.readTimeline()
		if err != nil {
			t.Fatal(err)
		}
		want := earlier.Seq
		if beginsWork {
			want = read.Seq
		}
		if got := line.at(p, alarm.Seq).start().seq; got != want {
			t.Errorf("after %s, the alarm comes of event %d, want %d", verbs, got, want)
		}
	}
}
