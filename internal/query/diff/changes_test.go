package diff

import (
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func said(lines ...string) (messages []inspect.Message) {
	for _, line := range lines {
		process, body, _ := strings.Cut(line, ": ")
		messages = append(messages, inspect.Message{Event: inspect.Event{Process: process}, Body: &body})
	}
	return messages
}

func bodies(messages []inspect.Message) (all []string) {
	for _, m := range messages {
		all = append(all, *m.Body)
	}
	return all
}

func TestOnlyTimesAreOverlooked(t *testing.T) {
	c := changes(said(
		"a: 10:00:01.5 booked S1 in 3.2ms",
		"a: 10:00:02.1 refused S2",
		"a: retry",
		"a: price 10.50",
		"a: 200\nA: 1\nB: 2\n\n{\"waitedMs\":68.1}",
		"b: moved",
	), said(
		"a: 10:00:01.7 booked S1 in 1m0.2s",
		"a: 10:00:02.1 booked S2",
		"a: retry",
		"a: retry",
		"a: price 10.51",
		"a: 200\nB: 2\nA: 1\n\n{\"waitedMs\":58}",
		"c: moved",
	))
	gone, added := []string{"10:00:02.1 refused S2", "price 10.50", "moved"}, []string{"10:00:02.1 booked S2", "retry", "price 10.51", "moved"}
	if !slices.Equal(bodies(c.Gone), gone) || !slices.Equal(bodies(c.New), added) || c.Retimed != 2 {
		t.Errorf("gone %q, new %q, %d retimed", bodies(c.Gone), bodies(c.New), c.Retimed)
	}
}

func TestOneRequestsReplyDoesNotPassForAnothers(t *testing.T) {
	replies := func(lines ...string) []inspect.Message {
		all := said(lines...)
		for i := range all {
			all[i].Reply, all[i].Record.Conn = true, uint64(i+1)
		}
		return all
	}
	c := changes(
		replies("a: 503", "a: 503", "a: 200 S3", "a: 200 S4 in 3ms", "a: 200 S5", "a: 200 S6"),
		replies("a: 200 S1", "a: 503", "a: 503", "a: 200 S4 in 5ms", "a: 200 S5"),
	)
	var changed []string
	for _, a := range c.Changed {
		changed = append(changed, *a.Was.Body+" > "+*a.Is.Body)
	}
	if !slices.Equal(changed, []string{"503 > 200 S1", "200 S3 > 503"}) || !slices.Equal(bodies(c.Gone), []string{"200 S6"}) || len(c.New) > 0 || c.Retimed != 1 {
		t.Errorf("changed %q, gone %q, new %q, %d retimed", changed, bodies(c.Gone), bodies(c.New), c.Retimed)
	}
}

func TestSendsWhoseTagsNeverArrivedAreComparedInBothRuns(t *testing.T) {
	was, is := said("web: behind a firewall", "web: the first on a tagged connection"), said("web: behind a firewall")
	was[0].Record = abi.Record{Kind: abi.Send, Flags: abi.Tagged, Conn: 1}
	was[1].Record = abi.Record{Kind: abi.Send, Flags: abi.Tagged, Conn: 2}
	is[0].Record = abi.Record{Kind: abi.Send, Conn: 1}
	if c := changes(toOutside(was, is), toOutside(is, was)); !mayGoOutside(&was[0].Record) || len(c.Gone)+len(c.New) > 0 {
		t.Errorf("gone: %q, and new: %q", bodies(c.Gone), bodies(c.New))
	}
}

func TestACallToARecordedProcessIsNoMessageToTheOutside(t *testing.T) {
	// Live, the first call's tag was lost. The rerun tags it, so its transcript lacks it.
	was, is := said("web: reserve", "web: behind a firewall", "web: to a browser"), said("web: behind a firewall")
	was[0].Peer, was[0].Record = "reservation", abi.Record{Kind: abi.Send, Conn: 1}
	was[1].Peer, was[1].Record = "ledger", abi.Record{Kind: abi.Send, Flags: abi.Tagged, Conn: 2}
	was[2].Peer, was[2].Outside, was[2].Record = inspect.Outside, true, abi.Record{Kind: abi.Send, Conn: 3}
	is[0].Peer, is[0].Outside, is[0].Record = inspect.Outside, true, abi.Record{Kind: abi.Send, Conn: 2}
	if c := changes(toOutside(was, is), toOutside(is, was)); !slices.Equal(bodies(c.Gone), []string{"to a browser"}) || len(c.New) > 0 {
		t.Errorf("gone: %q, and new: %q", bodies(c.Gone), bodies(c.New))
	}
}

func TestALineThatCrossesTheFirstGuessIsNeitherGoneNorNew(t *testing.T) {
	timed := func(lines ...string) []inspect.Message {
		all := said(lines...)
		for i := range all {
			all[i].Record.Time = int64(i)
		}
		return all
	}
	c := changesUntil(timed("a: late", "a: gone", "a: early", "a: unseen"), timed("a: early", "a: new", "a: late", "a: guessed"), 1)
	if !slices.Equal(bodies(c.Gone), []string{"gone"}) || !slices.Equal(bodies(c.New), []string{"new"}) {
		t.Errorf("gone %q, new %q", bodies(c.Gone), bodies(c.New))
	}
}

func TestAReplyThatCrossesTheFirstGuessIsNeitherGoneNorNew(t *testing.T) {
	replies := func(at int64, lines ...string) []inspect.Message {
		all := said(lines...)
		for i := range all {
			all[i].Reply, all[i].Record = true, abi.Record{Conn: uint64(i + 1), Time: at}
		}
		return all
	}
	c := changesUntil(replies(1, "a: 200", "a: 200 S2", "a: 200"), replies(2, "a: 200", "a: guessed"), 1)
	if len(c.Gone) != 1 || c.Gone[0].Record.Conn != 3 || len(c.New)+len(c.Changed) > 0 || c.Retimed != 1 {
		t.Errorf("gone %q, new %q, %d changed, %d retimed", bodies(c.Gone), bodies(c.New), len(c.Changed), c.Retimed)
	}
}

func TestWhatAProcessThatWasNotRerunSaidIsNotGone(t *testing.T) {
	ledger := &window.Process{Process: format.Process{ID: 1, Name: "ledger"}}
	rerun := &window.Manifest{Missing: []window.Gap{window.NewGap(ledger.Process, 10, 20, format.LevelMissing, "it was not rerun")}}
	at := func(t int64) *inspect.Message {
		return &inspect.Message{Event: inspect.Event{Segment: &window.Segment{Process: ledger}, Record: abi.Record{Time: t}}}
	}
	if isLacking(rerun, at(5)) || !isLacking(rerun, at(15)) {
		t.Error("the rerun does not lack just what is in its gap")
	}
	if names := lacking(10, 20, rerun, rerun); len(names) != 1 || !strings.HasPrefix(names[0], "ledger, ") {
		t.Errorf("it is said to lack %q", names)
	}
}

func TestATimeOfDayThatNoClockGaveIsAChange(t *testing.T) {
	was, is := said("a: 10:00:01 pickup at 09:00:00", "a: 10:00:01 expires at 11:00:01", "a: 23:59:59 tick"), said("a: 10:00:01 pickup at 15:00:00", "a: 10:00:31 expires at 11:00:31", "a: 00:00:00 tick")
	is[1].Record.Time = 30e6
	if c := changes(was, is); !slices.Equal(bodies(c.New), bodies(is[:1])) || len(c.Gone) != 1 || c.Retimed != 2 {
		t.Errorf("gone %q, new %q, %d retimed", bodies(c.Gone), bodies(c.New), c.Retimed)
	}
	if a := answer(was[0], is[0]); a.WasRest == a.IsRest {
		t.Error("as replies to one request, they are taken to be alike")
	}
}
