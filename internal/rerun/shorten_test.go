package rerun

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestNoCheckpointReplacesAWriteThatIsRead(t *testing.T) {
	b := windowtest.New(t)
	till, ledger := b.Start("till", 1), b.Start("ledger", 1)
	idle := till.Add(abi.Record{Kind: abi.Clock, Time: b.Now + 2*leastSaving})
	b.Flush()
	till.Add(abi.Record{Kind: abi.Clock})
	message := till.Write(ledger, "reserve")
	b.Flush()
	till.Add(abi.Record{Kind: abi.Clock})
	message.Read()
	w := b.Window()

	s := &shortening{Process: w.Process(till.ID)}
	must.Do(t, s.chooseStart(w, w.To, must.Get(namedPartEnds(t.Context(), w))[till.ID]))
	if s.checkpoint == nil || s.checkpoint.Seq != idle.Seq {
		t.Errorf("the new checkpoint is %+v; want it in the place of event %d", s.checkpoint, idle.Seq)
	}
}
