//go:build root

package kubernetes

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/deploy/release/image"
)

var hold = flag.Duration("hold", 0, "keep the cluster for this `time` after a failure; enter it with nsenter --all")

const (
	version = "0.0.1-test"
	// patience bounds every wait. It is reached only by a failure.
	patience = 3 * time.Minute
	// insideVariable is set, to the folder of what was built, for the copy of the test that runs in the cluster's namespaces.
	insideVariable = "REPRISE_TEST_CLUSTER"
)

// inCluster builds a release and Larkspur, and then runs this test again beside a new cluster's control plane, where it calls body.
func inCluster(t *testing.T, body func(*cluster)) {
	if work := os.Getenv(insideVariable); work != "" {
		c := &cluster{T: t, work: work, began: time.Now()}
		t.Cleanup(c.describeFailure)
		body(c)
		return
	}
	work, err := os.MkdirTemp("", "reprise-kube") // cluster.sh removes it even if the test is killed
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(work)
	if err := build(work); err != nil {
		t.Fatal(err)
	}
	again := exec.Command("./cluster.sh", "run", work, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-hold=", *hold), fmt.Sprint("-three-clusters=", *threeClusters))
	again.Env = append(os.Environ(), insideVariable+"="+work, "TMPDIR="+work, "XDG_CACHE_HOME="+work, "REPRISE_CONFIG="+filepath.Join(work, "config.yaml"))
	again.Dir, again.Stdout, again.Stderr = work, t.Output(), t.Output()
	again.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // that signal comes when this thread ends
	defer runtime.UnlockOSThread()
	if err := again.Run(); err != nil {
		t.Fatal(err)
	}
}

// build leaves the images, and the programs that nodes run, in work/images.
func build(work string) error {
	in := func(name string) string { return filepath.Join(work, name) }
	pause, err := exec.LookPath("catatonit")
	if err != nil {
		return err
	}
	const larkspur = "../../examples/larkspur"
	for _, command := range [][]string{
		{"mkdir", in("images")},
		{"cp", "cluster.sh", work},
		{"make", "-C", "../..", "release", "VERSION=" + version, "OUT=" + work},
		{"mv", in("reprise_" + version + "_image.tar"), in("images")},
		{"tar", "-C", work, "--strip-components=1", "-xf", in("reprise_" + version + "_linux_amd64.tar.gz")},
		{"env", "-C", larkspur, in("reprise"), "build", "-level=exact", "-o", in("recorded"), "./cmd/larkspur"},
		{"env", "CGO_ENABLED=0", "go", "-C", larkspur, "build", "-o", in("images") + "/", "./cmd/..."},
	} {
		if _, err := try("", command...); err != nil {
			return err
		}
	}
	var images errgroup.Group
	images.Go(func() error {
		return image.Write(in("images/pause.tar"), "pause:local", image.Files{"pause": pause}, "/pause", "-P")
	})
	images.Go(func() error {
		return image.Write(in("images/larkspur.tar"), "larkspur:v1", image.Files{"bin/larkspur": in("recorded"), "bin/stock": in("images/larkspur")})
	})
	return images.Wait()
}

// try runs a command with some input, and returns its stdout.
func try(input string, command ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%q: %w\n%.3000s\n%s", command, err, out, &stderr)
	}
	return string(out), err
}

// A cluster is what a test has while it runs beside the control plane.
type cluster struct {
	*testing.T
	work   string
	began  time.Time
	sealed []span // the times that must turn out to be sealed
}

func (c *cluster) file(name string) string { return filepath.Join(c.work, name) }

func (c *cluster) ok(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) run(command ...string) string {
	c.Helper()
	out, err := try("", command...)
	c.ok(err)
	return out
}

// kubectl takes arguments that are separated by spaces.
func (c *cluster) kubectl(format string, args ...any) string {
	c.Helper()
	return c.run(strings.Fields("kubectl " + fmt.Sprintf(format, args...))...)
}

func (c *cluster) apply(manifests string) {
	c.Helper()
	_, err := try("---\n"+manifests, "kubectl", "apply", "-f", "-")
	c.ok(err)
}

func (c *cluster) say(format string, args ...any) {
	c.Helper()
	c.Logf("%3.0f s: %s", time.Since(c.began).Seconds(), fmt.Sprintf(format, args...))
}

// await returns once check does not fail.
func (c *cluster) await(check func() error) {
	c.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.Fatal("gave up waiting: ", err)
		}
		time.Sleep(300 * time.Millisecond)
	}
}

// awaitOutput returns once a command succeeds, and prints some text.
func (c *cluster) awaitOutput(text string, command ...string) {
	c.Helper()
	c.await(func() error {
		out, err := try("", command...)
		if err == nil && !strings.Contains(out, text) {
			return fmt.Errorf("%q does not print %q:\n%s", command, text, out)
		}
		return err
	})
}

// decode reads the JSON values in some text.
func decode[T any](c *cluster, text string) (all []T) {
	c.Helper()
	for each := json.NewDecoder(strings.NewReader(text)); each.More(); {
		var v T
		c.ok(each.Decode(&v))
		all = append(all, v)
	}
	return all
}

// ask runs a command of Reprise's, and returns its answers.
func ask[T any](c *cluster, args ...string) []T {
	c.Helper()
	return decode[T](c, c.run(append([]string{c.file("reprise"), "--json"}, args...)...))
}

func (c *cluster) describeFailure() {
	if !c.Failed() {
		return
	}
	for _, command := range []string{
		"kubectl get nodes,pods -A -o wide",
		"kubectl get events -A --field-selector type=Warning",
		"kubectl -n reprise logs -l app --prefix --tail 5 --ignore-errors --request-timeout 10s",
		"kubectl -n reprise logs -l job-name --prefix --tail 20 --ignore-errors",
		c.file("reprise") + " status",
		c.file("reprise") + " windows",
		c.file("reprise") + " peers",
	} {
		out, err := try("", strings.Fields(command)...)
		c.Logf("%s: %v\n%s", command, err, out)
	}
	time.Sleep(*hold)
}
