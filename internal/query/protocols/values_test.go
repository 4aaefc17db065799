package protocols

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/must"
)

// last feeds a new session some steps, as converse does, and returns what the last completed.
func last(steps ...string) (d Decoded) {
	s := new(Session)
	for i, step := range steps {
		feed := s.Read
		if step[0] == '>' {
			feed = s.Wrote
		}
		d = feed(uint64(i+1), []byte(step[1:]))
	}
	return d
}

func inBinary(oid uint32, value any) []byte {
	return must.Get(pgtype.NewMap().Encode(oid, pgtype.BinaryFormatCode, value, nil))
}

func packet(number byte, payload string) string {
	return string(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))|uint32(number)<<24)) + payload
}

func little(value any) string {
	return string(must.Get(binary.Append(nil, binary.LittleEndian, value)))
}

const executeOne = "\x17\x01\x00\x00\x00\x00\x01\x00\x00\x00" // MySQL's statement 1

func TestFloatsAreWrittenAsPeopleWriteThem(t *testing.T) {
	bind := &pgproto3.Bind{ParameterFormatCodes: []int16{1}, Parameters: [][]byte{inBinary(pgtype.Float8OID, 1250000.75), inBinary(pgtype.Float4OID, float32(19.99))}}
	document := string(must.Get(bson.Marshal(bson.D{{Key: "insert", Value: "1E+06"}, {Key: "a", Value: -1250000.75}, {Key: "b", Value: 0.00001}})))
	for want, write := range map[string]string{
		"$1=1250000.75 $2=19.99":               encode(&pgproto3.Parse{Query: "select", ParameterOIDs: []uint32{pgtype.Float8OID, pgtype.Float4OID}}, bind) + synced,
		"?1=1250000.75 ?2=19.99":               packet(0, executeOne+"\x00\x01\x05\x00\x04\x00"+little(1250000.75)+little(float32(19.99))),
		`"1E+06","a":-1250000.75,"b":0.00001}`: little([]int32{int32(21 + len(document)), 1, 0, 2013, 0}) + "\x00" + document,
	} {
		if d := last(">" + write); !strings.HasSuffix(string(d.Text), want) || !d.Whole {
			t.Errorf("got %q, whole: %v; want %q", d.Text, d.Whole, want)
		}
	}
}

func TestTheValuesOfABinaryCopyAreFoundHoweverItIsCut(t *testing.T) {
	values := map[string][]byte{
		"771234567": inBinary(pgtype.Int8OID, 771234567), "-42": inBinary(pgtype.Int2OID, -42), "1094861636": inBinary(pgtype.Int4OID, 1094861636),
		"19.90": inBinary(pgtype.Float8OID, 19.9), "1234.56": inBinary(pgtype.NumericOID, 1234.56), "555666": inBinary(pgtype.Int8ArrayOID, []int64{1, 555666}),
		"2027-01-08": inBinary(pgtype.TimestamptzOID, time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)),
	}
	for text, value := range values {
		data := slices.Concat([]byte(copySignature), make([]byte, 8), []byte{0, 2, 255, 255, 255, 255, 0, 0, 0, byte(len(value))}, value)
		for cut := len(copySignature); cut < len(data); cut++ {
			d := last(">"+encode(&pgproto3.Query{String: "copy t from stdin binary"}), ">"+encode(&pgproto3.CopyData{Data: data[:cut]}), ">"+encode(&pgproto3.CopyData{Data: data[cut:]}))
			if !strings.Contains(string(d.Text), text) && !NewValue(text).In(&d, nil, nil) || NewValue("31337").In(&d, nil, nil) {
				t.Fatalf("cut at %d, %s is %q", cut, text, d.Text)
			}
		}
	}
}

func TestEachStatementOfABatchIsAnswered(t *testing.T) {
	d := last(">"+encode(&pgproto3.Parse{Name: "a", Query: "select 1"}, &pgproto3.Close{ObjectType: 'S', Name: "b"}, &pgproto3.Parse{Name: "c", Query: "select 2"})+synced,
		"<"+encode(&pgproto3.ParseComplete{}, &pgproto3.CloseComplete{}, &pgproto3.ParseComplete{}, ready))
	if len(d.Operations) != 3 || slices.ContainsFunc(d.Operations, func(o *Operation) bool { return !o.Answered }) {
		t.Errorf("of %d operations, not three are answered", len(d.Operations))
	}
}

func TestAnExecuteNamesItsPortal(t *testing.T) {
	bound := encode(&pgproto3.Parse{Query: "select * from a"}, &pgproto3.Bind{DestinationPortal: "a"}, &pgproto3.Parse{Query: "select * from b"}, &pgproto3.Bind{DestinationPortal: "b"})
	done := encode(&pgproto3.ParseComplete{}, &pgproto3.BindComplete{})
	if d := last(">"+bound+synced, "<"+done+done+encode(ready), ">"+encode(&pgproto3.Execute{Portal: "a"})+synced, "<"+executed[5:]); d.Method() != "SELECT a" {
		t.Errorf("the rows are of %s", d.Method())
	}
}

