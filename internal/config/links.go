package config

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// Links is the state of the stand-in's simulated long links. It is kept in a file that is
// replaced whole. The agents and the relays read it every LinksPoll, and each applies it.
type Links []Link

// LinksPoll is how often the readers of a links file look at it.
const LinksPoll = 100 * time.Millisecond

// A Link is one direction between two clusters.
type Link struct {
	From  string        `json:"from"`
	To    string        `json:"to"`
	Delay time.Duration `json:"delay_ns"`
	Cut   bool          `json:"cut,omitzero"`
	Until time.Time     `json:"until,omitzero"` // if set, the cut then heals by itself
}

// ReadLinks reads a links file.
func ReadLinks(path string) (Links, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var links Links
	if err := json.Unmarshal(text, &links); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return links, nil
}

// Save replaces a links file.
func (ls Links) Save(path string) error {
	text, err := json.MarshalIndent(ls, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(text, '\n'))
}

// Between returns the state of one direction at a time. One that is not listed is perfect.
func (ls Links) Between(from, to string, now time.Time) (delay time.Duration, cut bool) {
	for _, l := range ls {
		if l.From == from && l.To == to {
			return l.Delay, l.Cut && (l.Until.IsZero() || now.Before(l.Until))
		}
	}
	return 0, false
}

// Into returns what abi.Host.Links must hold, at a time, on a host in the given cluster.
func (ls Links) Into(c *Config, cluster string, now time.Time) (into [abi.MaxClusters]abi.Link) {
	for i, from := range c.Clusters {
		delay, cut := ls.Between(from.Name, cluster, now)
		into[i].Delay = delay.Microseconds()
		if cut {
			into[i].Cut = 1
		}
	}
	return into
}
