//go:build root

package kubernetes

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"text/template"

	"go.yaml.in/yaml/v3"
)

// A workload is a Deployment of one pod in the namespace larkspur, behind a ClusterIP.
type workload struct {
	Name    string
	Command []string
	Label   string // the value of reprise.dev/record, if any
	Node    string // the only one that it may run on, if any
	// ClusterIP is its Service's, if that is fixed.
	ClusterIP string
}

const port = "7000"

var workloadManifests = template.Must(template.New("").Parse(`
---
apiVersion: v1
kind: Service
metadata: {name: {{.Name}}, namespace: larkspur}
spec: { {{- with .ClusterIP}}clusterIP: {{.}}, {{end}}selector: {app: {{.Name}}}, ports: [{port: 7000}]}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{.Name}}, namespace: larkspur}
spec:
  selector: {matchLabels: {app: {{.Name}}}}
  template:
    metadata:
      labels: {app: {{.Name}} {{- with .Label}}, reprise.dev/record: "{{.}}"{{end}}}
    spec:
      nodeSelector: { {{- with .Node}}kubernetes.io/hostname: {{.}}{{end}}}
      securityContext: {runAsNonRoot: true, runAsUser: 65532, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: main
          image: larkspur:v1
          command: [{{range .Command}}{{printf "%q" .}}, {{end}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          resources: {requests: {cpu: 100m}, limits: {cpu: "1", memory: {{if eq .Label "large-heap"}}320Mi{{else}}96Mi{{end}}}}
          readinessProbe: {tcpSocket: {port: 7000}, periodSeconds: 1, failureThreshold: 30}
`))

func (c *cluster) deploy(workloads ...workload) {
	c.Helper()
	var manifests strings.Builder
	for _, w := range workloads {
		c.ok(workloadManifests.Execute(&manifests, w))
	}
	c.apply(manifests.String())
}

// spareDesk returns a workload that calls no other.
func spareDesk(name, program string) workload {
	return workload{Name: name, Label: "true", Command: []string{program, "desk", "-name", name, "-listen", ":" + port}}
}

// Of Larkspur's twelve workloads, one is not recorded, and one keeps 100 MB.
const (
	outsideDesk      = "fuel-ap-1"
	outsideDesksName = "service/" + outsideDesk + ".larkspur"
	largeDesk        = "insurance-eu-1"
)

func (c *cluster) deployLarkspur() {
	var topology struct {
		Processes []struct {
			Name    string
			Command []string
		}
	}
	text := c.run(c.file("images/larkspur-topology"))
	c.ok(yaml.Unmarshal([]byte(text), &topology))
	for _, p := range topology.Processes {
		address := strings.TrimPrefix(p.Command[slices.Index(p.Command, "-listen")+1], "tls://")
		text = strings.ReplaceAll(text, address, p.Name+".larkspur.svc.cluster.local.:"+port)
	}
	c.ok(os.WriteFile(c.file("images/topology.yaml"), []byte(text), 0o644))
	c.ok(yaml.Unmarshal([]byte(text), &topology))

	var workloads []workload
	for _, p := range topology.Processes {
		w := workload{Name: p.Name, Label: "true", Command: p.Command}
		listen := &w.Command[slices.Index(p.Command, "-listen")+1]
		w.Command[0], *listen = "larkspur", regexp.MustCompile(`[^/]*:`+port).ReplaceAllString(*listen, ":"+port)
		switch p.Name {
		case outsideDesk:
			w.Command[0], w.Label = "stock", ""
		case largeDesk:
			w.Command, w.Label = append(w.Command, "-heap", "100"), "large-heap"
		}
		workloads = append(workloads, w)
	}
	c.apply(`{apiVersion: v1, kind: Namespace, metadata: {name: larkspur, labels: {pod-security.kubernetes.io/enforce: restricted}}}`)
	c.deploy(workloads...)
	c.awaitLarkspur()
}

// A pod is what the test reads of one.
type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec   struct{ NodeName string }
	Status struct {
		PodIP             string
		ContainerStatuses []struct {
			Ready        bool
			RestartCount int
			LastState    json.RawMessage
		}
	}
}

func (p pod) ready() bool {
	return p.Metadata.DeletionTimestamp == "" && len(p.Status.ContainerStatuses) == 1 && p.Status.ContainerStatuses[0].Ready
}

// process returns the name of a recorded pod's.
func (p pod) process() string { return p.Metadata.Name + ".larkspur" }

// pods lists some pods. The test fails if any has been restarted, as it is when killed for memory.
func (c *cluster) pods(selection string) []pod {
	c.Helper()
	pods := decode[struct{ Items []pod }](c, c.kubectl("get pods -o json %s", selection))[0].Items
	for _, p := range pods {
		for _, container := range p.Status.ContainerStatuses {
			if container.RestartCount > 0 {
				c.Fatalf("%s has been restarted: %s", p.Metadata.Name, container.LastState)
			}
		}
	}
	return pods
}

// awaitPods returns once there are so many pods, and all are ready.
func (c *cluster) awaitPods(n int, selection string) (pods []pod) {
	c.Helper()
	c.await(func() error {
		pods = c.pods(selection)
		if len(pods) != n || slices.ContainsFunc(pods, func(p pod) bool { return !p.ready() }) {
			return fmt.Errorf("%s does not select just %d pods that are ready", selection, n)
		}
		return nil
	})
	return pods
}

func (c *cluster) podOf(workload string) pod {
	c.Helper()
	return c.awaitPods(1, "-n larkspur -l app="+workload)[0]
}

func (c *cluster) awaitLarkspur() []pod {
	c.Helper()
	c.kubectl("-n larkspur rollout status deployments --timeout %v", patience)
	return c.awaitPods(len(strings.Fields(c.kubectl("-n larkspur get deployments -o name"))), "-n larkspur")
}

// load returns the command by which customers call the gateways' ClusterIPs, from node1.
func load(flags ...string) []string {
	return append([]string{"./cluster.sh", "on-node", "1", "/kube/images/larkspur-load", "-topology", "/kube/images/topology.yaml"}, flags...)
}

// A loadReport is what customers saw.
type loadReport struct {
	Requests, Errors int
	DoubleBookings   []struct {
		Shipment     string
		First, Rival struct{ Order string }
	} `json:"double_bookings"`
}

// startCustomers sends load until stop is called. The test fails if any answer was wrong.
func (c *cluster) startCustomers() (stop func() loadReport) {
	command := slices.Insert(load("-for", "1h", "-rate", "10", "-contested", "0"), 3, "sh", "-c", `echo $$ >/run/load.pid && exec "$@"`, "sh")
	var out, complaints bytes.Buffer
	customers := exec.Command(command[0], command[1:]...)
	customers.Stdout, customers.Stderr = &out, &complaints
	c.ok(customers.Start())
	return func() loadReport {
		c.run("./cluster.sh", "on-node", "1", "sh", "-c", "kill $(cat /run/load.pid)")
		if err := customers.Wait(); err != nil {
			c.Fatalf("%v: %s%s", err, &out, &complaints)
		}
		return decode[loadReport](c, out.String())[0]
	}
}
