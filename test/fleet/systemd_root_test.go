//go:build root

package fleet

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// bootScript runs systemd as the first process of new namespaces and of a new cgroup, until its input ends. That can change
// only the folder $1, which has its units. It prints systemd's pid.
const bootScript = `set -e
mount -t cgroup2 none "$1/cgroup"
group=$(mktemp -d "$1/cgroup/reprise-test-XXXXXX")
sh -ec 'echo $$ >"$2/cgroup.procs"; exec unshare --cgroup --pid --mount --uts --ipc --fork --kill-child sh -ec "$0" boot "$1"' '
	umount "$1/cgroup"
	mount --bind "$1" "$1"
	mount -t proc none /proc
	mount -o bind,ro /proc/sys /proc/sys
	mount -t tmpfs none /run
	mount -t tmpfs none /sys
	mkdir -p /sys/fs/cgroup
	mount -t cgroup2 none /sys/fs/cgroup
	for device in console kmsg tty0; do [ ! -e /dev/$device ] || mount --bind /dev/null /dev/$device; done
	mount -o remount,bind,ro /
	exec env -i container=test PATH="$PATH" SYSTEMD_UNIT_PATH="$1/units" /lib/systemd/systemd --unit=test.target' "$1" "$group" >&2 &
until first=$(cat /proc/$!/task/$!/children) && [ -n "$first" ]; do sleep 0.1; done
echo $first
read -r _ || true
kill -KILL $first
wait
find "$group" -depth -type d -delete`

// A machine is a systemd of the test's own, with a journal.
type machine struct {
	*fleet
	pid string
}

func (f *fleet) boot(units map[string]string) machine {
	folder := f.path("machine")
	f.must(os.MkdirAll(filepath.Join(folder, "cgroup"), 0o755))
	f.must(os.MkdirAll(filepath.Join(folder, "units"), 0o755))
	units["test.target"] = "Wants=systemd-journald.service\n"
	units["systemd-journald.socket"] = "[Socket]\nListenDatagram=/run/systemd/journal/socket\nListenStream=/run/systemd/journal/stdout\nPassCredentials=yes\n"
	units["systemd-journald.service"] = "Requires=systemd-journald.socket\n[Service]\nType=notify\nStandardOutput=null\nExecStart=/lib/systemd/systemd-journald\n"
	for name, text := range units {
		f.must(os.WriteFile(filepath.Join(folder, "units", name), []byte("[Unit]\nDefaultDependencies=no\nStartLimitIntervalSec=0\n"+text), 0o644))
	}
	cmd := exec.Command("unshare", "--mount", "--cgroup", "sh", "-c", bootScript, "boot", folder)
	cmd.Stderr = f.Output()
	input, err := cmd.StdinPipe()
	f.must(err)
	output, err := cmd.StdoutPipe()
	f.must(err)
	f.must(cmd.Start())
	f.Cleanup(func() { _, _ = input.Close(), cmd.Wait() })
	pid, err := bufio.NewReader(output).ReadString('\n')
	f.must(err)
	m := machine{f, strings.TrimSpace(pid)}
	f.eventually("systemd is the first process", func() bool { return f.read("/proc/"+m.pid+"/comm") == "systemd\n" })
	f.eventually("the journal runs", func() bool { return m.inside("systemctl", "is-active", "systemd-journald").Run() == nil })
	return m
}

func (m machine) inside(command ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--target", m.pid, "--mount", "--pid"}, command...)...)
}

func (m machine) systemctl(arguments ...string) {
	m.Helper()
	if out, err := m.inside(append([]string{"systemctl"}, arguments...)...).CombinedOutput(); err != nil {
		m.Fatalf("systemctl %v: %v: %s", arguments, err, out)
	}
}

// awaitLines waits until a unit's runs have printed a text so many times.
func (m machine) awaitLines(unit, text string, n int) {
	m.Helper()
	m.eventually(fmt.Sprint(unit, " says ", text), func() bool {
		out, _ := os.ReadFile(m.path("machine/" + unit + ".out")) // it may not have started
		return strings.Count(string(out), text) >= n
	})
}

