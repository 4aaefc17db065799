package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// A figure is one quantity, as each run measured it.
type figure struct {
	Name    string    `json:"name"`
	Runs    []float64 `json:"runs"`
	Median  float64   `json:"median"`
	AtMost  float64   `json:"at_most,omitempty"`
	AtLeast float64   `json:"at_least,omitempty"`
}

// figures are kept in the order that they were first added.
type figures struct {
	all []*figure
	// logged, if not "", has each value logged after that text, as it is added.
	logged string
}

// add notes one run's value, and returns the figure so that a target can be set.
func (fs *figures) add(name string, value float64) *figure {
	i := slices.IndexFunc(fs.all, func(f *figure) bool { return f.Name == name })
	if i < 0 {
		i, fs.all = len(fs.all), append(fs.all, &figure{Name: name})
	}
	if fs.logged != "" {
		log.Printf("%s%s: %s", fs.logged, name, number(value))
	}
	f := fs.all[i]
	f.Runs = append(f.Runs, value)
	f.Median = median(f.Runs)
	return f
}

// merge adds the runs of some other figures.
func (fs *figures) merge(others *figures) {
	for _, f := range others.all {
		for _, value := range f.Runs {
			ours := fs.add(f.Name, value)
			ours.AtMost, ours.AtLeast = f.AtMost, f.AtLeast
		}
	}
}

// include puts each of another version's figures after ours of that name, marked with the version.
func (fs *figures) include(version string, theirs figures) {
	for _, f := range theirs.all {
		at := slices.IndexFunc(fs.all, func(ours *figure) bool { return ours.Name == f.Name }) + 1
		f.Name += " (" + version + ")"
		fs.all = slices.Insert(fs.all, cmp.Or(at, len(fs.all)), f)
	}
}

func (fs *figures) addLatency(prefix string, l latency) {
	fs.add(prefix+"latency p50, ms", l.P50)
	fs.add(prefix+"latency p99, ms", l.P99)
	fs.add(prefix+"latency p99.9, ms", l.P999)
	fs.add(prefix+"latency max, ms", l.Max)
}

// verdict holds every run to the target, and not only the median.
func (f *figure) verdict() string {
	target, missed := "at most "+number(f.AtMost), func(v float64) bool { return v > f.AtMost }
	switch {
	case f.AtLeast != 0:
		target, missed = "at least "+number(f.AtLeast), func(v float64) bool { return v < f.AtLeast }
	case f.AtMost == 0:
		return ""
	}
	met := len(slices.DeleteFunc(slices.Clone(f.Runs), missed))
	if met == len(f.Runs) {
		return target + ": met"
	}
	return fmt.Sprintf("%s: MISSED in %d of %d", target, len(f.Runs)-met, len(f.Runs))
}

func (fs *figures) writeTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FIGURE\tMEDIAN\tRUNS")
	for _, f := range fs.all {
		var runs []string
		for _, v := range f.Runs {
			runs = append(runs, number(v))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", f.Name, number(f.Median), strings.TrimSpace(strings.Join(runs, " ")+"  "+f.verdict()))
	}
	return table.Flush()
}

func (fs *figures) writeJSON(w io.Writer) error {
	return json.NewEncoder(w).Encode(map[string]any{"figures": fs.all})
}

// number keeps three significant digits, and never uses an exponent.
func number(v float64) string {
	if v >= 100 {
		return strconv.FormatFloat(v, 'f', 0, 64)
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

// microsEach shares CPU time among n things.
func microsEach(cpu time.Duration, n int) float64 { return cpu.Seconds() * 1e6 / float64(n) }
