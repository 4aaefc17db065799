//go:build root

package kubernetes

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

var threeClusters = flag.Bool("three-clusters", false, "run the test that starts three clusters")

var regions = [...]string{"us", "eu", "ap"}

const (
	serverAddress = "192.168.0.100"
	programsToken = "the-token-of-the-test"
	alertsToken   = "the-token-of-alertmanager"
)

// recorderAddress is that of a recorder's load balancer.
func recorderAddress(region, n int) string { return fmt.Sprintf("192.168.%d.%d", region, 10+n) }

// This follows "Several clusters" and "The server" in docs/kubernetes.md. Every call between regions passes a long link and NAT.
func TestThreeClustersFromOneChart(t *testing.T) {
	if !*threeClusters {
		t.Skip("it starts ten nodes; make soak runs it, with -three-clusters")
	}
	inCluster(t, func(c *cluster) {
		c.say("starting two more clusters")
		for region := 1; region < len(regions); region++ {
			c.use(region)
			c.run("./cluster.sh", "add-cluster")
		}
		wan := c.joinRegions()
		c.installEverywhere()
		c.say("deploying Larkspur")
		c.deployLarkspurByRegion()
		c.awaitSealing()

		c.use(1)
		c.say("destroying a node of eu, with a recorder and a recorded pod")
		doomed := spareDesk("doomed", "larkspur")
		doomed.Node = "node13"
		c.deploy(doomed)
		lost, began := c.podOf("doomed").process(), c.awaitSealing()
		c.run("./cluster.sh", "add-node", "4")
		c.run("./cluster.sh", "destroy-node", "3")
		c.kubectl("delete node node13")
		c.kubectl("-n larkspur delete deployments,services doomed")
		c.kubectl("delete pods -A --force --field-selector spec.nodeName=node13")
		c.awaitOutput(`"name":"node13","cluster":"eu","state":"removed"`, c.file("reprise"), "--json", "hosts")
		c.awaitRollouts()
		c.awaitSealing()

		c.staysSealed("cutting eu from ap", func() {
			wan.setCut(1, 2, true)
			defer wan.setCut(1, 2, false)
			_, _ = try("", c.customers("-for", "15s", "-rate", "10", "-contested", "0")...) // some are not answered
		})
		c.staysSealed("upgrading the chart in each cluster", func() {
			for region := range regions {
				c.use(region)
				c.helmInFleet("upgrade", region, "--set", "config.keep_for=48h")
				c.awaitRollouts()
			}
		})
		for i, s := range c.sealed {
			c.pull(fmt.Sprint("sealed-", i), s.From, s.To)
			c.say("%d deliveries replay exactly", ask[replayed](c, "replay", c.file(fmt.Sprint("sealed-", i)))[0].Deliveries)
		}
		if missing := c.pull("whole", began, c.sealed[0].From, "--partial"); !slices.ContainsFunc(missing, func(g gap) bool { return g.Process == lost }) {
			c.Errorf("%s is not among the missing: %+v", lost, missing)
		}
		c.goFromAnAlertToItsCause()
		c.say("done")
	})
}

// use points kubectl, helm and cluster.sh at one region.
func (c *cluster) use(region int) {
	c.Setenv("CLUSTER", fmt.Sprint(region))
	c.Setenv("KUBECONFIG", "/run/cluster"+strings.TrimPrefix(fmt.Sprint(region), "0")+"/pki/kubeconfig")
}

func (c *cluster) helmInFleet(verb string, region int, flags ...string) {
	c.Helper()
	c.helm(verb, append([]string{"-f", c.file("fleet.yaml"), "--set", "cluster=" + regions[region]}, flags...)...)
}

func (c *cluster) awaitRollouts() {
	c.Helper()
	for _, kind := range []string{"statefulsets", "daemonsets", "deployments"} {
		c.kubectl("-n reprise rollout status %s --timeout %v", kind, 2*patience)
	}
}

// balance does as a cloud does for a Service of the type LoadBalancer.
func (c *cluster) balance(service, address string) {
	c.kubectl(`-n reprise patch service %s --subresource status --type merge -p {"status":{"loadBalancer":{"ingress":[{"ip":%q}]}}}`, service, address)
}

