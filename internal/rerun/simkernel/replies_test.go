package simkernel

import (
	"bytes"
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAShorterReplyOverTLSEndsWhereTheRecordedOneWasCut(t *testing.T) {
	for _, c := range []struct {
		recorded int64
		now      int
		ends     bool
	}{{1208, 1173, true}, {1208, 1208, false}, {1100, 1090, false}} {
		x := &baseline.Exchange{Asks: []abi.Record{{Result: c.recorded}, {Result: 25}}}
		client := &talk{script: &baseline.Opening{}}
		if client.endsReply(x, bytes.Repeat([]byte{applicationData}, c.now)) != c.ends {
			t.Errorf("%+v does not hold", c)
		}
	}
}
