//go:build root

package fleet

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Every reading command is asked of workers and of the team's server, while their machine is in trouble.
//
// Invariant: each ends, with a pulled window's answer or with a refusal that names a trouble which was real. Once that is over,
// the same question of the same folder has the pulled window's answer.

// A shaky machine has the fleet and the server, in mounts of its own. The engineer's commands run outside it.
type shaky struct {
	*fleet
	random *rand.Rand
	holder int      // the process that holds its mounts
	disks  []string // of the workers and the server
	server string   // its address
}

const roomyDisk = "size=2g"

func startShaky(t *testing.T, seed uint64) *shaky {
	f := &fleet{T: t, dir: t.ArtifactDir()}
	holder := exec.Command("cat")
	holder.SysProcAttr = &unix.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	input, err := holder.StdinPipe()
	f.must(err)
	f.must(holder.Start())
	t.Cleanup(func() { _, _ = input.Close(), holder.Wait() }) // it ends with its input
	m := &shaky{fleet: f, random: rand.New(rand.NewPCG(seed, 0)), holder: holder.Process.Pid, disks: []string{f.path("server")}}
	for _, cluster := range []string{"us", "eu", "ap"} {
		m.disks = append(m.disks, f.path("fleet/data/worker-"+cluster+"-1"), f.path("fleet/data/worker-"+cluster+"-2"))
	}
	for _, disk := range m.disks {
		m.mount("--mkdir", "-t", "tmpfs", "-o", roomyDisk, "tmpfs", disk)
	}
	m.setMemory(64 << 20)
	m.mount("--bind", f.path("meminfo"), "/proc/meminfo")

	f.deploy("larkspur")
	topology, err := exec.Command(program("larkspur-topology"), "-processes", "12", "-workers", "2",
		"-bin", f.dir, "-base", loopback()+".1", "-checkpoint-every", epoch.String()).Output()
	f.must(err)
	f.within = m.inside()
	f.start(string(topology) + "outgrow_after: 0s")
	server := f.command(program("reprise"), "serve", "--json", "--config", f.path("fleet/config.yaml"), "--listen", "127.0.0.1:0", "--data-dir", m.disks[0])
	f.within = nil
	said, err := server.StdoutPipe()
	f.must(err)
	f.must(server.Start())
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() }) // which says that it was killed
	var listens struct{ URL string }
	f.must(json.NewDecoder(said).Decode(&listens))
	m.server = listens.URL
	return m
}

func (m *shaky) inside() []string {
	return []string{"nsenter", "--mount", "--target", fmt.Sprint(m.holder)}
}

// seen is the path by which this process reaches one of the machine's.
func (m *shaky) seen(path string) string { return fmt.Sprintf("/proc/%d/root%s", m.holder, path) }

func (m *shaky) mount(args ...string) {
	args = slices.Concat(m.inside(), []string{"mount"}, args)
	if said, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		m.Fatalf("%v: %v: %s", args, err, said)
	}
}

// setMemory says how many kilobytes are free. The text keeps its length, so no reader finds it cut short.
func (m *shaky) setMemory(kB int) {
	file, err := os.OpenFile(m.path("meminfo"), os.O_CREATE|os.O_WRONLY, 0o644)
	m.must(err)
	defer file.Close()
	_, err = fmt.Fprintf(file, "MemTotal: %d kB\nMemFree: %10d kB\nMemAvailable: %10[2]d kB\n", 64<<20, kB)
	m.must(err)
}

// fill leaves a few pages free on some disks.
func (m *shaky) fill(disks []string) (undo func()) {
	for _, disk := range disks {
		var usage unix.Statfs_t
		m.must(unix.Statfs(m.seen(disk), &usage))
		size := fmt.Sprint("remount,size=", (usage.Blocks-usage.Bfree+uint64(m.random.IntN(64)))*uint64(usage.Bsize))
		_ = exec.Command("nsenter", append(m.inside()[1:], "mount", "-o", size, disk)...).Run() // it fails if a task has just written more
	}
	return func() {
		for _, disk := range disks {
			m.mount("-o", "remount,"+roomyDisk, disk)
		}
	}
}

// damage flips a bit in about half of the files that some folders keep for later questions, and returns how many.
func (m *shaky) damage(folders ...string) (flipped int) {
	random := rand.New(rand.NewPCG(m.random.Uint64(), 0)) // or the number of files would decide the later troubles
	for _, folder := range folders {
		// A file may go at any time, and one that is running cannot be written.
		_ = filepath.WalkDir(folder, func(path string, e fs.DirEntry, err error) error {
			if err != nil || !e.Type().IsRegular() || random.IntN(2) == 0 {
				return nil
			}
			if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
				defer file.Close()
				if info, err := file.Stat(); err == nil && info.Size() > 0 {
					at, b := random.Int64N(info.Size()), []byte{0}
					_, _ = file.ReadAt(b, at)
					_, _ = file.WriteAt([]byte{b[0] ^ 1<<random.IntN(8)}, at)
					flipped++
				}
			}
			return nil
		})
	}
	return flipped
}

// A way is one question, asked in one way. Ask returns what must equal the pulled window's.
type way struct {
	name string
	kept []string // the folders in which its asker keeps what it has fetched
	want any
	ask  func() (any, answer)
}

