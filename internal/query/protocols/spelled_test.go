package protocols

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/must"
)

// finds reports whether a search would find a text in what any of the steps completed.
func finds(text string, steps ...string) bool {
	for i := range steps {
		d, v := last(steps[:i+1]...), NewValue(text)
		if strings.Contains(string(d.Before)+string(d.Text), text) || v != nil && v.In(&d, nil, nil) {
			return true
		}
	}
	return false
}

func TestTheValuesOfATextFileAreFoundHoweverItIsCut(t *testing.T) {
	const file = "PARCEL-1,a\nPARCEL-2,\"two\nlines\"\nPARCEL-3,unended"
	data := func(s string) string { return encode(&pgproto3.CopyData{Data: []byte(s)}) }
	query := func(s string) string { return ">" + encode(&pgproto3.Query{String: s}) }
	done := encode(&pgproto3.CopyDone{})
	for cut := 1; cut < len(file); cut++ {
		a, b := file[:cut], file[cut:]
		for name, steps := range map[string][]string{
			"copy from": {query("copy t from stdin csv"), ">" + data(a), ">" + data(b), ">" + done},
			"copy to":   {query("copy t to stdout (format CSV)"), "<" + data(a) + data(b) + done},
			"load data": {
				">" + packet(0, "\x03select 1"), ">" + packet(0, "\x03load data local infile 'f' into table t fields enclosed by '\"'"),
				"<" + packet(1, "\xfbf"), ">" + packet(2, a), ">" + packet(3, b), ">" + packet(4, ""),
			},
		} {
			for _, text := range []string{"PARCEL-1", "PARCEL-2", "two\nlines", "PARCEL-3,unended", file} {
				if !finds(text, steps...) {
					t.Fatalf("%s, cut at %d: %q is not found", name, cut, text)
				}
			}
		}
	}
}

func TestTheNumbersOfMySQLsOKAreFound(t *testing.T) {
	ok := "<" + packet(1, "\x00\xfc"+little(uint16(4711))+"\xfe"+little(int64(4815162342))+"\x02\x00\x00\x00")
	for _, request := range []string{"\x03insert into t values (1)", "\x03call p()", executeOne} {
		for _, text := range []string{"4711", "4815162342"} {
			if !finds(text, ">"+packet(0, request), ok) {
				t.Errorf("%s is not found in the answer to %q", text, request)
			}
		}
	}
}

func boundAs(oid uint32, value []byte) string {
	bind := &pgproto3.Bind{ParameterFormatCodes: []int16{1}, Parameters: [][]byte{value}}
	return ">" + encode(&pgproto3.Parse{Query: "select", ParameterOIDs: []uint32{oid}}, bind) + synced
}

func mongoCommand(command bson.D) string {
	document := string(must.Get(bson.Marshal(command)))
	return ">" + little([]int32{int32(21 + len(document)), 1, 0, 2013, 0}) + "\x00" + document
}

func TestATimeIsFoundHoweverItIsWritten(t *testing.T) {
	at := time.Date(2031, 5, 6, 7, 8, 9, 120e6, time.UTC)
	same := []string{
		"2031-05-06 07:08:09", "2031-05-06 07:08", "05-06 07:08", "2031-05-06 07:08:09.120000", "2031-05-06 07:08:09.12+00", "07:08:09.12+00",
		"2031-05-06T07:08:09.120Z", "2031-05-06 07:08:09.12 +0000 UTC", "2031-05-06T12:38:09.12+05:30", "2031-05-05 23:08:09.12-08",
	}
	others := []string{"2031-05-06 07:08:10", "2031-05-06 07:08:09.10", "2031-05-06 07:08:09.000", "2031-05-06 07:08:09.12+02"}
	for name, step := range map[string]string{
		"PostgreSQL": boundAs(pgtype.TimestamptzOID, inBinary(pgtype.TimestamptzOID, at)),
		"untyped":    boundAs(0, inBinary(pgtype.TimestamptzOID, at)),
		"MySQL":      ">" + packet(0, executeOne+"\x00\x01\x0c\x00\x0b"+little(uint16(2031))+"\x05\x06\x07\x08\x09"+little(uint32(120000))),
		"MongoDB":    mongoCommand(bson.D{{Key: "insert", Value: "t"}, {Key: "at", Value: at}}),
	} {
		for _, text := range slices.Concat(same, others) {
			// Where the type is unknown, the message is named as not searched, and only the start of a time is sought.
			want := slices.Contains(same, text) && (last(step).Whole || strings.HasPrefix(text, "2031"))
			if got := finds(text, step); got != want {
				t.Errorf("%s: %q is found: %v", name, text, got)
			}
		}
	}
}

