package catalog

import (
	"fmt"
	"time"

	"reprise.dev/reprise/internal/format"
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
	// Level is what is known of the process meanwhile.
	Level format.Level `json:"level"`
}

func reportGaps(gaps []seal.Gap) (reports []window.Gap) {
	for _, g := range gaps {
		reports = append(reports, window.NewGap(g.Process, g.From, g.To, g.Level, g.Cause))
	}
	return reports
}

// Report describes a span.
func Report(s seal.Span) SpanReport {
	r := SpanReport{
		From: window.Time(s.From), To: window.Time(s.To), State: s.State,
		Holes: []HoleReport{}, Absent: append([]string{}, s.Absent...), WaitingFor: append([]seal.Wait{}, s.Waits...),
	}
	for _, h := range s.Holes {
		level := format.LevelMissing
		if h.Messages {
			level = format.LevelMessages
		}
		r.Holes = append(r.Holes, HoleReport{Host: h.Process.Host, Cluster: h.Process.Cluster, KnockOn: h.KnockOn, Level: level, Hole: window.Hole{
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
	case h.Level == format.LevelMessages:
		return fmt.Sprintf("%s is recorded at the messages level, so events %d to %d cannot be replayed: %s", h.Process, h.First, h.Last, h.Cause)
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
		if _, err := format.ParseEndpoint(r.Absent[i]); err == nil {
			return "peer " + r.Absent[i] + " is unknown: enrol its host, or name it with `reprise peers add NAME " + r.Absent[i] + "`"
		}
		if r.Absent[i] == seal.UnknownHost {
			return "host " + seal.UnknownHost + " is absent: a message came from a process that no enrolled host reports"
		}
		return "host " + r.Absent[i] + " is absent: it, or an earlier machine of its name, was silent or not enrolled; if that is gone for good, run `reprise hosts remove " + r.Absent[i] + "`"
	})
	return lines
}
