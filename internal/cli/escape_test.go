package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAHostsProblemIsShownOnOneLineWithNoEscape(t *testing.T) {
	var out strings.Builder
	host := hostReport{Name: "a", Problem: "\x1b[2J\nhost b: it is full"}
	if err := (&app{stdout: &out}).printStatus(new(catalog.Status), statusReport{Clusters: []clusterReport{{Hosts: []hostReport{host}}}}); err != nil {
		t.Fatal(err)
	}
	if got := out.String(); strings.Contains(got, "\x1b") || strings.Contains(got, "\nhost b") || !strings.Contains(got, "it is full") {
		t.Errorf("it prints %q", got)
	}
}

func TestAHolesCauseIsShownWithNoEscape(t *testing.T) {
	b := windowtest.New(t)
	p := b.Start("a", 1)
	p.Add(abi.Record{Kind: abi.Deliver, Data: []byte("/")})
	p.Hole(1, "\x1b[2Jits ring was full")
	dir := b.Window().Dir()
	for _, args := range [][]string{{"events", "--no-text", dir}, {"check", dir}, {"replay", dir}} {
		var out strings.Builder
		Main(args, &out, &out)
		if got := out.String(); strings.Contains(got, "\x1b") || !strings.Contains(got, "its ring was full") {
			t.Errorf("%s prints %q", args[0], got)
		}
	}
}

func TestAWindowsLabelsAreShownWithNoEscape(t *testing.T) {
	b := windowtest.New(t)
	b.Start("a", 1)
	dir := b.Window().Dir()
	var m map[string]any
	must.Do(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dir, "manifest.json"))), &m))
	const label = "\x1b[2J\u009b\nforged"
	m["derived"], m["absent"], m["hosts"], m["outside_peers"] = label, []string{label}, []string{label}, []string{label}
	m["processes"].([]any)[0].(map[string]any)["name"] = label
	text := must.Get(json.Marshal(m))
	must.Do(t, os.WriteFile(filepath.Join(dir, "manifest.json"), text, 0o600))
	must.Do(t, os.WriteFile(filepath.Join(dir, "manifest.b3"), []byte(format.Sum(text).String()+"\n"), 0o600))
	for _, args := range [][]string{{"events", "--no-text", dir}, {"check", dir}} {
		var out strings.Builder
		Main(args, &out, &out)
		if got := out.String(); strings.ContainsAny(got, "\x1b\u009b") || strings.Contains(got, "\nforged") || !strings.Contains(got, "forged") {
			t.Errorf("%s prints %q", args[0], got)
		}
	}
	p := must.Get(window.Open(dir)).Processes[0]
	if written := (&format.Process{ID: p.ID, Name: label}).Life(); strings.Contains(p.Name, "\x1b") || p.Life() != written {
		t.Errorf("the process is %q, with events of %s and not %s", p.Name, p.Life(), written)
	}
}
