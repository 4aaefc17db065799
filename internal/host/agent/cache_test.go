package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/retention"
)

func TestAPinAndItsRemovalReachTheCache(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("h", "us")
	to := time.Now().UnixMicro()
	awaitPinned := func(want bool) {
		must.Eventually(t, "the cache's pins", func() error {
			text, err := os.ReadFile(filepath.Join(agent.dir, "cache", "pins"))
			if err == nil && strings.Contains(string(text), fmt.Sprint(to)) != want {
				return fmt.Errorf("they are %s", text)
			}
			return err
		})
	}
	must.Eventually(t, "pinning", func() error { return retention.Add(t.Context(), f.us, "incident", to-1, to) })
	awaitPinned(true)
	must.Eventually(t, "unpinning", func() error {
		_, err := retention.Remove(t.Context(), f.us, "incident")
		return err
	})
	awaitPinned(false)
}