func TestOtherValuesAreFoundAsTheirClientsPrintThem(t *testing.T) {
	interval := func(months, days int32, rest time.Duration) []string {
		value := pgtype.Interval{Months: months, Days: days, Microseconds: rest.Microseconds(), Valid: true}
		return []string{boundAs(pgtype.IntervalOID, inBinary(pgtype.IntervalOID, value))}
	}
	for text, steps := range map[string][]string{
		"1 year 2 mons 3 days 04:05:06.5": interval(14, 3, 4*time.Hour+5*time.Minute+6500*time.Millisecond),
		"-1 days +02:00:00":               interval(0, -1, 2*time.Hour),
		"1.5e-05":                         {boundAs(pgtype.Float8OID, inBinary(pgtype.Float8OID, 1.5e-05))},
		"31337":                           {">" + encode(&pgproto3.Query{String: "listen c"}), "<" + encode(&pgproto3.NotificationResponse{PID: 31337, Channel: "c"})},
		"4711":                            {mongoCommand(bson.D{{Key: "hello", Value: 1}, {Key: "maxAwaitTimeMS", Value: 4711}})},
	} {
		if !finds(text, steps...) {
			t.Errorf("%q is not found in %q", text, last(steps...).Text)
		}
	}
}

func TestAMessageWithValuesThatAreNotSpelledIsNotWhole(t *testing.T) {
	postgres, mysql := ">"+encode(&pgproto3.Query{String: "select 1"}), ">"+packet(0, "\x03select 1")
	number := little(int64(4815162342))
	for name, steps := range map[string][]string{
		"a function's arguments": {postgres, ">" + encode(&pgproto3.FunctionCall{Arguments: [][]byte{[]byte(number)}})},
		"a function's result":    {postgres, "<" + encode(&pgproto3.FunctionCallResponse{Result: []byte(number)})},
		"replication":            {postgres, "<" + encode(&pgproto3.CopyData{Data: []byte("w" + number)})},
		"a bulk execution":       {mysql, ">" + packet(0, "\xfa"+number)},
		"a binary log":           {mysql, ">" + packet(0, "\x12"), "<" + packet(1, "\x00\x00\x00"+number)},
	} {
		if last(steps...).Whole {
			t.Error(name)
		}
	}
}

func TestATimeIsFoundAsANumberOrAsHTTPWritesIt(t *testing.T) {
	at := time.Date(2031, 5, 6, 7, 8, 9, 120e6, time.UTC)
	for name, step := range map[string]string{
		"PostgreSQL": boundAs(pgtype.TimestamptzOID, must.Get(pgtype.NewMap().Encode(pgtype.TimestamptzOID, pgtype.BinaryFormatCode, at, nil))),
		"no type":    boundAs(0, must.Get(pgtype.NewMap().Encode(pgtype.TimestamptzOID, pgtype.BinaryFormatCode, at, nil))),
		"MongoDB":    mongoCommand(bson.D{{Key: "find", Value: "t"}, {Key: "at", Value: at}}),
	} {
		for sought, want := range map[time.Time]bool{at: true, at.Add(time.Second): false} {
			for _, text := range []any{sought.Unix(), sought.UnixMilli(), sought.UnixMicro(), sought.UnixNano(), fmt.Sprint(sought.Unix(), ".12"), sought.Format(http.TimeFormat)} {
				if finds(fmt.Sprint(text), step) != want {
					t.Errorf("%s: that %v is found is not %v", name, text, want)
				}
			}
		}
		if finds(fmt.Sprint(at.UnixMilli()+1), step) {
			t.Errorf("%s: the next millisecond is found", name)
		}
	}
}
