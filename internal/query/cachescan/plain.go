package cachescan

import (
	"bytes"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
)

// A search looks through consecutive frames of one process.
type search interface {
	Add(*format.Frame) ([]caches.Hit, error)
	Finish() ([]caches.Hit, caches.LeftOpen, error)
}

func newSearch(request *caches.Request, id format.ProcessID, first uint64) search {
	if request.Plain {
		return &plainSearch{text: []byte(request.Text)}
	}
	return inspect.NewCachedSearch(request.Text, id, first, request.HitsOnly)
}

// A plainSearch finds the records that hold the text as it is.
type plainSearch struct {
	text []byte
}

func (s *plainSearch) Add(frame *format.Frame) (hits []caches.Hit, err error) {
	if !bytes.Contains(frame.Records, s.text) {
		return nil, nil
	}
	var latest int64 // a Part may have no time of its own
	err = frame.Each(func(r *abi.Record) error {
		latest = max(latest, r.Time)
		if latest != 0 && (bytes.Contains(r.Data, s.text) || bytes.Contains(r.Body, s.text)) {
			hits = append(hits, caches.Hit{Process: frame.Process, Seq: r.Seq, Time: latest})
		}
		return nil
	})
	return hits, err
}

func (*plainSearch) Finish() ([]caches.Hit, caches.LeftOpen, error) {
	return nil, caches.LeftOpen{}, nil
}
