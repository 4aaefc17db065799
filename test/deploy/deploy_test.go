package deploy

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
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
	run(t, "go", "-C", "../..", "build", "-o", path, "./cmd/reprise")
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
	needed, volume := find("../../docs/runbook.md", `to ([\d.]+T) for the default`), find(folder+"kubernetes/recorder.yaml", `storage: (\w+)`)
	if volume.Value()/4*3 < needed.Value() || strings.Contains(string(must(os.ReadFile(folder+"kubernetes/config.yaml"))), "keep_size") {
		t.Errorf("the runbook needs %v, and the volume has %v, or keep_size limits it", &needed, &volume)
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	program := reprise(t)
	for _, unit := range must(filepath.Glob(folder + "systemd/*.service")) {
		text := strings.ReplaceAll(string(must(os.ReadFile(unit))), "/usr/local/bin/reprise", program)
		copied := filepath.Join(t.TempDir(), filepath.Base(unit))
		must(0, os.WriteFile(copied, []byte(text), 0o644))
		if said := run(t, "systemd-analyze", "verify", "--man=no", copied); strings.Contains(said, filepath.Base(unit)) {
			t.Errorf("systemd says: %s", said)
		}
		start := regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(strings.ReplaceAll(text, "\\\n", ""))
		knows(t, program, strings.Fields(start[1])[1:])
	}
}

// The decoder is the API server's own, at its strictest: a field that is unknown, repeated or of
// the wrong type is an error.
func TestTheManifestsFitTheAPI(t *testing.T) {
	program, scheme := reprise(t), runtime.NewScheme()
	must(0, errors.Join(apps.AddToScheme(scheme), batch.AddToScheme(scheme), core.AddToScheme(scheme), policy.AddToScheme(scheme)))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	if _, _, err := decoder.Decode([]byte("{apiVersion: v1, kind: Pod, spec: {hostNetwrok: true}}\n"), nil, nil); err == nil {
		t.Fatal("a misspelt field was accepted")
	}
	for _, file := range must(filepath.Glob(folder + "kubernetes/*.yaml")) {
		documents := yaml.NewYAMLReader(bufio.NewReader(strings.NewReader(string(must(os.ReadFile(file))))))
		for text, err := documents.Read(); !errors.Is(err, io.EOF); text, err = documents.Read() {
			object, _, err := decoder.Decode(must(text, err), nil, nil)
			if err != nil {
				t.Errorf("%s: %v", file, err)
			}
			switch o := object.(type) {
			case *apps.DaemonSet:
				examine(t, program, o.Spec.Template.Spec)
			case *apps.Deployment:
				examine(t, program, o.Spec.Template.Spec)
			case *apps.StatefulSet:
				examine(t, program, o.Spec.Template.Spec, o.Spec.VolumeClaimTemplates...)
			case *batch.Job:
				examine(t, program, o.Spec.Template.Spec)
			case *core.ConfigMap:
				config := filepath.Join(t.TempDir(), "config.yaml")
				must(0, os.WriteFile(config, []byte(o.Data["config.yaml"]), 0o600))
				if said, _ := exec.Command(program, "status", "--config", config).CombinedOutput(); !strings.Contains(string(said), "/etc/reprise/keys") {
					t.Errorf("the config should lack only its keys, but: %s", said)
				}
			}
		}
	}
}

// examine checks what a schema cannot: that a pod mounts volumes which it has, and runs real commands.
func examine(t *testing.T, program string, pod core.PodSpec, claims ...core.PersistentVolumeClaim) {
	if s := pod.SecurityContext; s != nil && s.RunAsGroup != nil && s.RunAsUser == nil {
		t.Errorf("%s has a group and no user, which the container runtime refuses", pod.Containers[0].Name)
	}
	if s := pod.SecurityContext; pod.Containers[0].Image != "reprise" && (s == nil || s.RunAsUser == nil || *s.RunAsUser == 0) {
		t.Errorf("%s may run as root, and so read its neighbours' checkpoints", pod.Containers[0].Name)
	}
	if pod.Containers[0].Name == "agent" && !slices.Contains(pod.Tolerations, core.Toleration{Operator: core.TolerationOpExists}) {
		t.Error("a node with a taint would have no agent")
	}
	volumes := map[string]bool{}
	for _, v := range pod.Volumes {
		volumes[v.Name] = true
	}
	for _, c := range claims {
		volumes[c.Name] = true
	}
	for _, c := range pod.Containers {
		for _, m := range c.VolumeMounts {
			if !volumes[m.Name] {
				t.Errorf("%s mounts %s, which its pod lacks", c.Name, m.Name)
			}
		}
		if c.Image == "reprise" && c.Command == nil {
			knows(t, program, c.Args)
		} else if c.Image == "reprise" {
			fill := strings.NewReplacer(`"`, "", "$part", "1", "$FROM", c.Env[0].Value, "$TO", c.Env[1].Value)
			for _, line := range regexp.MustCompile(`reprise (.*)`).FindAllStringSubmatch(fill.Replace(c.Args[0]), -1) {
				knows(t, program, strings.Fields(line[1]))
			}
		}
	}
}
