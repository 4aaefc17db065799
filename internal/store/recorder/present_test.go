package recorder_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// An agent joins again at once only if there is a notice that lacks it.
func TestARosterWithNoHostsIsAnnounced(t *testing.T) {
	recordertest.InVirtualTime(t, testARosterWithNoHostsIsAnnounced)
}

func testARosterWithNoHostsIsAnnounced(t *testing.T) {
	c := startOne(t).DialPrivileged().Cluster("us")
	notices := board.New(func() int64 { return time.Now().UnixMicro() })
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() { c.Recorders[0].WatchBoard(ctx, notices.Post) })
	must.Eventually(t, "the notice", func() error {
		_, err := c.Roster(ctx, 1)
		if len(notices.Read(board.Present)["us"]) == 0 {
			return errors.Join(errors.New("there is none"), err)
		}
		return nil
	})
}
