package agent_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/catalog"
)

func TestAHostHandsBackThePinsThatEveryRecorderHasForgotten(t *testing.T) {
	f := start(t, "us")
	host := f.agent("web-1", "us")
	c := must.Get(catalog.Open(f.Config))
	defer c.Close()
	whileStopped := func(change func(dir, backup string) error) {
		for _, r := range f.recorders {
			r.kill()
		}
		for _, r := range f.recorders {
			must.Do(t, change(r.dir, r.dir+".backup"))
			r.start()
		}
	}
	from := time.Now().UnixMicro()
	must.Eventually(t, "a sealed instant", func() error {
		if status, err := c.Status(t.Context()); err != nil || status.SealedThrough <= from {
			return fmt.Errorf("not yet: %v", err)
		}
		return nil
	})
	whileStopped(func(dir, backup string) error { return os.CopyFS(backup, os.DirFS(dir)) })
	must.Eventually(t, "pinning", func() error { return c.Pin(t.Context(), "incident", from, from+1) })
	must.Eventually(t, "a witness", func() error {
		if unwitnessed := c.AwaitWitnesses(t.Context(), "incident"); len(unwitnessed) > 0 {
			return fmt.Errorf("%v has none", unwitnessed)
		}
		return nil
	})
	host.kill()
	whileStopped(func(dir, backup string) error { return errors.Join(os.RemoveAll(dir), os.Rename(backup, dir)) })
	host.start()
	must.Eventually(t, "the pin's return", func() error {
		pins, err := c.Pins(t.Context())
		if err = errors.Join(err, c.VerifyPins(t.Context(), pins)); err != nil || len(pins) != 1 || len(pins[0].Clusters) != 1 {
			return fmt.Errorf("the pins are %+v: %v", pins, err)
		}
		return nil
	})
}
