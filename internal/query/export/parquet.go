package export

import (
	"cmp"
	"io"

	"github.com/parquet-go/parquet-go"
)

// A row is one event. Rows are in no order; the stored one is by time, process_id and number.
type row struct {
	ID        string `parquet:"id"`
	Time      int64  `parquet:"time,timestamp(microsecond)"`
	WallTime  int64  `parquet:"wall_time,timestamp(microsecond)"`
	ProcessID uint64 `parquet:"process_id,dict"`
	Number    uint64 `parquet:"number"`
	Cluster   string `parquet:"cluster,dict"`
	Host      string `parquet:"host,dict"`
	Service   string `parquet:"service,dict"`
	Process   string `parquet:"process,dict"`
	Kind      string `parquet:"kind,dict"`
	Peer      string `parquet:"peer,dict,optional"`
	Method    string `parquet:"method,dict,optional"`
	Reply     bool   `parquet:"reply"`
	Uncertain bool   `parquet:"order_uncertain"`
	Flow      uint64 `parquet:"flow,optional"`
	Call      uint64 `parquet:"call,optional"`
	TraceID   string `parquet:"trace_id,optional"`
	Detail    string `parquet:"detail,optional"`
	Body      string `parquet:"body,optional"`
	Metadata  string `parquet:"metadata,optional"`
	Status    string `parquet:"status,dict,optional"`
	Bytes     int64  `parquet:"bytes"`
	Fields    string `parquet:"fields,optional"`
}

type table struct {
	*parquet.GenericWriter[row]
	rows []row // not yet written
}

// rowsAtOnce spreads the cost that each write has for each column.
const rowsAtOnce = 256

func newParquet(w io.Writer, from source) encoder {
	return &table{GenericWriter: parquet.NewGenericWriter[row](w,
		parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(1<<17),
		parquet.KeyValueMetadata("reprise.window", from.window), parquet.KeyValueMetadata("reprise.caveat", from.caveat),
	)}
}

func (t *table) add(e *event) error {
	if !e.wanted {
		return nil
	}
	p := e.segment.Process
	t.rows = append(t.rows, row{
		ID: e.id.String(), Time: e.time.UnixMicro(), WallTime: e.wall.UnixMicro(), ProcessID: uint64(p.ID), Number: e.id.Seq,
		Cluster: p.Cluster, Host: p.Host, Service: p.Service, Process: p.Name,
		Kind: string(e.kind), Peer: e.peer, Method: e.method, Reply: e.reply, Uncertain: e.uncertain,
		Flow: e.flow, Call: e.call, TraceID: e.trace, Detail: e.detail, Body: e.body, Metadata: e.metadata,
		Status: e.status.String(), Bytes: int64(e.size), Fields: e.fields,
	})
	if len(t.rows) < rowsAtOnce {
		return nil
	}
	return t.writeRows()
}

func (t *table) writeRows() error {
	_, err := t.Write(t.rows)
	t.rows = t.rows[:0]
	return err
}

func (t *table) finish(*Report) error { return cmp.Or(t.writeRows(), t.Close()) }
