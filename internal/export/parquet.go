package export

import (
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
}

type table struct{ *parquet.GenericWriter[row] }

func newParquet(w io.Writer, from source) encoder {
	return table{parquet.NewGenericWriter[row](w,
		parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(1<<17),
		parquet.KeyValueMetadata("reprise.window", from.window), parquet.KeyValueMetadata("reprise.caveat", from.caveat),
	)}
}

func (t table) add(l line) error {
	if !l.wanted {
		return nil
	}
	p := l.Segment.Process
	id, _ := trace(l.Line)
	_, err := t.Write([]row{{
		ID: l.ID.String(), Time: l.Time.UnixMicro(), WallTime: l.Wall.UnixMicro(), ProcessID: uint64(p.ID), Number: l.ID.Seq,
		Cluster: p.Cluster, Host: p.Host, Service: p.Service, Process: p.Name,
		Kind: string(l.Kind), Peer: l.Peer, Method: method(l.Line), Reply: l.Reply, Uncertain: l.OrderUncertain,
		Flow: l.Flow, Call: l.Call, TraceID: id, Detail: l.Detail, Body: l.body, Metadata: l.metadata,
	}})
	return err
}

func (t table) finish() error { return t.Close() }
