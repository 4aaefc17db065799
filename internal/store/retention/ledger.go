package retention

import (
	"encoding/json"
	"fmt"

	"reprise.dev/reprise/internal/store/client"
)

// Recorders that are all restored from a backup forget the pins that were made since, and would delete their windows.
// So a cluster's pins are also written in a ledger, which a recorder signs and every host keeps on its own disk.
// A host can withhold a ledger or hand back an old one. Neither removes a pin, and it cannot add one of its own.

// TopicWitnessed lists a recorder's present ledger, once some host holds it. Nothing is stored there.
const TopicWitnessed = "pins/witnessed"

// A Ledger lists the pins that stand in one cluster.
type Ledger struct {
	Cluster string `json:"cluster"`
	// Began is when the cluster's first host joined, or 0. Recorders that know only of a later one have lost the time between.
	Began int64 `json:"began"`
	Pins  []Pin `json:"pins"`
}

// Ledger returns that of a cluster which keeps k. A pin that is only Asked is listed as Held, since it too stops deletion.
func (k Kept) Ledger(cluster string, began int64) Ledger {
	l := Ledger{Cluster: cluster, Began: began}
	for _, p := range k.Pins {
		if p.State != Removed {
			p.State = Held
			l.Pins = append(l.Pins, p)
		}
	}
	return l
}

// Item returns the ledger's form for signing. Equal ledgers have equal ids.
func (l Ledger) Item() client.Item {
	text, _ := json.Marshal(l) // strings and integers always encode
	return client.Note(client.TopicLedgers, 0, text)
}

// ParseLedger decodes the Summary of a ledger's item.
func ParseLedger(text []byte) (l Ledger, _ error) {
	if err := json.Unmarshal(text, &l); err != nil {
		return Ledger{}, fmt.Errorf("malformed ledger of pins: %w", err)
	}
	return l, nil
}