func (c *cluster) installEverywhere() {
	var values strings.Builder
	values.WriteString("fleet:\n")
	for region, name := range regions {
		fmt.Fprintf(&values, "  - {name: %s, recorders: ['%s:7400', '%s:7400', '%s:7400']}\n", name, recorderAddress(region, 0), recorderAddress(region, 1), recorderAddress(region, 2))
	}
	// Nobody signs in, so the provider is never called.
	fmt.Fprintf(&values, `
config: {search_when_busy: true}
worker: {min: 1, max: 1}
alerts: {tokenSecret: alerts}
server:
  tlsSecret: server
  service: {type: LoadBalancer}
  resources: {requests: {cpu: 100m, memory: 256Mi}}
  settings:
    url: https://%s
    oidc: {issuer: "https://127.0.0.1:1", client_id: reprise}
    groups: {oncall: [read, bodies]}
    tokens: [{name: test, sha256: "%x", groups: [oncall]}]
`, serverAddress, sha256.Sum256([]byte(programsToken)))
	// A Service of another region hides its caller, so a rerun takes it for a proxy. It only translates addresses, and has no limits.
	values.WriteString("  scratch:\n    proxies:\n")
	for _, w := range slices.Concat(c.larkspurByRegion()...) {
		fmt.Fprintf(&values, "      - {address: '%s:%s', timeout: 1h, max_connections: 65536, no_rate_limit: true}\n", w.ClusterIP, port)
	}
	c.ok(os.WriteFile(c.file("fleet.yaml"), []byte(values.String()), 0o600))
	c.run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=server", "-addext", "subjectAltName=IP:"+serverAddress, "-keyout", c.file("tls.key"), "-out", c.file("tls.crt"))

	var keys string
	for region, name := range regions {
		c.say("installing the chart in %s", name)
		c.use(region)
		c.kubectl("create namespace reprise")
		if region == 0 {
			c.kubectl("-n reprise create secret tls server --cert %s --key %s", c.file("tls.crt"), c.file("tls.key"))
			c.kubectl("-n reprise create secret generic alerts --from-literal token=%s", alertsToken)
		} else {
			_, err := try(keys, "kubectl", "create", "-f", "-")
			c.ok(err)
		}
		c.helmInFleet("install", region)
		for n := range 3 {
			c.balance(fmt.Sprintf("%s-recorder-%d", name, n), recorderAddress(region, n))
		}
		if region == 0 {
			keys = c.kubectl("-n reprise get secrets -l reprise.dev/keys -o yaml")
			c.balance("reprise-server", serverAddress)
			c.fetchClientKeys()
		}
	}
	for region := range regions {
		c.use(region)
		c.awaitRollouts()
	}
}

// larkspurByRegion gives each process a Service in its region, at an address that the others can reach. No pod is on a third node.
func (c *cluster) larkspurByRegion() [][]workload {
	var topology struct {
		Processes []struct {
			Name    string
			Command []string
		}
	}
	text := c.run(c.file("images/larkspur-topology"))
	c.ok(yaml.Unmarshal([]byte(text), &topology))
	byRegion := make([][]workload, len(regions))
	for i, p := range topology.Processes {
		region := slices.IndexFunc(regions[:], func(name string) bool { return strings.Contains(p.Name, "-"+name+"-") })
		w := workload{Name: p.Name, Label: "true", ClusterIP: fmt.Sprintf("10.%d.0.%d", 96+region, 100+i), Node: fmt.Sprint("node", 10*region+1+i%2)}
		text = strings.ReplaceAll(text, strings.TrimPrefix(p.Command[slices.Index(p.Command, "-listen")+1], "tls://"), w.ClusterIP+":"+port)
		byRegion[region] = append(byRegion[region], w)
	}
	c.ok(os.WriteFile(c.file("images/topology.yaml"), []byte(text), 0o644))
	c.ok(yaml.Unmarshal([]byte(text), &topology))
	commands := map[string][]string{}
	for _, p := range topology.Processes {
		commands[p.Name] = p.Command
	}
	for _, workloads := range byRegion {
		for i := range workloads {
			w := &workloads[i]
			w.Command = commands[w.Name]
			listen := &w.Command[slices.Index(w.Command, "-listen")+1]
			w.Command[0], *listen = "larkspur", strings.Replace(*listen, w.ClusterIP, "", 1)
		}
	}
	return byRegion
}

