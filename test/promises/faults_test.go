package promises

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Every fault here comes from outside: none relies on Reprise to do itself harm. Each lasts as
// long as its function, and leaves its victim free to recover.

func pick[T any](dice *rand.Rand, among []T) T { return among[dice.IntN(len(among))] }

func upTo(dice *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(d)))
}

// alive waits for a node to be running, which it soon is after any fault.
func (f *fleet) alive(name string) (n node) {
	if !within(time.Minute, func() bool { n = f.node(name); return n.exists() }) {
		f.Errorf("%s is not started again", name)
	}
	return n
}

// freeze stops nodes, and returns once none of their threads can write.
func freeze(nodes ...node) {
	signal(syscall.SIGSTOP, nodes...)
	for _, n := range nodes {
		within(time.Minute, func() bool {
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.Pid))
			for _, path := range threads {
				stat, _ := os.ReadFile(path) // a thread that is gone writes nothing
				if _, state, ok := strings.Cut(string(stat), ") "); ok && !strings.ContainsAny(state[:1], "TtZX") {
					return !n.exists()
				}
			}
			return true
		})
	}
}

func pause(d time.Duration, nodes ...node) {
	signal(syscall.SIGSTOP, nodes...)
	time.Sleep(d)
	signal(syscall.SIGCONT, nodes...)
}

// stutter lets a node run for a twentieth of the time.
func stutter(d time.Duration, n node) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		pause(190*time.Millisecond, n)
	}
}

// keepDead kills the chosen nodes as fast as they are started again.
func (f *fleet) keepDead(d time.Duration, chosen func(node) bool) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		signal(syscall.SIGKILL, f.nodes(chosen)...)
	}
}

// checkpointer waits for a witness to fork, and returns the process that is writing its image.
func checkpointer(n node) node { return awaitChild(n, nil) }

// awaitChild waits for a process to have a child that is not among some. If none comes, the result is not Running.
func awaitChild(parent node, known []node) node {
	for end := time.Now().Add(2 * epoch); time.Now().Before(end); time.Sleep(500 * time.Microsecond) {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent.Pid))
		for _, path := range lists {
			children, _ := os.ReadFile(path)
			for _, child := range strings.Fields(string(children)) {
				if pid, _ := strconv.Atoi(child); !slices.ContainsFunc(known, func(n node) bool { return n.Pid == pid }) {
					return parent.child(pid)
				}
			}
		}
	}
	return node{}
}

// statusOf reads a number from a process's status.
func (f *fleet) statusOf(n node, field string) (number int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.Pid))
	must(f.T, err)
	_, rest, _ := strings.Cut(string(status), field+":")
	_, err = fmt.Sscan(rest, &number)
	must(f.T, err)
	return number
}

// forker is the witness of n's cluster that forks.
func (f *fleet) forker(n node) node {
	return f.alive(forking[slices.IndexFunc(forking, func(name string) bool { return name[:2] == n.Name[:2] })])
}

// awaitDraft returns once a witness is copying a checkpoint ahead, and reports whether it ever was.
func awaitDraft(n node) bool {
	for end := time.Now().Add(2 * epoch); time.Now().Before(end); time.Sleep(500 * time.Microsecond) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", n.Pid))
		for _, thread := range threads {
			// The copier closes the service's descriptors, so its own file takes the first.
			if file, _ := os.Readlink(thread + "/fd/0"); strings.HasSuffix(file, ".part") {
				return true
			}
		}
	}
	return false
}

// awaitWrite returns the moment that a node has written to a file, which is before it has synced.
func awaitWrite(n node) {
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return // then the instant is merely random
	}
	defer unix.Close(watcher)
	_ = filepath.WalkDir(n.DataDir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.IsDir() && path != n.DataDir {
			_, _ = unix.InotifyAddWatch(watcher, path, unix.IN_MODIFY)
		}
		return nil
	})
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(watcher), Events: unix.POLLIN}}, 2000)
}

// tamper kills a node, whose next life finds its disk changed.
func tamper(n node, change func(dir string)) {
	freeze(n)
	change(n.DataDir)
	signal(syscall.SIGKILL, n)
}

func (f *fleet) empty(dir string) {
	entries, _ := os.ReadDir(dir) // a folder that is gone is as empty as can be
	for _, e := range entries {
		if err := os.RemoveAll(filepath.Join(dir, e.Name())); err != nil {
			f.Error(err)
		}
	}
}

func (f *fleet) copy(from, to string) {
	if out, err := exec.Command("cp", "-a", "--sparse=always", from+"/.", to).CombinedOutput(); err != nil {
		f.Errorf("%v: %s", err, out)
	}
}

// rollBack takes a backup of a node's disk, and some time later restores it.
func (f *fleet) rollBack(n node, after time.Duration) {
	backup := filepath.Join(f.dir, "backup-"+n.Name)
	defer os.RemoveAll(backup)
	freeze(n)
	f.copy(n.DataDir, backup)
	signal(syscall.SIGCONT, n)
	time.Sleep(after)
	tamper(f.alive(n.Name), func(dir string) {
		f.empty(dir)
		f.copy(backup, dir)
	})
}

// flipBits flips a few bits in every file under a folder.
func flipBits(dice *rand.Rand, dir string) {
	dice = rand.New(rand.NewPCG(dice.Uint64(), 0)) // the number of files must not change later faults
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			for range 1 + dice.IntN(3) {
				flipBit(dice, path)
			}
		}
		return nil
	})
}

