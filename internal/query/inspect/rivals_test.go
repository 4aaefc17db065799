package inspect

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAStoresAnswerFollowsItsRequest(t *testing.T) {
	const lpop, blpop, record = "*2\r\n$4\r\nlpop\r\n$1\r\nq\r\n", "*2\r\n$5\r\nblpop\r\n$1\r\nq\r\n", "$3\r\njob\r\n"
	const pushed = ">3\r\n$7\r\nmessage\r\n$1\r\nc\r\n" + record
	s := newScript(t)
	read := abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: 5}
	read.Seq = s.add(read, "x")
	in := New(s.b.Window())
	for name, c := range map[string]struct {
		request, read string
		want          uint64
	}{
		"LPOP":                   {lpop, record, 1},
		"BLPOP":                  {blpop, "*2\r\n$1\r\nq\r\n" + record, 1},
		"the start of an answer": {lpop, record[:6], 1},
		"the start of a row":     {"Q\x00\x00\x00\x0dselect 1\x00", "D\x00\x00\x01\x00job", 1},
		"an answer and a push":   {lpop, record + pushed, 0},
		"the start of a push":    {lpop, pushed[:20], 0},
	} {
		var session protocols.Session
		session.Wrote(1, []byte(c.request))
		decoded := session.Read(2, []byte(c.read))
		for _, decryptedLate := range []bool{false, true} {
			m := must.Get(in.describeContent(&eventContent{segment: in.Processes[0].Segments[0], record: read, operations: decoded, part: decryptedLate}))
			if m.askedAt != c.want {
				t.Errorf("%s, decrypted late: %v: it was asked at %d, not %d", name, decryptedLate, m.askedAt, c.want)
			}
		}
	}
}
