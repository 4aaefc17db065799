package window

import (
	"time"

	"reprise.dev/reprise/internal/format"
)

// A Gap is a time in which a window knows less than everything about one process.
type Gap struct {
	Host    string           `json:"host"`
	Process string           `json:"process"` // its name; empty if the gap is of whatever ran on the host
	ID      format.ProcessID `json:"id,omitzero"`
	From    time.Time        `json:"from"`
	To      time.Time        `json:"to"`
	Level   format.Level     `json:"level"` // LevelMessages or LevelMissing
	Cause   string           `json:"cause"`
}
