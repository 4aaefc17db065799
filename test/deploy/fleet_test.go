package deploy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"k8s.io/apimachinery/pkg/util/yaml"
)

// wholeFleet is the one file of values for three clusters, as in docs/kubernetes.md.
const wholeFleet = `
cluster: us
fleet:
  - {name: us, recorders: ["us-0.example:7400", "us-1.example:7400", "us-2.example:7400"]}
  - {name: eu, recorders: ["eu-0.example:7400", "eu-1.example:7400", "eu-2.example:7400"]}
  - {name: ap, recorders: ["ap-0.example:7400", "ap-1.example:7400", "ap-2.example:7400"]}
config: {faults: true}
recorder: {service: {annotations: {external-dns.alpha.kubernetes.io/hostname: RECORDER.example}}}
alerts: {tokenSecret: alerts-token}
server:
  tlsSecret: server-tls
  oidcSecret: server-oidc
  settings:
    url: https://reprise.example
    oidc: {issuer: "https://id.example", client_id: reprise}
    groups: {oncall: [read, bodies]}
    searchable_ids: ['SHP-\d{6}']
  scratch: {proxies: [{address: "10.0.0.1:80", timeout: 60s}]}
  volumes: [{name: backups, persistentVolumeClaim: {claimName: backups}}]
  volumeMounts: [{name: backups, mountPath: /backups}]
`

func tryToRender(values string, flags ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.Command(helm, append([]string{"template", folder + "helm", "-f", "-"}, flags...)...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(values), &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &complaints)
	}
	return string(out), err
}

func render(t *testing.T, values string, flags ...string) string {
	t.Helper()
	manifests, err := tryToRender(values, flags...)
	if err != nil {
		t.Fatal(err)
	}
	return manifests
}

type object struct {
	Kind     string
	Metadata struct {
		Name        string
		Annotations map[string]string
	}
	Data map[string]string
	Spec json.RawMessage
}

// objectsOf returns a cluster's objects, by KIND/NAME.
func objectsOf(t *testing.T, cluster string, flags ...string) map[string]object {
	all := map[string]object{}
	for text := range strings.SplitSeq(render(t, wholeFleet, append(flags, "--set", "cluster="+cluster)...), "\n---\n") {
		var o object
		must(0, yaml.Unmarshal([]byte(text), &o))
		all[o.Kind+"/"+o.Metadata.Name] = o
	}
	return all
}

func TestThreeClustersShareOneConfigAndTheFirstHasWhatIsSingle(t *testing.T) {
	config := objectsOf(t, "us")["ConfigMap/reprise"].Data["config.yaml"]
	var fleet struct {
		Clusters []struct {
			Recorders []struct{ Via map[string]string }
		}
	}
	must(0, yaml.Unmarshal([]byte(config), &fleet))
	if via := fleet.Clusters[1].Recorders[2].Via; !reflect.DeepEqual(via, map[string]string{"us": "eu-2.example:7400", "ap": "eu-2.example:7400"}) {
		t.Errorf("the last recorder of eu is reached by %v", via)
	}
	for _, cluster := range []string{"us", "eu", "ap"} {
		objects, isFirst := objectsOf(t, cluster), cluster == "us"
		if objects["ConfigMap/reprise"].Data["config.yaml"] != config {
			t.Errorf("%s has a config of its own", cluster)
		}
		for _, single := range []string{"StatefulSet/reprise-server", "Deployment/reprise-alerts", "Deployment/reprise-monitor"} {
			if _, has := objects[single]; has != isFirst {
				t.Errorf("%s has %s: %v", cluster, single, has)
			}
		}
		if !strings.Contains(string(objects["Job/reprise-keys"].Spec), fmt.Sprint("--copied=", !isFirst)) {
			t.Errorf("%s is wrong about who makes the keys", cluster)
		}
		if name := cluster + "-recorder-2"; objects["Service/"+name].Metadata.Annotations["external-dns.alpha.kubernetes.io/hostname"] != name+".example" {
			t.Errorf("the other clusters cannot reach %s", name)
		}
	}
}

func TestEveryPodWithMetricsIsScrapedAndTheRulesAreTheTestedOnes(t *testing.T) {
	plain, operated := objectsOf(t, "us"), objectsOf(t, "us", "--set", "prometheus.operator=true")
	scraped := 0
	for name, o := range plain {
		type port struct {
			Name          string
			ContainerPort int
		}
		var spec struct {
			Template struct {
				Metadata struct{ Labels, Annotations map[string]string }
				Spec     struct{ Containers []struct{ Ports []port } }
			}
		}
		if o.Spec != nil {
			must(0, json.Unmarshal(o.Spec, &spec))
		}
		for _, c := range spec.Template.Spec.Containers {
			if i := slices.IndexFunc(c.Ports, func(p port) bool { return p.Name == "metrics" }); i >= 0 {
				scraped++
				pod := spec.Template.Metadata
				if pod.Annotations["prometheus.io/port"] != fmt.Sprint(c.Ports[i].ContainerPort) || !strings.Contains(string(operated["PodMonitor/reprise"].Spec), `"`+pod.Labels["app"]+`"`) {
					t.Errorf("%s is not scraped", name)
				}
			}
		}
	}
	if scraped < 4 {
		t.Errorf("only %d sorts of pod have metrics", scraped)
	}

	var tested, installed any
	must(0, yaml.Unmarshal(must(os.ReadFile(folder+"prometheus/rules.yaml")), &tested))
	must(0, json.Unmarshal(operated["PrometheusRule/reprise"].Spec, &installed))
	if !reflect.DeepEqual(tested, installed) {
		t.Errorf("the chart's rules are %v", installed)
	}
	elsewhere := objectsOf(t, "eu", "--set", "prometheus.operator=true")["PrometheusRule/reprise"].Spec
	file := filepath.Join(t.TempDir(), "rules.yaml")
	must(0, os.WriteFile(file, elsewhere, 0o600))
	if run(t, "promtool", "check", "rules", file); strings.Contains(string(elsewhere), "absent(") {
		t.Error("a cluster with no monitor is alarmed that it has none")
	}
}
