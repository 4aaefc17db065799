package protocols

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// converse feeds a session some writes, which begin with '>', and reads, which begin with '<'. They are numbered from 1.
func converse(s *Session, steps ...string) (lines []string) {
	var all []*Operation
	for i, step := range steps {
		feed := s.Read
		if step[0] == '>' {
			feed = s.Wrote
		}
		for _, o := range feed(uint64(i+1), []byte(step[1:])).Operations {
			if !slices.Contains(all, o) {
				all = append(all, o)
			}
		}
	}
	for _, o := range all {
		lines = append(lines, fmt.Sprintf("%s | %s | %s | %v %v", o.Name(), o.Request, strings.ReplaceAll(o.Answer, "\n", "; "), o.Writes, o.Reads))
	}
	return lines
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func encode(messages ...pgproto3.Message) string {
	var b []byte
	for _, m := range messages {
		b, _ = m.Encode(b)
	}
	return string(b)
}

var (
	seven    = []byte{0, 0, 0, 7}
	ready    = &pgproto3.ReadyForQuery{TxStatus: 'I'}
	seatRows = &pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("seat"), DataTypeOID: pgtype.Int4OID}}}
	execute  = encode(&pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{seven}, ResultFormatCodes: []int16{1}}, &pgproto3.Execute{})
	executed = encode(&pgproto3.BindComplete{}, &pgproto3.DataRow{Values: [][]byte{seven}}, &pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")})
	synced   = encode(&pgproto3.Sync{})
)

func TestAStatementThatWasPreparedEarlier(t *testing.T) {
	steps := []string{"<" + encode(ready), ">" + execute + synced, "<" + executed[:9], "<" + executed[9:] + encode(ready)}
	expect(t, converse(new(Session), steps...), `EXECUTE | execute s -- $1=\x00000007 | 1=\x00000007; 1 row | [2] [3 4]`)

	known := &Session{Prepared: func(string) (string, []byte, bool) {
		return "select seat from seats where id = $1", []byte(encode(&pgproto3.ParameterDescription{ParameterOIDs: []uint32{pgtype.Int4OID}}, seatRows)), true
	}}
	expect(t, converse(known, steps...), "SELECT seats | select seat from seats where id = $1 -- $1=7 | seat=7; 1 row | [2] [3 4]")
}

func TestAnErrorSkipsTheRestOfABatch(t *testing.T) {
	failure := encode(&pgproto3.ErrorResponse{Severity: "ERROR", Code: "23505", Message: "duplicate key"}, ready)
	expect(t, converse(new(Session), ">"+execute+execute+execute+synced, "<"+executed, "<"+failure,
		">"+encode(&pgproto3.Query{String: "rollback"}), "<"+encode(&pgproto3.CommandComplete{CommandTag: []byte("ROLLBACK")}, ready)),
		`EXECUTE | execute s -- $1=\x00000007 | 1=\x00000007; 1 row | [1] [2]`,
		`EXECUTE | execute s -- $1=\x00000007 | ERROR 23505: duplicate key | [1] [3]`,
		`EXECUTE | execute s -- $1=\x00000007 |  | [1] [3]`,
		"ROLLBACK | rollback | ROLLBACK | [4] [5]")
}

func TestRedisPipelinesAndPushes(t *testing.T) {
	expect(t, converse(new(Session), ">*2\r\n$4\r\nauth\r\n$2\r\npw\r\n*2\r\n$7\r\nhgetall\r\n$1", ">\r\nk\r\n",
		"<+OK\r\n>2\r\n+invalidate\r\n+k\r\n%1\r\n$1\r\na", "<\r\n$-1\r\n"),
		"AUTH | AUTH | OK | [1] [3]", "HGETALL | HGETALL k | [a: (nil)] | [1 2] [3 4]", "PUSH |  | [invalidate, k] | [] [3]")
}

func TestAnAnswerToACommandFromBeforeTheSession(t *testing.T) {
	expect(t, converse(new(Session), ">*2\r\n$3\r\nget\r\n$1\r\nb\r\n", "<+of a\r\n", ">*2\r\n$3\r\nget\r\n$1\r\nc\r\n", "<+of b\r\n", "<+of c\r\n"),
		"GET | GET b | of b | [1] [4]", "GET | GET c | of c | [3] [5]")
}

