package recorder_test

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// The recorders' own run-up is 15 minutes. That of the pinned time was a day, so the days on each side of it stay.
func TestAPinKeepsTheRunUpThatItsTimeWasRecordedWith(t *testing.T) {
	recordertest.InVirtualTime(t, testAPinKeepsTheRunUpThatItsTimeWasRecordedWith)
}

func testAPinKeepsTheRunUpThatItsTimeWasRecordedWith(t *testing.T) {
	p := newPast(t, often)
	m := seal.Manifest{Cluster: "us", Roster: roster.Roster{Through: p.now - 6*day}}
	m.NoteRunUp(day)
	must.Do(t, p.f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, p.now, m.Encode())))
	must.Do(t, retention.Add(t.Context(), p.c, "incident", p.now-7*day-1e6, p.now-7*day+1e6))
	p.restart(60*time.Hour, 0)
	p.awaitOnly(0, 1, 2, 6, 7, 8)
}

// The pinned time had a run-up of two days. With that margin around the rest too, days 2 and 3 would stay.
func TestAPinsLongRunUpKeepsNoOtherTime(t *testing.T) {
	recordertest.InVirtualTime(t, testAPinsLongRunUpKeepsNoOtherTime)
}

func testAPinsLongRunUpKeepsNoOtherTime(t *testing.T) {
	p := newPast(t, often)
	m := seal.Manifest{Cluster: "us", Roster: roster.Roster{Through: p.now - 9*day}}
	m.NoteRunUp(2 * day)
	must.Do(t, p.f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, p.now, m.Encode())))
	must.Do(t, retention.Add(t.Context(), p.c, "incident", p.now-10*day-1e6, p.now-10*day+1e6))
	p.restart(36*time.Hour, 0)
	p.awaitOnly(0, 1, 8, 9)
}

// Recorders publish in turn, and one of 0.4 leaves the run-ups out.
func TestAPinKeepsItsRunUpBesideARecorderThatRecordsNone(t *testing.T) {
	recordertest.InVirtualTime(t, testAPinKeepsItsRunUpBesideARecorderThatRecordsNone)
}

func testAPinKeepsItsRunUpBesideARecorderThatRecordsNone(t *testing.T) {
	p := newPast(t, often)
	m := seal.Manifest{Cluster: "us", Roster: roster.Roster{Through: p.now - 6*day}}
	older := client.Note(client.TopicManifests, p.now+1, m.Encode())
	m.NoteRunUp(day)
	both := []client.Item{client.Note(client.TopicManifests, p.now, m.Encode()), older}
	must.Do(t, p.f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), both...))
	must.Do(t, retention.Add(t.Context(), p.c, "incident", p.now-7*day-1e6, p.now-7*day+1e6))
	p.restart(60*time.Hour, 0)
	p.awaitOnly(0, 1, 2, 6, 7, 8)
}
