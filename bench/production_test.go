package main

import (
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/examples/production/profile"
)

func second(n int) time.Time { return time.Unix(int64(n), 0) }

func seconds(from, to int) span { return span{second(from), second(to)} }

func TestGapsOfAProcessAreCountedOnce(t *testing.T) {
	lacking := gaps{
		{seconds(10, 20), "us-1", "ledger", messagesLevel},
		{seconds(15, 30), "us-1", "", missingLevel},
		{seconds(16, 18), "us-1", "ledger", missingLevel},
		{seconds(90, 200), "", "", missingLevel},
		{seconds(0, 100), "us-1", "booking", missingLevel},
		{seconds(0, 100), "us-1-r1", "ledger", missingLevel},
	}
	n := &profile.Node{Name: "ledger", Host: "us-1"}
	missing, inexact := lacking.of(n, missingLevel).lengthWithin(seconds(0, 100)), lacking.of(n, missingLevel, messagesLevel).lengthWithin(seconds(0, 100))
	if missing != 25*time.Second || inexact != 30*time.Second {
		t.Errorf("%v is missing, and %v is not exact", missing, inexact)
	}
}

func linesAtTens(texts ...string) (lines []*liveLine) {
	n := &profile.Node{Name: "ledger", Host: "us-1"}
	for i, text := range texts {
		lines = append(lines, &liveLine{node: n, text: text, at: second(10 + 10*i)})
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