func TestMySQLsLongDataIsOfOneExecution(t *testing.T) {
	const types = "\x00\x01\xfe\x00\x08\x00"
	steps := []string{
		">" + packet(0, "\x16insert into t values (?, ?)"), "<" + packet(1, "\x00\x01\x00\x00\x00\x00\x00\x02\x00"),
		">" + packet(0, "\x18\x01\x00\x00\x00\x00\x00long"), ">" + packet(0, executeOne+types+little(int64(7))),
		">" + packet(0, executeOne+types+"\x05short"+little(int64(8))),
	}
	expect(t, []string{string(last(steps[:4]...).Text), string(last(steps...).Text)},
		"insert into t values (?, ?) -- ?1=long ?2=7", "insert into t values (?, ?) -- ?1=short ?2=8")
}

func TestMySQLsFilesAndContinuedPackets(t *testing.T) {
	query := "\x03select '" + strings.Repeat("x", mysqlContinued-9)
	if d := last(">"+packet(0, "\x03select 1"), ">"+packet(0, query), ">"+packet(1, "end'")); !d.Whole || !strings.HasSuffix(string(d.Text), "xend'") {
		t.Errorf("a long query has %d bytes of text", len(d.Text))
	}
	d := last(">"+packet(0, "\x03select 1"), ">"+packet(0, "\x03load data local infile 'f' into table t"), "<"+packet(1, "\xfbf"), ">"+packet(2, "a,b")+packet(3, ""))
	if !d.Whole || string(d.Text) != "a,b" {
		t.Errorf("a file is %q", d.Text)
	}
}

func TestANumberIsFoundInARowThatMariaDBDoesNotDescribe(t *testing.T) {
	d := last(">"+packet(0, executeOne), "<"+packet(1, "\x02\x00")+packet(2, "\x00\x00"+little(int64(4815162342108))+little(int32(4711))))
	if d.Whole || !NewValue("4815162342108").In(&d, nil, nil) || !NewValue("4711").In(&d, nil, nil) || NewValue("4712").In(&d, nil, nil) {
		t.Errorf("the row is %+v", d)
	}
}

func TestWhatIsNotDecodedIsNotWhole(t *testing.T) {
	query := ">" + encode(&pgproto3.Query{String: "select 1"})
	for name, steps := range map[string][]string{
		"no command":     {"<*2\r\n$1\r\nq\r\n$1\r\nx\r\n"},
		"no request":     {"<" + executed},
		"one too many":   {query, "<" + encode(ready) + executed},
		"malformed":      {query, "<D\x00\x00\x00\x01"},
		"unknown types":  {">" + execute + synced},
		"after an error": {">*1\r\n$4\r\nping\r\n", "<?", "<+OK\r\n"},
	} {
		if last(steps...).Whole {
			t.Error(name)
		}
	}
}

func TestALongAnswerIsParsedOnce(t *testing.T) {
	const items = 2000
	steps := append([]string{">*1\r\n$4\r\nkeys\r\n", fmt.Sprintf("<*%d\r\n", items)}, slices.Repeat([]string{"<*1\r\n$1\r", "<\nx\r\n"}, items)...)
	var d Decoded
	if n := testing.AllocsPerRun(1, func() { d = last(steps...) }); n > 20*items || strings.Count(string(d.Text), "x") != items {
		t.Errorf("%d items take %v allocations, and have %d bytes of text", items, n, len(d.Text))
	}
}

func TestAFramerAgreesWithTheParser(t *testing.T) {
	for _, value := range []string{"+OK\r\n", "$-1\r\n", "*0\r\n", "$2\r\n\r\n\r\n", "|1\r\n+a\r\n+b\r\n%1\r\n*2\r\n:1\r\n_\r\n$0\r\n\r\n", "*2\r\n+a\r\n?", "*x\r\n"} {
		var f RESPFramer
		for n := range len(value) + 1 {
			if _, size, err := ReadRESP([]byte(value[:n])); f.Ends([]byte(value[:n])) != (size > 0 || err != nil) {
				t.Errorf("they differ on %q", value[:n])
			}
		}
	}
}

func TestMongoDBsCompressedCommandsAreDecoded(t *testing.T) {
	body := append(make([]byte, 5), must.Get(bson.Marshal(bson.D{{Key: "find", Value: "rooms"}, {Key: "id", Value: 4711}}))...)
	var zipped bytes.Buffer
	z := zlib.NewWriter(&zipped)
	must.Get(z.Write(body))
	must.Get(0, z.Close())
	for id, packed := range [][]byte{body, s2.EncodeSnappy(nil, body), zipped.Bytes(), must.Get(zstd.NewWriter(nil)).EncodeAll(body, nil)} {
		header := little([]int32{int32(25 + len(packed)), 1, 0, 2012, 2013, int32(len(body))}) + little(uint8(id))
		if d := last(">" + header + string(packed)); d.Method() != "find rooms" || !d.Whole {
			t.Errorf("with compressor %d, it is %+v", id, d)
		}
	}
}