func TestAReadIsRenamedOnceItsAnswerHasMoved(t *testing.T) {
	s := new(Session)
	s.Wrote(1, []byte("*2\r\n$3\r\nget\r\n$1\r\nb\r\n*2\r\n$3\r\ndel\r\n$1\r\nc\r\n"))
	reads := []Decoded{s.Read(2, []byte("+of a\r\n")), s.Read(3, []byte("+of b\r\n")), s.Read(4, []byte(":1\r\n"))}
	for i, want := range []string{"", "GET", "DEL"} {
		reads[i].Revise(uint64(i + 2))
		if got := reads[i].Method(); got != want {
			t.Errorf("read %d answers %q, want %q", i+2, got, want)
		}
	}
}

func TestOtherProtocolsAreNotDecoded(t *testing.T) {
	expect(t, converse(new(Session), ">GET / HTTP/1.1\r\n\r\n", ">\x16\x03\x01\x00\x05hello", ">Query\n", ">*not redis\r\n", "<+OK\r\n"))
}

func TestNamesOfStatements(t *testing.T) {
	for sql, want := range map[string]string{
		"/* from a */ select extract(day from t), 'from b' from \"Seats\" s": "SELECT Seats",
		"insert into shop.orders(id) values (1)":                             "INSERT shop.orders",
		"UPDATE ONLY a SET b = 1":                                            "UPDATE a",
		"select * from (select 1) x":                                         "SELECT ",
		"-- ping":                                                            "PING ",
		"secret words":                                                       "OTHER ",
	} {
		if verb, table := nameSQL(sql); verb+" "+table != want {
			t.Errorf("%s is named %s %s", sql, verb, table)
		}
	}
}

func FuzzSession(f *testing.F) {
	f.Add(encode(&pgproto3.Parse{Name: "s", Query: "select $1", ParameterOIDs: []uint32{pgtype.Int4OID}})+execute+synced, encode(seatRows)+executed, execute)
	f.Add("*1\r\n$4\r\nping\r\n", "|1\r\n+a\r\n+b\r\n*2\r\n:1\r\n$1\r\nx\r\n", "*0\r\n")
	f.Add("PUB a 1\r\nx\r\n", "HMSG a 1 12 13\r\nNATS/1.0\r\n\r\nx\r\n", "PING\r\n")
	f.Add("gets a\r\n", "VALUE a 0 1\r\nx\r\nEND\r\n", "set a 0 0 1\r\nx\r\n")
	f.Add("\x09\x00\x00\x00\x16select ?", "\x01\x00\x00\x01\x01\x01\x00\x00\x02\x01\x02\x00\x00\x03\x01x", "\x0a\x00\x00\x00\x17\x00\x00\x00\x00\x00\x01\x00\x00\x00")
	const mongoMessage = "\x21\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\xdd\x07\x00\x00\x00\x00\x00\x00\x00\x0c\x00\x00\x00\x10n\x00\x01\x00\x00\x00\x00"
	f.Add(mongoMessage, mongoMessage, mongoMessage)
	request, answer := kafkaExchange(1, 0)
	f.Add(request, answer, request)
	f.Fuzz(func(_ *testing.T, first, answer, second string) {
		converse(new(Session), ">"+first, "<"+answer, ">"+second, "<"+answer)
	})
}

func TestEveryClassicReadOfMemcachedBeginsASession(t *testing.T) {
	long := "gets" + strings.Repeat(" price:000000001", 300) + "\r\n"
	for verb, steps := range map[string][]string{"GAT": {">gat 60 k\r\n"}, "GATS": {">gats 0 k j\r\n"}, "GETS": {">" + long[:4096], ">" + long[4096:]}, "GET": {">get k\u00a0\r\n"}} {
		if lines := converse(new(Session), append(steps, "<END\r\n")...); len(lines) != 1 || !strings.HasPrefix(lines[0], verb+" | ") || !strings.Contains(lines[0], "(miss)") {
			t.Errorf("%s is shown as %.100q", verb, lines)
		}
	}
}

func TestTheBytesThatADriverOfMySQLEscapesAreSpelledAsTheyAre(t *testing.T) {
	const query = "\x03insert into t values (_binary'a\\0\\n\\r\\Z\\'\\\"\\\\''z', 'b\\n', _binary'')"
	const want = "insert into t values (_binary'a\x00\n\r\x1a'\"\\'z', 'b\\n', _binary'')"
	if text := new(Session).Wrote(1, append([]byte{byte(len(query)), 0, 0, 0}, query...)).Text; string(text) != want {
		t.Errorf("it is spelled %q", text)
	}
}
