package agent

import (
	"bytes"
	"encoding/json"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/threshold"
)

const (
	receiptLife = time.Minute
	// flowReceiptGap is the mean time between the receipts of a cluster's hosts in which only the flows have changed.
	flowReceiptGap = 250 * time.Millisecond
)

// A receiptPoster decides what a host posts of its receipts. Each recorder hears a receipt from every other, and
// a busy host's flows change every second. So most such changes go under board.Flows, which is not passed on.
type receiptPoster struct {
	host                string
	whole, withoutFlows []byte // the last that was posted under board.Receipts
	postedAt            time.Time
	flows               []byte // and the last under board.Flows
}

func newReceiptPoster(host string) *receiptPoster {
	return &receiptPoster{host: host, whole: encode(fault.Receipt{}), withoutFlows: encode(fault.Receipt{})}
}

// encode is for receipts and orders, which hold nothing that can fail.
func encode(value any) []byte {
	text, _ := json.Marshal(value)
	return text
}

// next returns the notices that are due, given the host's receipt, the size of its cluster and the fleet's time.
func (p *receiptPoster) next(r fault.Receipt, hosts int, now int64) (notices []*api.Notice) {
	post := func(prefix string, value []byte) {
		notices = append(notices, &api.Notice{Key: prefix + p.host, Value: value, Posted: now, Expires: now + receiptLife.Microseconds()})
	}
	r.StaleFlows = hosts > threshold.Of.SmallCluster && len(r.Flows) > 0
	bare := r
	bare.Flows = nil
	whole, withoutFlows, age := encode(r), encode(bare), time.Since(p.postedAt)
	flowsDue := !bytes.Equal(whole, p.whole) && (!r.StaleFlows || age >= time.Duration(hosts)*flowReceiptGap)
	repeatDue := len(r.Flows)+len(r.Findings) > 0 && age > receiptLife/3
	if !bytes.Equal(withoutFlows, p.withoutFlows) || flowsDue || repeatDue {
		p.whole, p.withoutFlows, p.postedAt, p.flows = whole, withoutFlows, time.Now(), nil
		post(board.Receipts, whole)
	}
	if r.StaleFlows && !bytes.Equal(whole, p.flows) {
		p.flows = whole
		post(board.Flows, whole)
	}
	return notices
}
