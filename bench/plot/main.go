// Command plot draws the figures in docs/figures.yaml, as docs/images/NAME.svg. Run it from the
// repository's root. Every run is a dot, so a bad one cannot hide in an average.
package main

import (
	"fmt"
	"html"
	"log"
	"math"
	"os"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

type chart struct {
	Name, Title string
	Ticks       []float64 // along a logarithmic axis; a run beyond them is drawn at the end
	Target      float64
	Rows        []struct {
		Label         string
		Baseline, Now []float64
	}
}

const (
	left, right, top, row = 250.0, 720.0, 56.0, 26.0
	before, after         = "#d29922", "#2f81f7"
)

func main() {
	var charts []chart
	text, err := os.ReadFile("docs/figures.yaml")
	if err == nil {
		err = yaml.Unmarshal(text, &charts)
	}
	for _, c := range charts {
		if err == nil {
			err = os.WriteFile("docs/images/"+c.Name+".svg", []byte(c.draw()), 0o644)
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (c *chart) x(value float64) float64 {
	low, high := slices.Min(c.Ticks), slices.Max(c.Ticks)
	return left + (right-left)*math.Log(min(max(value, low), high)/low)/math.Log(high/low)
}

// draw uses colours that read on light pages and dark.
func (c *chart) draw() string {
	var b strings.Builder
	add := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	bottom := top + row*float64(len(c.Rows))
	add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 740 %v" font-family="sans-serif" font-size="12" fill="#888">`, bottom+28)
	add(`<text x="8" y="16" font-size="13" font-weight="bold">%s</text>`, html.EscapeString(c.Title))
	add(`<text x="8" y="38"><tspan fill="%s">&#9679; baseline</tspan> <tspan dx="8" fill="%s">&#9679; now</tspan></text>`, before, after)
	for _, tick := range c.Ticks {
		add(`<path d="M%.1f %vV%v" stroke="#8883"/><text x="%.1[1]f" y="%[4]v" text-anchor="middle">%v</text>`, c.x(tick), top-6, bottom, bottom+16, tick)
	}
	if c.Target != 0 {
		add(`<path d="M%.1f %vV%v" stroke="#f85149" stroke-dasharray="4"/><text x="%.1[1]f" y="%[4]v" text-anchor="middle" fill="#f85149">target</text>`, c.x(c.Target), top-10, bottom, top-16)
	}
	for i, r := range c.Rows {
		y := top + row*(float64(i)+0.5)
		add(`<text x="%v" y="%v" text-anchor="end">%s</text>`, left-14, y+4, html.EscapeString(r.Label))
		for j, runs := range [][]float64{r.Baseline, r.Now} {
			for _, value := range runs {
				add(`<circle cx="%.1f" cy="%v" r="4" fill="%s" opacity=".75"/>`, c.x(value), y-4+8*float64(j), []string{before, after}[j])
			}
		}
	}
	add(`</svg>`)
	return b.String()
}
