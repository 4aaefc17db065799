package catalog

import (
	"testing"

	"reprise.dev/reprise/internal/seal"
)

// The seals are rolled back with the data, so only the host's later summaries show the loss.
func TestTimeThatARestoredFleetSkipsIsLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "host", 0, 10)
	restore := s.backUp("us")
	s.record("us", "host", 10, 20)
	s.copy("us")
	s.record("us", "host", 20, 30)
	restore()
	s.expect(s.open(), 24, 25, seal.Open) // for all that is known, the host has yet to ship it

	s.record("us", "host", 30, 40)
	away := s.open()
	away.closeArchives()
	s.expect(away, 14, 15, seal.Open)
	s.expect(s.open(), 14, 15, seal.Sealed)
	s.expect(s.open(), 24, 25, seal.Lost)
	s.expect(s.open(), 34, 35, seal.Sealed)
}

// The host's next summary is further off than a verdict reads.
func TestALongSkipIsLostFromItsStart(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "host", 0, 10)
	s.record("us", "host", 100, 110)
	s.expect(s.open(), 11, 12, seal.Lost)
	s.expect(s.open(), 111, 112, seal.Open)
}
