package deploy

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheMoveToTheChartKeepsTheSettingsAndLabelsTheKeys(t *testing.T) {
	_, section, _ := strings.Cut(string(must(os.ReadFile("../../docs/release-notes.md"))), "### From the Kubernetes manifests to the chart")
	steps := regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(section)[1]
	// These stand in for a cluster that has the manifests of 0.7, and print what the steps would install.
	const cluster = `helm=$1 chart=$2
kubectl() { case "$*" in *"get configmap"*) printf 'keys: /etc/reprise/keys\nkeep_for: 720h\n';; *) echo "kubectl $*";; esac; }
helm() { shift 3; command "$helm" template "$chart" "$@"; }
`
	done := shell(t, t.TempDir(), cluster+steps, helm, must(filepath.Abs(folder+"helm")))
	for _, want := range []string{"keep_for: 720h", "label secret reprise-keys reprise.dev/keys=true"} {
		if !strings.Contains(done, want) {
			t.Errorf("the steps do not give %q", want)
		}
	}
}

func TestTheBinaryAndTheChartNameTheReleaseOfTheNotes(t *testing.T) {
	release := regexp.MustCompile(`(?m)^## (\d+\.\d+)`).FindSubmatch(must(os.ReadFile("../../docs/release-notes.md")))[1]
	for _, said := range []string{run(t, reprise(t), "--version"), string(must(os.ReadFile(folder + "helm/Chart.yaml")))} {
		if !strings.Contains(said, " "+string(release)+".") {
			t.Errorf("the notes begin with %s, and this is not that: %s", release, said)
		}
	}
}
