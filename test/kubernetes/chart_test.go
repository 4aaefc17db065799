//go:build root

package kubernetes

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// No step here tells Reprise anything, but for installing and upgrading its chart.
func TestLarkspurOnKubernetes(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.say("installing the chart")
		c.helm("install", "--create-namespace")
		c.awaitReprise(3)
		c.fetchClientKeys()
		c.say("deploying Larkspur")
		c.deployLarkspur()
		began := c.awaitSealing()
		stopCustomers := c.startCustomers()
		c.checkThatPodsAreKeptApart()
		c.awaitOutput(`"name":"`+outsideDesksName+`","state":"outside"`, c.file("reprise"), "--json", "peers")

		c.staysSealed("a rolling update", func() {
			c.kubectl("-n larkspur rollout restart deployments")
			c.awaitLarkspur()
		})
		unrecorded := c.addANodeWhileTheControllerIsAway()
		c.staysSealed("draining node2", func() {
			c.kubectl("drain node2 --ignore-daemonsets --delete-emptydir-data --timeout %v", patience)
			c.awaitReprise(4)
			c.awaitLarkspur()
			c.kubectl("uncordon node2")
		})
		lost := c.destroyANode()
		c.staysSealed("upgrading the chart, with a new authority", func() {
			c.helm("upgrade", "--set", "keys.trusted=2,config.keep_for=48h")
			c.awaitReprise(3)
		})
		_, err := try(values, "helm", "upgrade", "reprise", c.file("reprise-"+version+".tgz"), "-n", "reprise", "-f", "-", "--set", "keys.trusted=2")
		if err == nil || !strings.Contains(err.Error(), "config.keep_for") {
			c.Fatalf("an upgrade that forgets keep_for gives %v", err)
		}
		allRecorded := c.optInTheLastWorkload()
		incident := c.bookTwice()
		customers := stopCustomers()
		c.say("%d of %d requests went unanswered", customers.Errors, customers.Requests)
		c.awaitLarkspur()

		c.replayAsAJob(allRecorded, incident.to)
		c.checkTheWholeRun(began, incident.to, slices.Concat(unrecorded, lost))
		c.findTheCause(incident)
		c.say("done")
	})
}

// With outgrow_after 0, a starved machine takes no process to the messages level.
const values = `
config: {checkpoint_every: 10s, outgrow_after: 0s}
recorder: {resources: {requests: {cpu: 500m}}}
worker: {max: 2, idle: 5s, resources: {requests: {cpu: 100m, memory: 256Mi}, limits: {cpu: "2", memory: 4Gi}}}
replay: {resources: {requests: {cpu: 100m, memory: 256Mi}}}
`

func (c *cluster) helm(verb string, flags ...string) string {
	c.Helper()
	out, err := try(values, append([]string{"helm", verb, "reprise", c.file("reprise-" + version + ".tgz"), "-n", "reprise", "-f", "-"}, flags...)...)
	c.ok(err)
	return out
}

func (c *cluster) awaitReprise(nodes int) {
	c.Helper()
	const recorders, controllers, monitors = 3, 2, 1
	for _, kind := range []string{"statefulsets", "daemonsets", "deployments"} {
		c.kubectl("-n reprise rollout status %s --timeout %v", kind, patience)
	}
	c.awaitPods(recorders+controllers+monitors+nodes, "-n reprise -l app")
}

// fetchClientKeys does as docs/kubernetes.md tells an engineer to.
func (c *cluster) fetchClientKeys() {
	c.ok(os.MkdirAll(c.file("keys"), 0o700))
	for name, content := range decode[struct{ Data map[string][]byte }](c, c.kubectl("-n reprise get secret reprise-client -o json"))[0].Data {
		c.ok(os.WriteFile(c.file("keys/"+name), content, 0o600))
	}
	config := c.kubectl(`-n reprise get configmap reprise -o jsonpath={.data.config\.yaml}`)
	c.ok(os.WriteFile(c.file("config.yaml"), []byte(strings.Replace(config, "/etc/reprise/keys", "keys", 1)), 0o600))
}

// All of Larkspur's pods run as one user.
func (c *cluster) checkThatPodsAreKeptApart() {
	rings := map[string]bool{}
	commands, err := filepath.Glob("/proc/[0-9]*/cmdline")
	c.ok(err)
	for _, file := range commands {
		if command, _ := os.ReadFile(file); strings.HasPrefix(string(command), "larkspur\x00") { // a process may have ended
			seen, err := filepath.Glob(filepath.Join(filepath.Dir(file), "root/.reprise/*/*.ring"))
			if c.ok(err); len(seen) > 1 {
				c.Errorf("one pod sees the rings %q", seen)
			}
			for _, ring := range seen {
				rings[filepath.Base(ring)] = true
			}
		}
	}
	if len(rings) != 11 {
		c.Errorf("the eleven recorded pods have %d rings", len(rings))
	}

	admitted := c.kubectl("-n larkspur get pod %s -o json", c.podOf(largeDesk).Metadata.Name)
	for change, refusal := range map[[2]string]string{
		{"", ""}: "",
		{"$(REPRISE_POD_UID)/processes", c.podOf("booking-us-1").Metadata.UID + "/processes"}: "only its own folders",
		{`"metadata.uid"`, `"metadata.name"`}:                                                 "only its own folders",
		{`"name": "reprise-pods"`, `"name": "other"`}:                                         "must have the claim's name",
		{`"mountPath": "/.reprise"`, `"mountPath": "/elsewhere"`}:                             "mounted only whole",
	} {
		manifest := strings.ReplaceAll(strings.Replace(admitted, `"name": "`+largeDesk, `"name": "copy`, 1), change[0], change[1])
		_, err := try(manifest, "kubectl", "create", "--dry-run=server", "-f", "-")
		if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			c.Errorf("a copy of a pod with %s in place of %s: %v", change[1], change[0], err)
		}
	}
}

