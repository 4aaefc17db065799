//go:build knownissues

package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// KB29-a-wide-storys-rerun-does-not-end: even a call with just the recorded bytes makes its target run.
func TestKnownIssueACheckOfHealthUnderTLSHasNoRecordedAnswer(t *testing.T) {
	record := []byte("\x17\x03\x03\x00\x04ping")
	o := opening(4, abi.Stream)
	o.Traits, o.Remote, o.Cut, o.Correspondents = abi.IsDialled, address("10.0.0.2:443"), true, []format.ProcessID{2}
	o.Transcript = &baseline.Transcript{Written: []baseline.Chunk{{Seq: 100, Time: ms, Bytes: record}}, Read: []baseline.Chunk{{Seq: 101, Time: 2 * ms, Bytes: record}}}
	w, ps := changed(lifeOf("client", "a", o))
	w.Scope = Scope{}
	ps[0].departs()
	ps[0].noteScoped(nil, &abi.Record{Kind: abi.Send, FD: 4, Seq: 1, Stream: 1 << 32})
	w.network.sockets[o].talk.say(record, &abi.Record{FD: 4, Time: ms})
	if escapes := w.omissions().Escapes; !escapes[0].Answered {
		t.Error("it has no answer")
	}
}