func (c *cluster) deployLarkspurByRegion() {
	for region, workloads := range c.larkspurByRegion() {
		c.use(region)
		c.apply(`{apiVersion: v1, kind: Namespace, metadata: {name: larkspur, labels: {pod-security.kubernetes.io/enforce: restricted}}}`)
		c.deploy(workloads...)
	}
	for region := range regions {
		c.use(region)
		c.awaitLarkspur()
	}
}

// customers returns the command by which they call the gateways. They are equally near to each region.
func (c *cluster) customers(flags ...string) []string {
	return append([]string{c.file("images/larkspur-load"), "-topology", c.file("images/topology.yaml")}, flags...)
}

// goFromAnAlertToItsCause has only a token, and no key.
func (c *cluster) goFromAnAlertToItsCause() {
	c.say("booking a shipment twice, across regions")
	var shipment string
	c.await(func() error { // connections that the cut broke take a while to be made again
		if r := decode[loadReport](c, c.run(c.customers("-for", "2s", "-rate", "30", "-contested", "0")...))[0]; r.Errors > 0 {
			return fmt.Errorf("%d of %d requests went unanswered", r.Errors, r.Requests)
		}
		time.Sleep(time.Second)
		r := decode[loadReport](c, c.run(c.customers("-collide")...))[0]
		if len(r.DoubleBookings) == 0 {
			return fmt.Errorf("the customers saw %+v", r)
		}
		shipment = r.DoubleBookings[0].Shipment
		return nil
	})
	fired := time.Now()
	c.use(0)
	receiver := c.kubectl("-n reprise get service reprise-alerts -o jsonpath={.spec.clusterIP}")
	c.await(func() error {
		body := fmt.Appendf(nil, `{"alerts": [{"labels": {"alertname": "DoubleBooking"}, "annotations": {"for": "0s"}, "startsAt": %q}]}`, stamp(fired))
		request, err := http.NewRequest("POST", "http://"+receiver+"/alerts", bytes.NewReader(body))
		c.ok(err)
		request.Header.Set("Authorization", "Bearer "+alertsToken)
		response, err := http.DefaultClient.Do(request)
		if err == nil && (response.Body.Close() != nil || response.StatusCode != http.StatusOK) {
			err = fmt.Errorf("the receiver of alerts answers %s", response.Status)
		}
		return err
	})
	const storyGap = 5 * time.Second
	c.await(func() error {
		if at := c.awaitSealing(); at.Before(fired.Add(storyGap)) {
			return fmt.Errorf("time is sealed only until %v", at)
		}
		return nil
	})

	laptop := func(args ...string) string {
		c.Helper()
		began := time.Now()
		said := c.run(append([]string{
			"env", "REPRISE_CONFIG=", "REPRISE_SERVER=https://" + serverAddress, "REPRISE_TOKEN=" + programsToken, "REPRISE_CA_FILE=" + c.file("tls.crt"), c.file("reprise"),
		}, args...)...)
		c.say("%s took %.1f s:\n%.1500s", args[0], time.Since(began).Seconds(), said)
		return said
	}
	investigation := decode[struct{ ID string }](c, laptop("investigation", "open", "--alert", "DoubleBooking", "--around", stamp(fired), "--json"))[0].ID
	c.await(func() error { // a history does without a cluster that is slow to answer, and says so
		if said := laptop("history", shipment, "--around", stamp(fired), "--investigation", investigation, "-o", c.file("story")); strings.Contains(said, "window lacks") {
			return errors.New("the history is partial")
		}
		return nil
	})
	if said := laptop("explain", c.file("story"), "--symptom", alarm); !strings.Contains(said, "Cause 1, CONFIRMED") {
		c.Error("no cause is confirmed")
	}
	laptop("investigation", "note", investigation, "The notice came too late.")
	c.kubectl("-n reprise delete pod reprise-server-0")
	c.awaitRollouts()
	c.awaitOutput("", "curl", "--silent", "--fail", "--max-time", "5", "--cacert", c.file("tls.crt"), "https://"+serverAddress+"/healthz")
	if said := laptop("investigation", "show", investigation); !strings.Contains(said, "The notice came too late.") {
		c.Error("in a new pod, the investigation lacks its note")
	}
	c.awaitOutput("investigation/"+investigation, c.file("reprise"), "pin", "list")
}
