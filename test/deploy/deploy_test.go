package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"k8s.io/apimachinery/pkg/api/resource"
)

const folder = "../../deploy/"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Errorf("%s %q: %v\n%s", program, args, err, out)
	}
	return string(out)
}

func reprise(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "reprise")
	run(t, "go", "-C", "../..", "build", "-trimpath", "-o", path, "./cmd/reprise")
	return path
}

// knows requires that a command line has only flags that Reprise has. Asking for help runs nothing.
func knows(t *testing.T, reprise string, args []string) {
	t.Helper()
	if help := run(t, reprise, append(args, "--help")...); !strings.Contains(help, "reprise "+args[0]) {
		t.Errorf("there is no command %s", args[0])
	}
}

func TestTheAlertsFireWhenTheyShould(t *testing.T) {
	run(t, "promtool", "test", "rules", folder+"prometheus/rules_test.yaml")
	tests, runbook := must(os.ReadFile(folder+"prometheus/rules_test.yaml")), must(os.ReadFile("../../docs/runbook.md"))
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(must(os.ReadFile(folder+"prometheus/rules.yaml"))), -1) {
		if !strings.Contains(string(tests), alert[1]) || !strings.Contains(string(runbook), alert[1]) {
			t.Errorf("%s needs a test, and a row in the runbook", alert[1])
		}
	}
}

// The runbook says to keep a disk under 75% full.
func TestTheExampleHasRoomForWhatTheRunbookMeasured(t *testing.T) {
	find := func(file, pattern string) resource.Quantity {
		return resource.MustParse(regexp.MustCompile(pattern).FindStringSubmatch(strings.ReplaceAll(string(must(os.ReadFile(file))), " TB", "T"))[1])
	}
	needed, volume := find("../../docs/runbook.md", `to ([\d.]+T) for the default`), find(folder+"helm/values.yaml", `storage: (\w+)`)
	if volume.Value()/4*3 < needed.Value() || strings.Contains(string(must(os.ReadFile(folder+"helm/values.yaml"))), "keep_size") {
		t.Errorf("the runbook needs %v, and the volume has %v, or keep_size limits it", &needed, &volume)
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	program := reprise(t)
	for _, unit := range must(filepath.Glob(folder + "systemd/*.service")) {
		text := strings.ReplaceAll(string(must(os.ReadFile(unit))), "ExecStart=reprise", "ExecStart="+program)
		copied := filepath.Join(t.TempDir(), filepath.Base(unit))
		must(0, os.WriteFile(copied, []byte(text), 0o644))
		if said := run(t, "systemd-analyze", "verify", "--man=no", copied); strings.Contains(said, filepath.Base(unit)) {
			t.Errorf("systemd says: %s", said)
		}
		start := regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(strings.ReplaceAll(text, "\\\n", ""))
		knows(t, program, strings.Fields(start[1])[1:])
	}
}
