package web

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/audit"
)

func TestASearchIsNotListedAsAFault(t *testing.T) {
	for action, want := range map[audit.Action]bool{audit.Pull: false, audit.Cache: false, audit.Job: false, audit.Apply: true, audit.Clear: true} {
		if disturbs(action) != want {
			t.Errorf("%s is listed: %v", action, !want)
		}
	}
}

func TestOnlyTheHostThatIsBehindIsAwaited(t *testing.T) {
	paused, healthy := seal.Wait{Cluster: "ap", Host: "ap-1", For: seal.AwaitedLog}, seal.Wait{Cluster: "us", Host: "us-1", For: seal.AwaitedLog}
	listed := []seal.Span{{From: 0, To: 9}, {From: 10, To: 100, State: seal.Open, Waits: []seal.Wait{paused, healthy}}}
	spans, recent := withoutUsualLag(listed, seal.Span{From: 10, To: 94, State: seal.Open, Waits: []seal.Wait{paused}})
	last := spans[len(spans)-1]
	if !slices.Equal(last.Waits, []seal.Wait{paused}) || blame(last, seal.Manifest{Cluster: "us"}).State != seal.Sealed || blame(last, seal.Manifest{Cluster: "ap"}).State != seal.Open {
		t.Errorf("the spans are %+v", spans)
	}
	if len(recent) != 1 || recent[0].From != last.To+1 || recent[0].To != 100 || recent[0].State != seal.Open {
		t.Errorf("the last seconds are %+v", recent)
	}
	if spans, recent = withoutUsualLag(listed, seal.Span{}); len(spans[1].Waits) != 2 || recent != nil {
		t.Errorf("with nothing overdue, the spans are %+v and %+v", spans, recent)
	}
}
