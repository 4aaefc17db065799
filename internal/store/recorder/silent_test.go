package recorder_test

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// The expiry of what a host that has left shipped shows that the sweeps have run.
func TestWhatASilentHostLastNamedIsKeptUntilItIsRemoved(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatASilentHostLastNamedIsKeptUntilItIsRemoved)
}

func testWhatASilentHostLastNamedIsKeptUntilItIsRemoved(t *testing.T) {
	p, remove := stageSilentHosts(t)
	p.restart(time.Hour, 0)
	p.awaitOnly(cutOffHost)
	remove()
	p.awaitOnly()
}

const cutOffHost, leftHost = 0, 1

// stageSilentHosts stores old checkpoints of a host that is cut off, and of one that has left. Remove removes the first.
func stageSilentHosts(t *testing.T) (p *past, remove func()) {
	p = &past{t: t, f: recordertest.New(t, "us"), now: time.Now().UnixMicro(), binary: chunk(1000)}
	p.f.Config.CutEvery = often
	p.restart(100*24*time.Hour, 0)
	p.c = p.f.DialPrivileged().Cluster("us")
	must.Do(t, p.c.Put(t.Context(), p.binary))
	m := seal.Manifest{Cluster: "us", Stored: map[string]int64{}}
	publish := func(at int64) {
		item := client.Note(client.TopicManifests, at, m.Encode())
		must.Do(t, p.f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), item))
		awaitWhole(t, p.c, []client.Item{item})
	}
	at := p.now - 5*day
	for i, host := range []string{cutOffHost: "cut-off", leftHost: "left"} {
		binary := chunk(1000)
		s := &format.Summary{Host: host, Since: at - 1, Time: at, Reports: []format.Report{{Images: []format.Image{{Binary: []format.Hash{binary.ID}}}}}}
		p.days[i] = []client.Item{binary, client.Note(client.TopicSummaries, at, s.Encode())}
		must.Do(t, p.c.Put(t.Context(), p.days[i]...))
		awaitWhole(t, p.c, p.days[i])
		m.Roster.Members = append(m.Roster.Members, roster.Member{Host: host, Since: at - day})
		m.Stored[host] = at + time.Minute.Microseconds()
	}
	m.Roster = m.Roster.Remove("left", m.Stored["left"], true)
	publish(p.now)
	return p, func() {
		m.Roster = m.Roster.Remove("cut-off", m.Stored["cut-off"], false)
		publish(p.now + 1)
	}
}

// It says which processes the host ran. Each recorder deletes the one before it, so each has swept.
func TestASilentHostsLastSummaryIsKept(t *testing.T) {
	recordertest.InVirtualTime(t, testASilentHostsLastSummaryIsKept)
}

func testASilentHostsLastSummaryIsKept(t *testing.T) {
	p, remove := stageSilentHosts(t)
	const last, lastButOne = 2, 3
	stored := p.now - 5*day + time.Minute.Microseconds()
	for i, at := range map[int]int64{last: stored, lastButOne: stored - 1} {
		s := &format.Summary{Host: "cut-off", Since: at - 1, Time: at}
		p.days[i] = []client.Item{client.Note(client.TopicSummaries, at, s.Encode())}
		must.Do(t, p.c.Put(t.Context(), p.days[i]...))
		awaitWhole(t, p.c, p.days[i])
	}
	p.restart(time.Hour, 0)
	p.awaitOnly(cutOffHost, last)
	remove()
	p.awaitOnly()
}
