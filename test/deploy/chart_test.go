package deploy

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	admission "k8s.io/api/admissionregistration/v1"
	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	rbac "k8s.io/api/rbac/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
)

var helm = filepath.Join(cmp.Or(os.Getenv("KUBERNETES_BIN"), "/opt/kubernetes/bin"), "helm")

// The decoder is the API server's own, at its strictest: a field that is unknown, repeated or of
// the wrong type is an error.
func TestTheManifestsFitTheAPI(t *testing.T) {
	program, scheme := reprise(t), runtime.NewScheme()
	builder := runtime.NewSchemeBuilder(admission.AddToScheme, apps.AddToScheme, batch.AddToScheme, core.AddToScheme, policy.AddToScheme, rbac.AddToScheme)
	must(0, builder.AddToScheme(scheme))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	if _, _, err := decoder.Decode([]byte("{apiVersion: v1, kind: Pod, spec: {hostNetwrok: true}}\n"), nil, nil); err == nil {
		t.Fatal("a misspelt field was accepted")
	}
	manifests := render(t, "") + render(t, wholeFleet, "--set", "cluster=eu") + render(t, wholeFleet,
		"--set", "archiveSecret=s3,recorder.storageClassName=fast,image.pullSecrets[0].name=registry", "--set", "replay.from=2027-01-04T10:00:00Z,replay.to=2027-01-04T10:20:00Z")
	documents := yaml.NewYAMLReader(bufio.NewReader(strings.NewReader(strings.ReplaceAll(manifests, "$(JOB_COMPLETION_INDEX)", "0"))))
	for text, err := documents.Read(); !errors.Is(err, io.EOF); text, err = documents.Read() {
		object, _, err := decoder.Decode(must(text, err), nil, nil)
		if err != nil {
			t.Errorf("%v in:\n%s", err, text)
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
			dir := t.TempDir()
			for name, content := range o.Data {
				must(0, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
			}
			command := []string{"status", "--config", dir + "/config.yaml"}
			if o.Name == "reprise-server" { // its settings are read first
				command = []string{"serve", "--listen", "127.0.0.1:0", "--settings", dir + "/settings.yaml", "--config", "/etc/reprise/keys/none"}
			}
			if said, _ := exec.Command(program, command...).CombinedOutput(); !strings.Contains(string(said), "/etc/reprise/keys") {
				t.Errorf("%s should lack only its keys, but: %s", o.Name, said)
			}
		}
	}
}

// examine checks what a schema cannot: that a pod mounts volumes which it has, and runs real commands.
func examine(t *testing.T, program string, pod core.PodSpec, claims ...core.PersistentVolumeClaim) {
	if s := pod.SecurityContext; s != nil && s.RunAsGroup != nil && s.RunAsUser == nil {
		t.Errorf("%s has a group and no user, which the container runtime refuses", pod.Containers[0].Name)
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
		knows(t, program, c.Args)
	}
}

func TestAMisspeltValueIsRefused(t *testing.T) {
	for value, complaint := range map[string]string{
		"recorder.storge=1Ti": "storge", "cluster=uk": `cluster is "uk"`, "fleet[0].recorders={a:1}": "recorders", "config.clusters[0].name=us": "either fleet or",
		"server.tlsSecret=": "server.tlsSecret must", "server.settings.oidc=null": "needs oidc",
	} {
		if _, err := tryToRender(wholeFleet, "--set", value); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s gives %v", value, err)
		}
	}
}

// A tool that renders the chart with no cluster, and applies what has changed, must find nothing changed.
func TestTheChartRendersTheSameTwice(t *testing.T) {
	for _, values := range []string{"", wholeFleet + "prometheus: {operator: true}"} {
		if first, second := render(t, values), render(t, values); first != second {
			t.Errorf("two renderings of %q differ", values)
		}
	}
}

// The chart refuses values that would drop the keep_for of the config that it finds, so that must be left with the disks.
func TestTheConfigOutlastsAnUninstall(t *testing.T) {
	config := render(t, "", "--show-only", "templates/config.yaml")
	if !strings.Contains(config, "helm.sh/resource-policy: keep") {
		t.Errorf("the ConfigMap is\n%s", config)
	}
}
