package incident

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/test/programs"
)

func buildYard(t *testing.T) []byte {
	folder := t.TempDir()
	for _, p := range []programs.Program{programs.Reprise("../../.."), programs.Recorded("yard", ".", "./testdata/yard")} {
		if err := p.Build(t.Context(), folder); err != nil {
			t.Fatal(err)
		}
	}
	yard, err := os.ReadFile(filepath.Join(folder, "yard"))
	if err != nil {
		t.Fatal(err)
	}
	return yard
}

// keepRace returns the incident of two buyers of one seat, as a machine with 4 cores at UTC-5 keeps it.
func keepRace(t *testing.T, yard []byte, args ...string) *Incident {
	begins := time.Now().Add(time.Hour).UnixMicro() // so that no file is newer
	inc := &Incident{Version: version, Symptom: "SOLD TWICE", About: "SEAT-201", Begins: begins, Until: begins + 10e6, Timings: []Timing{{Gaps: 1}}}
	command := rerun.Command{Name: "yard", Service: "yard", Host: "a", Args: append([]string{"yard"}, args...), Cores: rerun.Cores{NumCPU: 4, MaxProcs: 4}}
	inc.Processes = []Process{{Command: command, Starts: begins - 3e6}}
	if slices.Contains(args, "sweep=2s") {
		inc.Processes[0].Timer = begins + 1e6
	}
	for i, who := range []string{"ann", "bob"} {
		at := begins + int64(i)*50_000
		inc.Requests = append(inc.Requests, Request{
			Process: "yard", Address: "127.0.0.1:8000", Arrived: at, Answered: at + 200_000, Text: "POST /buy?seat=SEAT-201&who=" + who + "\n\n", Reply: "200 OK\n\nsold\n",
		})
	}
	k := &keeper{player: player{Incident: inc, executables: map[string][]byte{"yard": yard}, dir: t.TempDir()}, read: map[string]*File{}}
	k.find = func(name string) (fs.FileInfo, []byte, error) {
		if name == localZone {
			return undated{}, simkernel.ZoneFile(-5), nil
		}
		return k.findFile(name)
	}
	runs, err := k.playAll(t.Context(), inc.Timings)
	if err != nil || !runs[0].hasSymptom() {
		t.Fatalf("with %q there is no race to keep: %v", args, err)
	}
	k.setBaseline(runs)
	if inc.Files[localZone] == nil {
		t.Fatal("the zone is not kept")
	}
	inc.Files[localZone] = &File{Bytes: simkernel.ZoneFile(-5)}
	if err := k.notePace(t.Context()); err != nil {
		t.Fatal(err)
	}
	return inc
}

func TestOnlyAFixPassesAKeptIncident(t *testing.T) {
	yard := buildYard(t)
	for _, c := range []struct {
		name, recorded, later string
		isOld                 bool // a release up to 0.8 wrote the file
		want                  verdict.Verdict
	}{
		{"a fix", "", "workers=one", false, verdict.Cured},
		{"a fix that refuses with 200", "", "workers=one refusal=200", false, verdict.Cured},
		{"a fix with the same sweep", "sweep=2s", "sweep=2s workers=one", false, verdict.Cured},
		{"a fix that looks at its machine", "", "workers=one looks=testdata", false, verdict.Cured},
		{"a fix whose goroutine ends after the last event", "", "workers=one mails=yes", false, verdict.Cured},
		{"a fix, and an old file", "", "workers=one", true, verdict.Cured},
		{"a pool of GOMAXPROCS", "", "workers=procs", false, verdict.Persists},
		{"a pool of NumCPU", "", "workers=cpus", false, verdict.Persists},
		{"a pool of NumCPU, and an old file", "", "workers=cpus", true, verdict.Inconclusive},
		{"a bug of the west", "workers=zone", "workers=zone", false, verdict.Persists},
		{"a slower sweep", "sweep=2s", "sweep=20s", false, verdict.Inconclusive},
		{"a report that comes after the end", "", "reports=1m", false, verdict.Inconclusive},
		{"a rival is barred", "", "bars=bob", false, verdict.Inconclusive},
		{"a rival is barred with 200", "", "bars=bob refusal=200", false, verdict.Inconclusive},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			inc := keepRace(t, yard, strings.Fields(c.recorded)...)
			if inc.Processes[0].Args = append([]string{"yard"}, strings.Fields(c.later)...); c.isOld {
				inc.Processes[0].Cores, inc.Baseline.Timers, inc.Baseline.Pending = rerun.Cores{}, nil, nil
				delete(inc.Files, localZone)
			}
			result, err := inc.Test(t.Context(), map[string][]byte{"yard": yard})
			if err != nil || result.Verdict != c.want || slices.Contains(result.Notes, lacksMachineNote) != c.isOld {
				t.Errorf("got %+v, %v; want %s", result, err, c.want)
			}
		})
	}
}
