//go:build knownissues

package recorder_test

import (
	"context"
	"math"
	"os"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// vouchesSoon reports whether a recorder that has just started has a say in the roster within a few seconds.
func vouchesSoon(t *testing.T, r *client.Recorder) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; client.Pause(ctx) {
		if list, _ := r.List(ctx, &api.ListRequest{Topic: client.TopicRosters, To: math.MaxInt64, Last: 1}); list.GetCurrent() {
			return true
		}
	}
	return false
}

// See journal/bugs/O43-restart-while-a-recorder-is-dead.md.
func TestKnownIssueARebootedRecorderWaitsForADeadOne(t *testing.T) {
	f := recordertest.Start(t, "us")
	f.Stop("us-1")
	f.Stop("us-2")
	must.Do(t, os.Remove(f.Dir("run/us-2.roster")))
	f.Start("us-2")
	if !vouchesSoon(t, f.DialPrivileged().Cluster("us").Recorders[1]) {
		t.Error("it has no say in the roster, so no cut is published")
	}
}

func TestKnownIssueAHostThatNothingListsIsNotAwaited(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) { awaitNewerHost(t) })
}
