package protocols

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// bulks encodes each line as an array of its words.
func bulks(lines ...string) (encoded string) {
	for _, line := range lines {
		encoded += fmt.Sprintf("*%d\r\n", len(strings.Fields(line)))
		for word := range strings.FieldsSeq(line) {
			encoded += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
		}
	}
	return encoded
}

// roundTrip returns the operations of one write, and then the others of one read.
func roundTrip(written, read string) []*Operation {
	s := new(Session)
	asked := s.Wrote(1, []byte(written)).Operations
	return append(asked, slices.DeleteFunc(s.Read(2, []byte(read)).Operations, func(o *Operation) bool { return len(o.Writes) > 0 })...)
}

func TestTheRecordsThatOperationsPutAndTake(t *testing.T) {
	a, b := newRecord(Listed, "q", []byte("a")), newRecord(Listed, "q", []byte("b"))
	moved, entry, news := newRecord(Listed, "r", []byte("a")), newEntry("q", []byte("1-0"), digestOf([]RESP{{Text: []byte("k")}, {Text: []byte("v")}})), newRecord(Published, "q", []byte("a"))
	for _, c := range []struct {
		written, read string
		puts, takes   []Record
	}{
		{bulks("rpush q a b"), ":2\r\n", []Record{a, b}, nil},
		{bulks("rpush q a"), "-WRONGTYPE\r\n", nil, nil},
		{bulks("rpushx q a"), ":0\r\n", nil, nil},
		{bulks("spublish q a"), ":1\r\n", []Record{news}, nil},
		{bulks("multi", "xadd q * k v", "exec"), "+OK\r\n+QUEUED\r\n" + bulks("1-0"), []Record{entry}, nil},
		{bulks("multi", "rpush q a", "exec"), "+OK\r\n+QUEUED\r\n*-1\r\n", nil, nil},
		{bulks("multi", "rpush q a", "discard"), "+OK\r\n+QUEUED\r\n+OK\r\n", nil, nil},
		{bulks("blpop q 0"), bulks("q a"), nil, []Record{a}},
		{bulks("lpop q 2"), bulks("a b"), nil, []Record{a, b}},
		{bulks("blmpop 0 1 q left count 2"), "*2\r\n$1\r\nq\r\n" + bulks("a b"), nil, []Record{a, b}},
		{bulks("blmove q r left left 0"), "$1\r\na\r\n", []Record{moved}, []Record{a}},
		{bulks("brpoplpush q r 1"), "*-1\r\n", nil, nil},
		{bulks("xautoclaim q g c 0 0"), "*2\r\n$3\r\n0-0\r\n*1\r\n*2\r\n$3\r\n1-0\r\n" + bulks("k v"), nil, []Record{entry}},
		{bulks("ping"), bulks("message q a", "pong x"), nil, []Record{news}},
		{"pub q 1\r\na\r\n", "msg q 1 1\r\na\r\n", []Record{news}, []Record{news}},
	} {
		var puts, takes []Record
		for _, o := range roundTrip(c.written, c.read) {
			puts = append(puts, o.Puts...)
			if o.Record != (Record{}) {
				takes = append(takes, o.Record)
			}
		}
		if !slices.Equal(puts, c.puts) || !slices.Equal(takes, c.takes) {
			t.Errorf("%q, answered by %q, puts %v and takes %v; want %v and %v", c.written, c.read, puts, takes, c.puts, c.takes)
		}
	}
}

func TestAStreamsEntryIsKnownByItsFieldsToo(t *testing.T) {
	taken := roundTrip(bulks("xclaim q g c 0 1-0"), "*1\r\n*2\r\n$3\r\n1-0\r\n"+bulks("k v"))[1].Record
	for command, same := range map[string]bool{
		"xadd q * k v": true, "xadd q nomkstream maxlen ~ 9 limit 5 1-* k v": true, "xadd q MINID 0 1-0 k v": true, "xadd q * k other": false, "xadd q * j u k v": false,
	} {
		if put := roundTrip(bulks(command), "$3\r\n1-0\r\n")[0].Puts[0]; (put == taken) != same {
			t.Errorf("%q puts %v, and %v is taken", command, put, taken)
		}
	}
}

func TestAQueuedCommandHasItsOwnResult(t *testing.T) {
	all := roundTrip(bulks("multi", "set k v", "incr k", "exec"), "+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n+OK\r\n-ERR not an integer\r\n")
	if set, incr := all[1], all[2]; set.Failed || set.Outcome != "OK" || !incr.Failed || incr.Outcome != "ERR not an integer" {
		t.Errorf("the commands are %+v and %+v", set, incr)
	}
}