// try asks in the midst of some troubles, and again after them.
func (m *shaky) try(w way) {
	var troubles, excuses []string
	var lasting []func()
	for _, recorder := range m.nodes("recorder-") {
		if results := filepath.Join(recorder.DataDir, "results"); m.random.IntN(2) == 0 {
			m.remove(results)
		} else {
			w.kept = append(w.kept, results)
		}
	}
	if m.random.IntN(2) == 0 {
		for _, disk := range m.disks[1:] {
			w.kept = append(w.kept, m.seen(disk))
		}
		troubles = append(troubles, fmt.Sprint(m.damage(w.kept...), " damaged files"))
	}
	if m.random.IntN(2) == 0 {
		disks := slices.DeleteFunc(slices.Clone(m.disks), func(string) bool { return m.random.IntN(4) == 0 })
		troubles, excuses, lasting = append(troubles, fmt.Sprint(len(disks), " full disks")), append(excuses, "no space left"), append(lasting, m.fill(disks))
	}
	if m.random.IntN(3) == 0 {
		m.setMemory(20_000)
		troubles, excuses, lasting = append(troubles, "short memory"), append(excuses, "memory"), append(lasting, func() { m.setMemory(64 << 20) })
	}
	workers := m.nodes("worker-")
	what, undo := m.disturb(m.random, workers[m.random.IntN(len(workers))])
	troubles = append(troubles, what)

	var got any
	var a answer
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		got, a = w.ask()
	}()
	await := func(limit time.Duration) bool {
		select {
		case <-answered:
			return true
		case <-time.After(limit):
			return false
		}
	}
	await(3 * time.Second) // which is long enough for a worker to count as silent
	undo()
	if !await(3 * patience) {
		m.Fatalf("%s does not end, with %q", w.name, troubles)
	}
	m.Logf("%s exits %d, with %q", w.name, a.code, troubles)
	isExcused := a.code == 1 && slices.ContainsFunc(excuses, func(cause string) bool { return strings.Contains(a.stderr, cause) })
	if !isExcused {
		m.demand(w, got, a, fmt.Sprintf("with %q", troubles))
	}
	for _, undo := range lasting {
		undo()
	}
	got, a = w.ask()
	m.demand(w, got, a, fmt.Sprintf("after %q", troubles))
}

func (m *shaky) demand(w way, got any, a answer, when string) {
	if a.code != 0 || !reflect.DeepEqual(got, w.want) {
		m.Errorf("%s, %s exits %d with %.2000s\nand the pulled window gives %.2000s\n%.2000s", when, w.name, a.code, fmt.Sprint(got), fmt.Sprint(w.want), a.stderr)
	}
}

// onWorkers asks of an opened window. That is one folder for all the questions, as an engineer's is.
func (m *shaky) onWorkers(s story, opened string, q question) way {
	ask := func(window string) (any, answer) {
		objects, files, a := m.ask(q, window)
		for _, object := range objects {
			delete(object, "ends_as_recorded") // a large window says so, and this one's ends are calm
		}
		return []any{objects, files}, a
	}
	want, a := ask(s.whole.path)
	if a.code != 0 {
		m.Fatalf("on the pulled window: %v", a)
	}
	return way{q[0] + " on workers", []string{opened + "/cache"}, want, func() (any, answer) { return ask(opened) }}
}

// onTheServer asks of a history's window there. That has stamps of its own, so only what a pattern picks is compared.
func (m *shaky) onTheServer(s story, q question, compared string) way {
	ask := func(window string, flags ...string) (any, answer) {
		a := m.run(slices.Concat([]string{q[0], window, "--json"}, q[1:], flags)...)
		return slices.Sorted(slices.Values(regexp.MustCompile(compared).FindAllString(a.stdout, -1))), a
	}
	want, a := ask(s.whole.path)
	if a.code != 0 || len(want.([]string)) == 0 {
		m.Fatalf("on the pulled window: %v", a)
	}
	caches, _ := filepath.Glob(m.seen(m.disks[0]) + "/windows/*/cache") // the pattern is good
	return way{q[0] + " on the server", caches, want, func() (any, answer) { return ask(m.path("served"), "--server", m.server) }}
}

func TestEveryWayOfAskingGivesOneAnswerThroughTrouble(t *testing.T) {
	t.Parallel()
	m := startShaky(t, 74)
	m.pull(next(2 * blur))
	s := m.newStory().pulledAgain()
	sent := s.mentions[slices.IndexFunc(s.mentions, func(m mention) bool { return m.DeliveredAt != "" })]
	last, opened := s.mentions[len(s.mentions)-1], m.open(s.whole.span, "opened")
	for _, q := range []question{
		{"replay", "--logs", "OUT"}, {"check"}, {"events", "--kind", "deliver,output"}, {"find", s.shipment}, {"races", s.shipment},
		{"export", "--format", "otlp", "-o", "OUT"}, {"why", sent.ID, last.ID}, {"state", last.ID}, {"step", sent.ID}, {"trace", sent.ID}, {"history", s.shipment},
	} {
		m.try(m.onWorkers(s, opened, q))
	}

	// A history of the fleet may lack a host that is paused, and says so. Its events must be the story's all the same.
	around, gap := s.during.From.Format(time.RFC3339Nano), (s.during.To.Sub(s.during.From) + blur).String()
	for _, flags := range [][]string{{"-o", m.path("told")}, {"-o", m.path("served"), "--server", m.server}} {
		m.try(way{name: fmt.Sprint("the fleet's history ", flags), want: s.comparable(s.mentions), ask: func() (any, answer) {
			a := m.run(append([]string{"history", s.shipment, "--json", "--around", around, "--gap", gap}, flags...)...)
			var h history
			_ = json.Unmarshal([]byte(a.stdout), &h) // a refusal has no events
			return s.comparable(h.Events), a
		}})
	}
	m.try(m.onTheServer(s, question{"state", last.ID}, `"state_digest":"\w+"`))
	m.try(m.onTheServer(s, question{"why", sent.ID, sent.DeliveredAt}, `"relation":"\w+"`))
	m.try(m.onTheServer(s, question{"trace", sent.ID}, `"kind":"(?:client|server)","process":"[\w-]+"`))
}
