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

// The host was silent through all the time that is kept, so a pull of any of that needs to know what it ran.
func TestTheLastSummaryOfAHostThatHasJustEndedIsKept(t *testing.T) {
	for name, end := range map[string]func(r roster.Roster, now int64) roster.Roster{
		"removed": func(r roster.Roster, now int64) roster.Roster { return r.Dismiss("lost", now) },
		"restarted": func(r roster.Roster, now int64) roster.Roster {
			return r.Admit(roster.Applicant{Host: "lost", Incarnation: 2, Asked: now, Predecessors: []uint64{1}}, now)
		},
	} {
		t.Run(name, func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				p, _ := stageSilentHosts(t)
				const last, lastButOne = 2, 3
				stored := p.now - 5*day
				for i, at := range map[int]int64{last: stored, lastButOne: stored - 1} {
					s := &format.Summary{Host: "lost", Incarnation: 1, Since: at - 1, Time: at}
					p.days[i] = []client.Item{client.Note(client.TopicSummaries, at, s.Encode())}
					must.Do(t, p.c.Put(t.Context(), p.days[i]...))
					awaitWhole(t, p.c, p.days[i])
				}
				m := seal.Manifest{Cluster: "us", Stored: map[string]int64{"lost": stored}, Chains: map[string]int64{roster.Key("lost", 1): stored}}
				m.Roster = end(roster.Roster{}.Admit(roster.Applicant{Host: "lost", Incarnation: 1}, stored-day).Fence("lost", stored), p.now)
				if name == "restarted" {
					m.Stored["lost"], m.Chains[roster.Key("lost", 2)] = p.now+2, p.now+2
				}
				published := client.Note(client.TopicManifests, p.now+2, m.Encode())
				must.Do(t, p.f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), published))
				awaitWhole(t, p.c, []client.Item{published})
				p.restart(time.Hour, 0)
				p.awaitOnly(cutOffHost, last)
			})
		})
	}
}
