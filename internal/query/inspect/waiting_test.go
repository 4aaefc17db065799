package inspect_test

import (
	"testing"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestALineThatWaitedMayHaveCausedWhatIsStampedBeforeIt(t *testing.T) {
	for _, checkpoint := range []bool{false, true} {
		b := windowtest.New(t)
		printer, reader := b.Start("printer", 1), b.Start("reader", 1)
		b.Now += 1e6
		printer.Add(abi.Record{Kind: abi.Timer})
		printer.Add(abi.Record{Kind: abi.Pending, Op: kernel.SysWrite, FD: 1})
		if checkpoint {
			printer.Checkpoint(2)
		}
		effect := reader.Add(abi.Record{Kind: abi.Signal, Time: b.Now + 1e6})
		printer.Add(abi.Record{Kind: abi.Timer, Time: b.Now + 2e6})
		line := printer.Add(abi.Record{Kind: abi.Output, Op: kernel.SysWrite, FD: 1, Flags: abi.Collect, Result: 1})
		reader.Add(abi.Record{Kind: abi.Timer, Time: b.Now + 5e6})
		printer.Add(abi.Record{Kind: abi.Timer})

		w := b.Window()
		if got := why(t, w, printer, line, reader, effect); got != "unknown" {
			t.Errorf("the line and what may be its effect are %s", got)
		}
		in := inspect.New(w)
		e, err := in.Event(w.Process(reader.ID).Event(effect.Seq))
		if err != nil {
			t.Fatal(err)
		}
		if err := in.MarkOrder(&e); err != nil || !e.OrderUncertain {
			t.Errorf("what may be its effect is listed first, with no mark: %v", err)
		}
	}
}
