package promises

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"
)

var elsewhere = flag.String("fleet", "", "a file that describes witnesses on other machines; see journal/real-machines.md")

// Someone else has started these witnesses, and deals their faults while the load lasts.
func TestFleetElsewhere(t *testing.T) {
	if *elsewhere == "" {
		t.Skip("run it with -fleet and -long")
	}
	var described struct {
		Config    string
		Witnesses map[string]struct {
			Address netip.AddrPort
			Output  string // a URL
		}
	}
	text, err := os.ReadFile(*elsewhere)
	must(t, err)
	must(t, json.Unmarshal(text, &described))
	f := newFleet(t)
	f.config, f.blur = described.Config, 100*time.Millisecond
	for name, witness := range described.Witnesses {
		f.addresses[name], f.outputs[name] = witness.Address, filepath.Join(f.dir, name+".out")
	}

	c, w, began := f.load(recorded), f.watch(), now()
	time.Sleep(*long)
	spans := f.awaitSealing()
	c.stop()
	for _, s := range spans {
		t.Logf("%v %v %.300v", s, s.Absent, fmt.Sprint(s.Holes))
	}
	for _, made := range c.between(span{From: began, To: now()}) {
		if f.count("calls made", 1); made.err != nil {
			f.count("calls failed", 1)
		}
	}
	for name, witness := range described.Witnesses {
		response, err := http.Get(witness.Output)
		must(t, err)
		text, err := io.ReadAll(response.Body)
		must(t, err)
		must(t, response.Body.Close())
		must(t, os.WriteFile(f.outputs[name], text, 0o644))
	}
	f.auditAll(spans, w, c)
}
