package live

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// describe begins an exchange as Answer does.
func describe(c *port.Call) *exchange {
	x := &exchange{call: c}
	x.shape.Describe(c, &abi.Memory{{Start: abi.PageSize, End: 1 << 47}})
	x.record = c.Question(&x.shape)
	return x
}

func TestADirectWriteIsRecordedFirstAndSettledInPlace(t *testing.T) {
	for _, c := range []struct {
		name         string
		taken        bool
		result, want int64
		hole         bool
	}{
		{name: "whole", result: 5, want: 5},
		{name: "short", result: 2, want: 2},
		{name: "whole, after the agent took it", taken: true, result: 5, want: 5 | abi.Unsettled},
		{name: "short, after the agent took it", taken: true, result: 2, want: 5 | abi.Unsettled, hole: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newBench(t)
			b.begun, b.log.messages, b.log.seq, b.log.size, b.log.allocated = true, true, 7, abi.MinRingSize, abi.MinRingSize
			reserve(t, ringBytes, abi.MinRingSize)
			logged := func() abi.Record {
				r, _ := abi.Parse(kernel.Bytes(ringBytes, uintptr(b.log.head)))
				return r
			}
			line := []byte("hello")
			x := describe(&port.Call{Op: kernel.SysWrite, Args: [6]uintptr{1, kernel.Base(line), 5}, Direct: true, Asker: 1})
			x.record.Kind, x.record.Result = abi.Output, 5
			w := b.recordDirectWrite(x)
			if r := logged(); w == nil || string(r.Data) != "hello" || r.Result != 5|abi.Unsettled {
				t.Fatalf("before the write, the log has %+v", r)
			}
			b.commit(&abi.Record{Kind: abi.Signal}, nil) // another thread's event
			if c.taken {
				ring().TakenThrough = 7
			}
			if b.settleDirect(w, c.result); logged().Result != c.want || b.log.lost != c.hole {
				t.Errorf("the log has %+v, and lost is %v", logged(), b.log.lost)
			}
			last, _ := abi.Parse(kernel.Bytes(ringBytes+uintptr(b.log.last), abi.MaxOverhead))
			if confirmed := last.Op == abi.OpMade && last.Sent == 7; confirmed != (c.taken && !c.hole) {
				t.Errorf("the log ends with %+v", last)
			}
		})
	}
}

func TestAnExitSettlesAWriteWhoseCallHasReturned(t *testing.T) {
	b := newLoggingBench(t)
	b.log.messages, b.log.seq = true, 7
	line := []byte("hello")
	x := describe(&port.Call{Op: kernel.SysWrite, Args: [6]uintptr{1, kernel.Base(line), 5}, Direct: true, Asker: 1})
	x.record.Kind, x.record.Result = abi.Output, 5
	b.recordDirectWrite(x)
	if b.settleReturned() {
		t.Error("an exit would not wait for the call")
	}
	b.directWrites.returned(1, 5)
	b.settleBeforeExit()
	if r, _ := abi.Parse(kernel.Bytes(ringBytes, uintptr(b.log.head))); r.Result != 5 {
		t.Errorf("the log has %+v", r)
	}
}
