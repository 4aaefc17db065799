//go:build root

package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/examples/production/profile"
	"reprise.dev/reprise/test/harness"
	"reprise.dev/reprise/test/needs"
	"reprise.dev/reprise/test/programs"
)

// A production is a fleet of the production profile. Its only traffic is what the test sends, one shipment at a time.
type production struct {
	*fleet
	machines *profile.Fleet
}

// The profile builds its own programs. These two download and compile its dependencies beforehand.
func init() {
	const source = larkspurSource + "/production"
	fleetPrograms = append(fleetPrograms, programs.Stock("production-stock", source, "."), programs.Recorded("production", source, "."))
}

func startProduction(t *testing.T) production {
	needs.Programs(t)
	f, own := &fleet{T: t, dir: t.ArtifactDir()}, profile.Programs(t.TempDir())
	f.must(os.Symlink(program("reprise"), own.Reprise()))
	f.must(own.Build(t.Context(), "../.."))
	machines, err := profile.Start(t.Context(), profile.Options{
		Dir: f.path("fleet"), Programs: own, Build: profile.V1, Processes: 12, Hosts: 6, CheckpointEvery: time.Minute, Log: t.Logf,
	})
	f.must(err)
	t.Cleanup(machines.Stop)
	f.within = machines.Within
	return production{f, machines}
}

// collideUntil sends pairs of orders for one shipment, until some service has printed a text. It returns that line.
func (p production) collideUntil(text string) string {
	before := p.printed("fleet/logs", text)
	var fresh []string
	p.eventually("a service prints "+text, func() bool {
		_, err := harness.Execute(p.machines.Load(p.Context(), "-collide"))
		p.must(err)
		fresh = slices.DeleteFunc(p.printed("fleet/logs", text), func(line string) bool { return slices.Contains(before, line) })
		return len(fresh) > 0
	})
	return fresh[0]
}

// printed returns the lines that hold a text, from all the outputs in a folder.
func (p production) printed(folder, text string) (lines []string) {
	outputs, err := filepath.Glob(p.path(folder + "/*.out"))
	p.must(err)
	for _, path := range outputs {
		for line := range strings.Lines(p.read(path)) {
			if strings.Contains(line, text) && strings.HasSuffix(line, "\n") {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// stored returns the time since from, once no host is awaited for any of it.
func (p production) stored(from time.Time) span {
	s := span{From: from, To: time.Now().Add(blur)}
	p.eventually("every host has accounted for the time", func() bool {
		return time.Since(s.To) > blur && !slices.Contains(p.states(s), "open")
	})
	return s
}

func TestTheProductionProfileIsRecordedAcrossALostHost(t *testing.T) {
	t.Parallel()
	p, from := startProduction(t), time.Now()
	alarm := p.collideUntil("DOUBLE BOOKING")
	p.stored(from)

	var faults errgroup.Group
	faults.Go(func() error { return p.machines.LoseHost(t.Context(), "eu-2") }) // it runs booking-eu-1
	faults.Go(func() error { return p.machines.Deploy(t.Context(), "booking", profile.Fixed) })
	p.must(faults.Wait())
	p.eventually("all three regions run the fixed build", func() bool {
		return !slices.ContainsFunc(profile.Clusters[:], func(cluster string) bool {
			return !strings.Contains(p.read(p.path("fleet/logs/booking-"+cluster+"-1.out")), "version=fixed")
		})
	})
	p.stored(from)
	refusal := p.collideUntil("msg=refused")

	w := p.path("window")
	pulled := one[partialWindow](p.fleet, p.ok(p.stored(from.Add(-blur)).pull(w, "--partial", "--wait", patience.String())...))
	if lost := p.machines.Losses()[0].At; !lacks(pulled.Missing, "booking-eu-1", lost, lost.Add(blur)) {
		t.Errorf("booking-eu-1 was lost at %v, and the window lacks only %+v", lost, pulled.Missing)
	}
	p.ok("check", w)
	p.ok("replay", w, "--logs", p.path("replayed"))
	for _, line := range []string{alarm, refusal} {
		if len(p.printed("replayed", line)) != 1 {
			t.Errorf("the replay does not print %q once; the window lacks %+v", line, pulled.Missing)
		}
	}
}
