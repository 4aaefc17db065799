package main

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

func second(n int) time.Time { return time.Unix(int64(n), 0) }

func seconds(from, to int) span { return span{second(from), second(to)} }

func TestGapsOfAProcessAreCountedOnce(t *testing.T) {
	lacking := gaps{
		{seconds(10, 20), "us-1", "ledger", messagesLevel, ""},
		{seconds(15, 30), "us-1", "", missingLevel, ""},
		{seconds(16, 18), "us-1", "ledger", missingLevel, ""},
		{seconds(90, 200), "", "", missingLevel, ""},
		{seconds(0, 100), "us-1", "booking", missingLevel, ""},
		{seconds(0, 100), "us-1-r1", "ledger", missingLevel, ""},
	}
	n := &instance{Name: "ledger", Host: "us-1"}
	missing, inexact := lacking.of(n, missingLevel).lengthWithin(seconds(0, 100)), lacking.of(n, missingLevel, messagesLevel).lengthWithin(seconds(0, 100))
	if missing != 25*time.Second || inexact != 30*time.Second {
		t.Errorf("%v is missing, and %v is not exact", missing, inexact)
	}
}

func linesAtTens(texts ...string) (lines []*liveLine) {
	n := &instance{Name: "ledger", Host: "us-1"}
	for i, text := range texts {
		lines = append(lines, &liveLine{node: n, number: i, text: text, at: second(10 + 10*i)})
	}
	return lines
}

func wantComplaint(t *testing.T, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestAReplayMustPrintWhatItsWindowClaims(t *testing.T) {
	for _, c := range []struct {
		replayed string
		lacking  gaps
		want     string
	}{
		{"a\nb\nc\n", nil, ""},
		{"a\nc\n", nil, `lacks "b\n"`},
		{"a\nc\n", gaps{{span: seconds(19, 21), Level: missingLevel}}, ""},
		{"a\nc\n", gaps{{span: seconds(19, 21), Level: messagesLevel}}, `lacks "b\n"`},
		{"a\nc\nb\n", nil, `printed "b\n"`},
		{"a\na\nb\nc\n", nil, `printed "a\n"`},
	} {
		wantComplaint(t, matchReplay(linesAtTens("a\n", "b\n", "c\n", "d\n"), c.replayed, seconds(0, 35), c.lacking), c.want)
	}
}

func TestAHistoryMustMatchTheLogs(t *testing.T) {
	const line = "msg=served shipment=SHP-ABCDEF-00000010\n"
	send := historyEvent{said: said{"1", "booking", "send", ""}}
	deliver := historyEvent{said: said{"2", "ledger", "deliver", ""}, SentAt: "1"}
	output := historyEvent{said: said{"3", "ledger", "output", line}}
	invented := historyEvent{said: said{"4", "booking", "output", line}}
	for want, events := range map[string][]historyEvent{
		"":                    {send, deliver, output},
		"twice":               {send, deliver, deliver, output},
		"before its send":     {deliver, send, output},
		"lacks the delivery":  {send, output},
		"lacks ledger's line": {send, deliver},
		"which it did not":    {send, deliver, output, invented},
	} {
		wantComplaint(t, history{span: seconds(0, 20), Events: events}.check(linesAtTens(line)), want)
	}
}

func TestACommandThatFailsFailsTheBenchmark(t *testing.T) {
	for code, want := range map[string][2]int{"1": {0, 1}, "3": {0, 0}, "4": {1, 0}} {
		var a audit
		a.noAnswer("a shipment", errors.New("no one delay is sure to cure it"))
		a.noAnswer("a shipment", exec.CommandContext(t.Context(), "sh", "-c", "exit "+code).Run())
		if got := [2]int{len(a.wrong), len(a.failed)}; got != want {
			t.Errorf("exit %s makes %d wrong answers and %d failures", code, got[0], got[1])
		}
	}
}

func TestWindowsTileARunAndEndAfterCheckpoints(t *testing.T) {
	got := seconds(30, 170).divide(time.Minute, time.Minute)
	before := func(n int) time.Time { return second(n).Add(-time.Microsecond) }
	if want := []span{{second(30), before(70)}, {second(70), before(130)}, seconds(130, 170)}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestLinesReplayedElsewhereAreMarkedOnce(t *testing.T) {
	there, here := linesAtTens("a\n", "b\n", "c\n", "d\n", "e\n"), linesAtTens("a\n", "b\n", "c\n", "d\n", "e\n")
	wantComplaint(t, matchReplay(there[1:], "b\nc\ne\n", seconds(15, 35), nil), "")
	printed := (&liveLogs{byProcess: map[string][]*liveLine{"ledger": there[1:]}}).marked()
	all := liveLogs{byProcess: map[string][]*liveLine{"ledger": here}}
	wantComplaint(t, all.mark(printed), "")
	for i, want := range []bool{false, true, true, false, true} {
		if here[i].replayed != want {
			t.Errorf("line %d is marked %v", i, !want)
		}
	}
	wantComplaint(t, all.mark(printed), "two windows")
}

func TestATraceMustKeepToItsStory(t *testing.T) {
	in := incident{alarm: &liveLine{text: "DOUBLE BOOKING from=booking\n"}}
	h := history{Events: []historyEvent{{said: said{Process: "booking"}}, {said: said{Process: "ledger"}}}}
	for want, spans := range map[string][]struct{ Process string }{
		"":                {{"booking"}, {"ledger"}},
		"lacks booking":   {{"ledger"}},
		"reaches pricing": {{"booking"}, {"pricing"}},
	} {
		wantComplaint(t, trace{Spans: spans}.check(in, h), want)
	}
}