// The new node's agent cannot enrol, and no pod is admitted by Reprise. Pods must start and serve all the same.
// It returns the processes that were not recorded.
func (c *cluster) addANodeWhileTheControllerIsAway() (unrecorded []string) {
	c.say("adding node4 while the controller is away")
	early := spareDesk("early", "larkspur")
	early.Node = "node4"
	c.deploy(early, spareDesk("stock", "stock"))
	c.awaitOutput("pod/early", "kubectl", "-n", "larkspur", "get", "pods", "-o", "name")
	unrecorded = append(unrecorded, c.podOf("stock").process())
	c.kubectl("-n reprise scale deployment reprise-controller --replicas 0")
	c.awaitPods(0, "-n reprise -l app=reprise-controller")
	c.deploy(spareDesk("unadmitted", "larkspur"))
	unrecorded = append(unrecorded, c.podOf("unadmitted").process())
	c.run("./cluster.sh", "add-node", "4")
	unrecorded = append(unrecorded, c.podOf("early").process())

	c.kubectl("-n reprise scale deployment reprise-controller --replicas 2")
	for workload, cause := range map[string]string{"stock": "build it with `reprise build`", "unadmitted": "while the controller was away"} {
		c.awaitOutput(cause, "kubectl", "-n", "larkspur", "events", "--for", "pod/"+c.podOf(workload).Metadata.Name)
	}
	c.kubectl("-n larkspur delete deployments,services stock unadmitted")
	c.awaitReprise(4)
	c.awaitSealing() // with the early pod, which has not been restarted
	return unrecorded
}

// It returns the recorded processes that the node had.
func (c *cluster) destroyANode() (lost []string) {
	c.say("destroying node3")
	for _, p := range c.pods("-n larkspur -l reprise.dev/record --field-selector spec.nodeName=node3") {
		lost = append(lost, p.process())
	}
	c.run("./cluster.sh", "destroy-node", "3")
	// A cloud's controller deletes the Node. The rest spares the test a minute: by the time that Kubernetes replaces a
	// dead node's pods, it has taken them out of their Services.
	c.kubectl("delete node node3")
	c.kubectl("-n reprise delete pods --force --field-selector spec.nodeName=node3")
	c.await(func() error {
		if strings.Contains(c.kubectl("-n reprise get endpointslices -o json"), `"node3"`) {
			return errors.New("node3 still has endpoints")
		}
		return nil
	})
	c.kubectl("-n larkspur delete pods --force --field-selector spec.nodeName=node3")
	c.awaitOutput(`"name":"node3","cluster":"main","state":"removed"`, c.file("reprise"), "--json", "hosts")
	// Larkspur sets no keepalive, so it would wait a quarter of an hour on its connections to that node. Reset them.
	c.run("ip", "-n", "node3", "route", "add", "local", "10.244.3.0/24", "dev", "lo")
	c.run("ip", "link", "set", "node3", "up")
	c.awaitReprise(3)
	c.awaitLarkspur()
	c.awaitSealing()
	return lost
}

// While it is an outside peer, a rerun could only guess at its answers.
func (c *cluster) optInTheLastWorkload() time.Time {
	c.say("recording %s too", outsideDesk)
	c.deploy(spareDesk(outsideDesk, "larkspur"))
	c.awaitLarkspur()
	return c.awaitSealing()
}

type span struct {
	From, To time.Time
	State    string
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// awaitSealing returns an instant, after it was called, that is sealed.
func (c *cluster) awaitSealing() (at time.Time) {
	c.Helper()
	called := time.Now()
	c.await(func() error {
		for _, s := range ask[span](c, "windows") {
			if s.State == "sealed" && s.To.After(called) {
				at = s.To
				return nil
			}
		}
		return errors.New("no new time is sealed")
	})
	return at
}

// staysSealed requires that all the time which something takes is sealed.
func (c *cluster) staysSealed(what string, do func()) {
	c.Helper()
	c.say("%s", what)
	from := time.Now()
	do()
	c.sealed = append(c.sealed, span{From: from, To: c.awaitSealing()})
}
