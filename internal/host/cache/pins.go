package cache

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
)

// pinsFile keeps the pinned time for an agent that starts out of reach of its recorders.
const pinsFile = "pins"

// Pin sets the time whose frames outlast the others. They may take up to half of the cache; beyond that, the oldest go.
func (c *Cache) Pin(pinned seal.Stretches) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	f := c.files
	if err := f.open(); err != nil || slices.Equal(pinned, f.pinned) {
		return err
	}
	f.mu.Lock()
	f.pinned = pinned
	f.mu.Unlock()
	text, _ := json.Marshal(pinned) // it holds nothing that can fail
	return config.WriteFile(filepath.Join(f.dir, pinsFile), text)
}

func (f *files) loadPins() (pinned seal.Stretches) {
	text, _ := os.ReadFile(filepath.Join(f.dir, pinsFile))
	_ = json.Unmarshal(text, &pinned) // without the file, nothing is pinned until the recorders say so
	return pinned
}

func (f *files) isPinned(p *pair) bool {
	return slices.ContainsFunc(f.pinned, func(s seal.Stretch) bool { return s.From <= p.to && s.To >= p.from })
}
