package catalog

import (
	"fmt"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

// TimeLayout shows every digit of the fleet's time.
const TimeLayout = "2006-01-02T15:04:05.000000Z07:00"

// A SpanReport is a span as scripts and pages see it. Both ends are inclusive, and no list is null.
type SpanReport struct {
	From       time.Time    `json:"from"`
	To         time.Time    `json:"to"`
	State      seal.State   `json:"state"`
	Holes      []HoleReport `json:"holes"`
	Absent     []string     `json:"absent"`
	WaitingFor []seal.Wait  `json:"waiting_for"`
}

// A HoleReport is a hole, and where it was.
type HoleReport struct {
	window.Hole
	Host    string `json:"host"`
	Cluster string `json:"cluster"`
	KnockOn bool   `json:"knock_on,omitempty"`
}

// Report describes a span.
func Report(s seal.Span) SpanReport {
	r := SpanReport{
		From: window.Time(s.From), To: window.Time(s.To), State: s.State,
		Holes: []HoleReport{}, Absent: append([]string{}, s.Absent...), WaitingFor: append([]seal.Wait{}, s.Waits...),
	}
	for _, h := range s.Holes {
		r.Holes = append(r.Holes, HoleReport{Host: h.Process.Host, Cluster: h.Process.Cluster, KnockOn: h.KnockOn, Hole: window.Hole{
			Process: h.Process.Name, ID: h.Process.ID, First: h.First, Last: h.Last,
			From: window.Time(h.From), To: window.Time(h.To), Cause: h.Cause,
		}})
	}
	return r
}

func (h HoleReport) String() string {
	switch {
	case h.Process == "":
		return fmt.Sprintf("host %s lost whatever it recorded from %s to %s: %s", h.Host, h.From.Format(TimeLayout), h.To.Format(TimeLayout), h.Cause)
	case h.KnockOn:
		return fmt.Sprintf("%s cannot replay events %d to %d: %s", h.Process, h.First, h.Last, h.Cause)
	case h.First == h.Last:
		return fmt.Sprintf("%s lost events from %d on: %s", h.Process, h.First, h.Cause)
	}
	return h.Hole.String()
}

// Reasons says in words why a span is not sealed, with at most so many of each sort.
func (r SpanReport) Reasons(most int) []string {
	var lines []string
	add := func(n int, line func(int) string) {
		for i := range min(n, most) {
			lines = append(lines, line(i))
		}
		if n > most {
			lines[len(lines)-1] += fmt.Sprintf(" (and %d more)", n-most)
		}
	}
	add(len(r.Holes), func(i int) string { return r.Holes[i].String() })
	add(len(r.WaitingFor), func(i int) string { return "waiting for " + r.WaitingFor[i].String() })
	add(len(r.Absent), func(i int) string {
		return "host " + r.Absent[i] + " is absent: it was fenced, had not joined, or had traffic while off the roster"
	})
	return lines
}
