//go:build knownissues

package catalog

import (
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
)

func TestKnownIssueARevokedClientStillReadsTheArchive(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "host", 0, 10)
	s.copy("us")
	s.whileStopped("us", func(string) error {
		s.recorders.Config.Revoked = config.Revoked{"client"}
		return nil
	})
	m, from, err := s.open().plan(t.Context(), Request{Span: between(s.at(4), s.at(5)), Fetched: func(int, int, int64) {}})
	if err == nil {
		err = withPurpose(m, from.source)(t.Context(), []format.Hash{siteChunk.ID}, func([]format.Hash, [][]byte) error { return nil })
	}
	if err == nil {
		t.Error("it fetched and decrypted a log, and no recorder served it")
	}
	t.Log(err)
}