func TestSystemdsUnitsAreRecordedOrMissingByName(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start("checkpoint_every: 4s\nclusters: [{name: us, recorders: 1}]\nhosts: [{name: idle, cluster: us}]\nprocesses:\n" +
		"  - {name: idle, host: idle, command: [" + program("job") + ", never]}\n")
	const hostDir = "/run/reprise"
	unit := func(command, more string) string {
		return fmt.Sprintf("[Service]\nEnvironment=REPRISE_HOST=%s REPRISE_PROCESS=%%N\nStandardOutput=append:%s/%%N.out\nExecStart=%s\n%s\n",
			hostDir, f.path("machine"), command, more)
	}
	job, stock := program("job")+" "+f.path("never"), program("job-stock")+" "+f.path("never")
	m := f.boot(map[string]string{
		"reprise-agent.service": unit(fmt.Sprintf("%s agent --inventory systemd:shop-* --config %s --host unit --cluster us --data-dir %s --host-dir %s",
			program("reprise"), f.path("fleet/config.yaml"), f.path("machine/data"), hostDir), ""),
		"shop-cart.service":     unit(job, "Restart=always\nRestartSec=100ms"),
		"shop-script.service":   unit("/bin/sh -c '"+job+"; true'", "ExecStartPre=/bin/sleep 1"),
		"shop-legacy.service":   unit(stock, "Environment=REPRISE_REPLAY=false"),
		"other.service":         unit(stock, ""),
		"shop-stock.service":    unit(stock, ""),
		"shop-nofolder.service": unit(job, "InaccessiblePaths="+hostDir),
		// The main process stays, and what it runs once the recorded process has ended has nothing by which to find the agent.
		"shop-successor.service": unit("/bin/sh -c '"+program("job")+" /; exec env -i prlimit --locks=unlimited "+job+"'", ""),
	})
	m.systemctl("start", "reprise-agent")
	m.awaitLines("reprise-agent", "msg=ready", 1)

	// Starts, crashes and deploys all seal, with the agent running or not.
	from := time.Now()
	m.systemctl("start", "shop-cart", "shop-script", "shop-legacy", "other")
	m.awaitLines("shop-cart", "working", 1)
	m.awaitLines("shop-script", "working", 1)
	for life := 2; life <= 5; life++ {
		if life == 3 {
			m.systemctl("stop", "reprise-agent")
		}
		m.systemctl("kill", "--signal=KILL", "shop-cart")
		m.awaitLines("shop-cart", "working", life)
	}
	m.systemctl("restart", "shop-script")
	m.systemctl("start", "reprise-agent")
	m.awaitLines("shop-script", "working", 2)
	w := f.pull(since(from))
	f.ok("replay", w.path)
	if got := fmt.Sprint(f.inventoriesOf(w)); got != "[{systemd:shop-* [unit] [shop-legacy]} {up [idle] []}]" {
		t.Errorf("the window names the inventories %s", got)
	}

	// These come and go while no agent runs, and systemd then unloads them.
	m.systemctl("stop", "reprise-agent")
	m.systemctl("start", "shop-stock", "shop-nofolder")
	m.awaitLines("shop-stock", "working", 1)
	m.awaitLines("shop-nofolder", "working", 1)
	during := next(blur)
	time.Sleep(time.Until(during.To))
	m.systemctl("stop", "shop-stock", "shop-nofolder")
	m.systemctl("start", "reprise-agent")
	f.lacksByName(during, "shop-stock", "shop-nofolder")

	m.systemctl("start", "shop-successor")
	m.awaitLines("shop-successor", "working", 2)
	time.Sleep(3 * time.Second) // for the agent to see that the first process has ended
	f.lacksByName(next(blur), "shop-successor")
	m.systemctl("stop", "shop-successor")
	stopped := time.Now()
	f.eventually("later time is sealed", func() bool { return sealedThrough(f).After(stopped) })
}