// flipBit flips one bit of a file, if it has any, and returns a function that flips it back.
func flipBit(dice *rand.Rand, path string) (undo func()) {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return func() {}
	}
	at, bit := dice.Int64N(info.Size()), byte(1)<<dice.IntN(8)
	flip := func() {
		_ = os.Chmod(path, info.Mode()|0o200)
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer file.Close()
			var b [1]byte
			if _, err := file.ReadAt(b[:], at); err == nil {
				_, _ = file.WriteAt([]byte{b[0] ^ bit}, at)
			}
		}
	}
	flip()
	return flip
}

// fillDisk makes every write to a file fail, by a limit on their size, which needs no root.
func fillDisk(d time.Duration, nodes ...node) {
	limit := func(size uint64) {
		for _, n := range nodes {
			if n.exists() {
				_ = unix.Prlimit(n.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil) // it may have exited
			}
		}
	}
	limit(0)
	time.Sleep(d)
	limit(unix.RLIM_INFINITY)
}

// meddle has strace delay or fail some of a node's system calls.
func (f *fleet) meddle(d time.Duration, n node, calls, how string) {
	defer f.trace(n, calls, how)()
	time.Sleep(d)
}

func (f *fleet) trace(n node, calls, how string, flags ...string) (release func()) {
	if !n.exists() {
		return func() {}
	}
	cmd := exec.Command("strace", append(flags, "-f", "-o", os.DevNull, "-p", strconv.Itoa(n.Pid), "-e", "trace="+calls, "-e", "inject="+calls+":"+how)...)
	if err := cmd.Start(); err != nil {
		f.Error(err)
		return func() {}
	}
	return func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		// If its victim is just exiting, strace can wait for one of its threads for ever, and keep it from being restarted.
		stuck := time.AfterFunc(10*time.Second, func() { _ = cmd.Process.Kill() })
		defer stuck.Stop()
		_ = cmd.Wait() // it ends by a signal, or with its victim
	}
}

// shiftTime moves a running agent's reading of the fleet's time, wherever in its memory that is kept.
// Only an offset from the monotonic clock is so close to the time of the machine's start.
func (f *fleet) shiftTime(agent node, by time.Duration) {
	freeze(agent)
	defer signal(syscall.SIGCONT, agent)
	regions, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", agent.Pid))
	must(f.T, err)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", agent.Pid), os.O_RDWR, 0)
	must(f.T, err)
	defer memory.Close()
	if !agent.exists() {
		f.Fatalf("NO FAULT: %s ended before its clock was shifted", agent.Name)
	}
	for region := range strings.Lines(string(regions)) {
		var from, to int64
		if _, err := fmt.Sscanf(region, "%x-%x rw-p", &from, &to); err != nil {
			continue
		}
		words := make([]byte, to-from)
		_, _ = memory.ReadAt(words, from) // what cannot be read holds no clock
		for at := 0; at < len(words); at += 8 {
			if word := int64(binary.LittleEndian.Uint64(words[at:])); word > boot-1e6 && word < boot+1e6 {
				_, err := memory.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(word+by.Microseconds())), from+int64(at))
				must(f.T, err)
				f.count("clock words shifted", 1)
			}
		}
	}
}

// reboot takes a host down with all that it held in memory, and perhaps with its disk.
func (f *fleet) reboot(host string, loseDisk bool) {
	f.rebooted.Store(host, true)
	agent := f.alive(f.agentOf(host))
	nodes := f.nodes(func(n node) bool { return n.Host == host })
	freeze(nodes...)
	if loseDisk {
		f.empty(agent.DataDir)
	}
	emptyHostFolder(agent)
	// A service that had just died may have been started since the listing, and has now lost its ring.
	// No process outlives a reboot, and this one's host would be a hole for as long as it ran.
	late := f.nodes(func(n node) bool { return n.Host == host && !slices.Contains(nodes, n) })
	signal(syscall.SIGKILL, append(nodes, late...)...)
}

func emptyHostFolder(agent node) {
	entries, _ := os.ReadDir(agent.HostDir)
	for _, e := range entries {
		if e.Type()&fs.ModeSymlink == 0 { // the stand-in's link is the network, not the host
			os.RemoveAll(filepath.Join(agent.HostDir, e.Name()))
		}
	}
}

func (f *fleet) agentOf(host string) string {
	return f.nodes(func(n node) bool { return n.Kind == "agent" && n.Host == host })[0].Name
}

// sparesOnlyRebooted reports whether all that a cut says that it spares is traffic of hosts that were rebooted.
// A service that starts before its agent really has no tags until that is ready.
func (f *fleet) sparesOnlyRebooted(o outcome) bool {
	isRebooted := func(witness string) bool {
		_, was := f.rebooted.Load(hostOf(witness))
		return was
	}
	named := false
	for line := range bytes.Lines(o.stdout) {
		var link struct {
			Failed string
			Spares []string
		}
		if json.Unmarshal(line, &link) != nil || len(link.Spares) > 0 {
			return false
		}
		ends := regexp.MustCompile(`^no tag names .* from "([^"]+)" to .* to "([^"]+)" at `).FindStringSubmatch(link.Failed)
		if link.Failed != "" && (ends == nil || !slices.ContainsFunc(ends[1:], isRebooted)) {
			return false
		}
		named = named || ends != nil
	}
	return named
}

func (f *fleet) cut(d time.Duration, a, b string, flags ...string) {
	link := func(verb string) {
		o := run(append([]string{"link", verb, a, b, "--dir", f.standIn()}, flags...)...)
		if verb == "cut" && o.code == 1 && f.sparesOnlyRebooted(o) {
			f.Log(o)
		} else if o.code != 0 {
			f.Error(o)
		}
	}
	link("cut")
	time.Sleep(d)
	link("heal")
}
