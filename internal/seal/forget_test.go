package seal_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// Machines restart, go silent, are removed and come back. Whatever the roster then forgets, later time is judged the same.
func TestForgettingChangesNoVerdictAfterTheHorizon(t *testing.T) {
	const step, steps = 10_000_000, 60
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		m, summaries, copies := churn(rng, step, steps)
		horizon := int64(steps/2+rng.IntN(steps/4))*step + step/2
		forgot := m.Merge(seal.Manifest{Roster: m.Roster.Forget(horizon / 2).Forget(horizon)})
		verdict := func(m seal.Manifest) (spans []string) {
			for _, s := range seal.Judge(seal.Evidence{Manifests: []seal.Manifest{m}, Summaries: summaries, Horizon: horizon}).Spans(horizon+1, steps*step) {
				spans = append(spans, fmt.Sprint(s.From, s.State, s.Absent))
			}
			return spans
		}
		if got, want := verdict(forgot), verdict(m); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %q, want %q\n%s\n%s", seed, got, want, forgot.Roster.Encode(), m.Roster.Encode())
		}
		for _, old := range copies {
			if merged := forgot.Roster.Merge(old); !bytes.Equal(merged.Encode(), forgot.Roster.Encode()) {
				t.Fatalf("seed %d: the copy of %d changes\n%s to\n%s", seed, old.Through, forgot.Roster.Encode(), merged.Encode())
			}
		}
	}
}

// churn returns a random history of four hosts, and a copy of the roster after each step.
func churn(rng *rand.Rand, step, steps int64) (m seal.Manifest, summaries []*format.Summary, copies []roster.Roster) {
	m = seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{})
	last, running := map[string]uint64{}, map[string]bool{}
	for now := int64(step); now <= steps*step; now += step {
		host, address := fmt.Sprint("h", rng.IntN(4)), fmt.Sprint("10.0.0.", 1+rng.IntN(8)/7+2*rng.IntN(2))
		switch r := m.Roster; rng.IntN(7) {
		case 0, 1, 2:
			m.Roster = r.Admit(roster.Applicant{Host: host, Incarnation: uint64(now), Predecessors: []uint64{last[host]}, Asked: now, Addresses: []string{address}}, now)
			last[host], running[host] = uint64(now), true
		case 3:
			m.Roster, running[host] = r.Fence(host, now), false
		case 4, 5:
			if r.Awaits(host) {
				m.Roster, running[host] = r.Remove(host, now, rng.IntN(2) == 0), false
			}
		}
		m.Roster = m.Roster.Close(now + step - 1)
		copies = append(copies, m.Roster)
		for i := range 4 {
			if host := fmt.Sprint("h", i); running[host] {
				s := &format.Summary{Host: host, Cluster: "us", Incarnation: last[host], Since: now - 1, Time: now + step - 1}
				if rng.IntN(4) == 0 {
					s.ListsAddresses, s.Peers = true, []format.Peer{{Address: fmt.Sprint("10.0.0.", 1+rng.IntN(4)), From: now + 5, To: now + 9, Outside: true}}
				}
				summaries, m.Stored[host], m.Chains[roster.Key(host, last[host])] = append(summaries, s), s.Time, s.Time
			}
		}
	}
	return m, summaries, copies
}

func TestForgettingBetweenPinsChangesNoOtherVerdict(t *testing.T) {
	const step, steps = 10_000_000, 160
	for seed := range uint64(20) {
		m, summaries, copies := churn(rand.New(rand.NewPCG(seed, 0)), step, steps)
		forgot := m
		for _, g := range []roster.Gap{{From: 15, To: 40}, {From: 15, To: 70}, {From: 80, To: 110}, {From: 80, To: 145}} {
			forgot = forgot.Merge(seal.Manifest{Roster: forgot.Roster.ForgetWithin(roster.Gap{From: g.From*step + step/2, To: g.To*step + step/2})})
			copies = append(copies, forgot.Roster)
		}
		if len(forgot.Roster.Encode()) >= len(m.Roster.Encode()) {
			t.Fatalf("seed %d: nothing was forgotten of %s", seed, m.Roster.Encode())
		}
		for _, kept := range []seal.Stretch{{From: 1, To: 15}, {From: 71, To: 80}, {From: 146, To: steps}} {
			verdict := func(m seal.Manifest) (spans []string) {
				e := seal.Evidence{Manifests: []seal.Manifest{m}, Summaries: summaries, Horizon: kept.From * step}
				for _, s := range seal.Judge(e).Spans(kept.From*step+1, kept.To*step) {
					spans = append(spans, fmt.Sprint(s.From, s.State, s.Absent))
				}
				return spans
			}
			if got, want := verdict(forgot), verdict(m); !slices.Equal(got, want) {
				t.Fatalf("seed %d: got %q, want %q\n%s\n%s", seed, got, want, forgot.Roster.Encode(), m.Roster.Encode())
			}
		}
		for _, old := range copies {
			if merged := forgot.Roster.Merge(old); !bytes.Equal(merged.Encode(), forgot.Roster.Encode()) {
				t.Fatalf("seed %d: the copy of %d changes\n%s to\n%s", seed, old.Through, forgot.Roster.Encode(), merged.Encode())
			}
		}
	}
}
