package report

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
)

// A diagram has a lane for each process, store and proxy, and the events at even steps in causal order. Its unit is the pixel.
type diagram struct {
	Width, Height, Left int
	Lanes               []lane
	Dots                []dot
	Arrows              []arrow
}

type lane struct {
	Process   string
	Y         int
	IsOutside bool
}

type dot struct {
	Row      *row
	X, Y     int
	IsOutput bool
}

type arrow struct {
	Row  *row
	Path []dot
}

func newDiagram(events []inspect.Message, rows []*row) *diagram {
	const laneHeight, usualWidth, minStep, letterWidth, margin = 30, 1040, 6, 7, 16
	d := new(diagram)
	ys := map[lane]int{}
	addLane := func(l lane) {
		if _, known := ys[l]; !known && l.Process != "" {
			ys[l] = margin + len(d.Lanes)*laneHeight
			l.Y = ys[l]
			d.Lanes, d.Left = append(d.Lanes, l), max(d.Left, letterWidth*len(l.Process)+margin)
		}
	}
	for _, e := range events {
		addLane(lane{Process: e.Process})
	}
	for _, e := range events {
		addLane(outsideLane(&e))
	}
	step := max(minStep, (usualWidth-d.Left-margin)/len(events))
	places := map[format.EventID]int{}
	for i, e := range events {
		here := dot{Row: rows[i], X: d.Left + margin + i*step, Y: ys[lane{Process: e.Process}], IsOutput: e.Kind == inspect.Output}
		d.Dots, places[e.ID] = append(d.Dots, here), i
		path, passed := []dot{here}, ys[outsideLane(&e)]
		if e.SentAt != nil {
			if send, ok := places[*e.SentAt]; ok {
				path, passed = append(path, d.Dots[send]), cmp.Or(passed, ys[outsideLane(&events[send])])
			}
		}
		if passed != 0 {
			path = slices.Insert(path, 1, dot{X: (here.X + path[len(path)-1].X) / 2, Y: passed})
		}
		if len(path) > 1 {
			d.Arrows = append(d.Arrows, arrow{rows[i], path})
		}
	}
	d.Width, d.Height = d.Left+margin+len(events)*step, len(d.Lanes)*laneHeight
	return d
}

// outsideLane returns that of the store at a message's other end, or of the proxy that it passed. Otherwise it has no name.
func outsideLane(e *inspect.Message) lane {
	l := lane{IsOutside: true}
	if e.Via != "" {
		l.Process = "proxy"
	} else if e.Outside {
		l.Process = string(e.Protocol)
	}
	return l
}
