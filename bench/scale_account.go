package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

// sampled matches one shipment's id in a thousand. Histories are asked only of those, so that each
// machine need keep only what it printed of them.
var sampled = regexp.MustCompile(`SHP-\w+-\d+000\b`)

// An account is what one machine saw of a recording, or of what it asked afterwards.
type account struct {
	Figures    []*figure
	Lines      tally             `json:",omitempty"`
	Lags       [][2]float64      `json:",omitempty"` // seconds into the window, and the seal's lag then
	NearMisses []json.RawMessage `json:",omitempty"` // those of the sampled shipments
	Sampled    []string          `json:",omitempty"` // what was printed live of them
	Histories  []telling         `json:",omitempty"`
}

// A telling is the lines of output in one shipment's history.
type telling struct {
	Shipment string
	Lines    []string
}

func accountPath(dir, name string) string { return filepath.Join(dir, name+".account") }

func (a *account) save(dir, name string) error {
	text, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return os.WriteFile(accountPath(dir, name), text, 0o644)
}

func readAccount(path string) (a account, err error) {
	text, err := os.ReadFile(path)
	if err := errors.Join(err, json.Unmarshal(text, &a)); err != nil {
		return a, fmt.Errorf("%s: %w", path, err)
	}
	return a, nil
}
