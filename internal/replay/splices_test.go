package replay

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAStoredPartIsInTheOutflow(t *testing.T) {
	const body = "the body of a request"
	data := make([]byte, 2*abi.PieceOverhead+len(body))
	abi.PutPiece(data, []byte(body))
	l := &task{outcome: new(outcome)}
	l.hasOutflows = true
	l.steps = []step{{Record: abi.Record{Kind: abi.Part, Op: abi.OpBody, Seq: 2, Offset: 1, Result: int64(abi.Outgoing), Data: data}}}
	if err := l.land(2, nil); err != nil || string(l.outflow) != body {
		t.Errorf("the outflow is %q, with %v", l.outflow, err)
	}
}
