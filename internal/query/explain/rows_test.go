package explain

import (
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/verdict"
)

func TestTwoReadsRaceOnlyIfNeitherSawTheOthersWrite(t *testing.T) {
	for secondAnswer, races := range map[string]bool{"0 rows": true, "1 row": false} {
		story := &verdict.Story{Predicate: verdict.Predicate{About: "seat-7"}}
		for _, desk := range [][2]string{{"desk-1", "0 rows"}, {"desk-2", secondAnswer}} {
			add := func(kind inspect.Kind, protocol protocols.Protocol, verb, said string) {
				n := len(story.Steps)
				e := inspect.Event{ID: format.EventID{Life: desk[0], Seq: uint64(n)}, Process: desk[0], Kind: kind, Time: time.UnixMilli(int64(n))}
				e.Protocol, e.Verbs, e.Method = protocol, verb, new(verb+" bookings")
				story.Steps = append(story.Steps, verdict.Step{Event: e, Starts: []format.EventID{{Life: desk[0]}}, Said: said})
			}
			add(inspect.Deliver, "", "POST", "")
			add(inspect.Send, protocols.Postgres, "SELECT", "select who from bookings where seat = $1 -- $1=seat-7")
			add(inspect.Deliver, protocols.Postgres, "SELECT", desk[1])
			add(inspect.Send, protocols.Postgres, "INSERT", "insert into bookings values ($1) -- $1=seat-7")
		}
		own, rival := staleReads(story, &story.Steps[4])
		if (own != nil) != races {
			t.Fatalf("with the answer %q, the race is %+v", secondAnswer, own)
		}
		if races && !strings.HasPrefix(own.inWords(rival), "desk-2 and desk-1 both read the same row of bookings in postgresql") {
			t.Error(own.inWords(rival))
		}
		if said := inWords(&story.Steps[1].Event); said != "desk-1 sends SELECT bookings to postgresql" {
			t.Error(said)
		}
	}
}
