package scratch

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/postgres"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestAnAnswerThatIsReadAfterTerminateIsNoNotification(t *testing.T) {
	const terminate, ready = "X\x00\x00\x00\x04", "Z\x00\x00\x00\x05I"
	o := &baseline.Opening{Life: &baseline.Life{Said: map[uint64][]byte{1: []byte(terminate)}}, Exchanges: []*baseline.Exchange{{
		Asks: []abi.Record{{Seq: 1}}, Answers: []baseline.Input{{Record: abi.Record{Seq: 2, Result: int64(len(ready))}, Payload: []byte(ready)}},
	}}}
	c := &engine.Conn{Process: new(window.Process), Opening: o}
	if err := (&store{engine: new(postgres.Engine)}).cutRequests(c, 1000); err != nil || len(c.Prelude) != 1 {
		t.Errorf("its prelude is %v, and the error %v", c.Prelude, err)
	}
}
