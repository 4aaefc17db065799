package cli

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/catalog"
	"reprise.dev/reprise/internal/shim/abi"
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
