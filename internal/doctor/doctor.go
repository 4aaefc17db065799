// Package doctor examines a host, a binary and a config, and says what to fix.
package doctor

import (
	"bytes"
	"context"
	"debug/buildinfo"
	"debug/elf"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/instrument"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/live"
	"reprise.dev/reprise/internal/store/client"
)

// A Level is how much a finding matters.
type Level string

// The levels.
const (
	Fine    Level = "ok"
	Warning Level = "warning" // something will work less well
	Failure Level = "failure" // something will not work
)

// A Finding is the answer to one question.
type Finding struct {
	Level   Level  `json:"level"`
	Subject string `json:"subject"`
	Found   string `json:"found"`
	Fix     string `json:"fix,omitempty"`
}

// expect is a finding that is fine, or else has a level and a fix.
func expect(fine bool, level Level, subject, found, fix string) Finding {
	if fine {
		return Finding{Level: Fine, Subject: subject, Found: found}
	}
	return Finding{level, subject, found, fix}
}

// A Host is what matters of a machine, as this user in this container sees it.
type Host struct {
	Kernel           [2]int
	Tracks           bool     // a process may track its own writes
	WhyNotRecordable string   // why a service would decline to record, if it would
	Refused          []string // the system calls that recording or replay needs, and that fail here
	Seccomp          bool
	MemfdNoexec      int
	PtraceScope      int
	Files            uint64 // the hard limit on open ones
	Ephemeral        [2]int // the ports that outgoing connections take

	Folder   string // the host folder, or the nearest above it that exists
	InMemory bool
	Free     uint64
	Writable bool // by an agent, or by a service
	Agent    bool // an agent has it open
	Wanted   bool // a service that was started here would be told to record to it
}

// ReadHost looks at this machine. What cannot be read is left zero.
func ReadHost(hostDir string) (h Host) {
	scan := func(file, format string, into ...any) {
		text, _ := os.ReadFile("/proc/sys/" + file)
		_, _ = fmt.Sscanf(strings.Join(strings.Fields(string(text)), " "), format, into...)
	}
	scan("kernel/osrelease", "%d.%d", &h.Kernel[0], &h.Kernel[1])
	scan("vm/memfd_noexec", "%d", &h.MemfdNoexec)
	scan("kernel/yama/ptrace_scope", "%d", &h.PtraceScope)
	scan("net/ipv4/ip_local_port_range", "%d %d", &h.Ephemeral[0], &h.Ephemeral[1])
	_, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0)
	h.Seccomp = err == nil
	var tracker kernel.Tracker // its two descriptors last as long as the command
	h.Tracks = tracker.Open()
	h.WhyNotRecordable, h.Refused = live.WhyNotRecordable(), refusedCalls()
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	h.Files = files.Max

	var disk unix.Statfs_t
	for h.Folder, _ = filepath.Abs(hostDir); unix.Statfs(h.Folder, &disk) != nil && h.Folder != "/"; {
		h.Folder = filepath.Dir(h.Folder)
	}
	h.InMemory, h.Free = disk.Type == unix.TMPFS_MAGIC, disk.Bavail*uint64(disk.Bsize)
	h.Writable = unix.Access(h.Folder, unix.W_OK) == nil || unix.Access(filepath.Join(hostDir, "processes"), unix.W_OK) == nil
	h.Agent, h.Wanted = hostdir.HasAgent(hostDir), os.Getenv(abi.EnvHost) != ""
	return h
}

func yesNo(is bool, yes, no string) string {
	if is {
		return yes
	}
	return no
}

// Examine judges a host that is to record with some settings, and to replay.
func (h Host) Examine(r config.Recording) []Finding {
	const roomy, manyFiles = 1 << 30, 16384
	companions := r.CompanionPorts
	apart := h.Ephemeral[1] < int(companions.First) || h.Ephemeral[0] > int(companions.Last)
	noAgent := Warning // the host may be being checked before its agent is started
	if h.Wanted {
		noAgent = Failure
	}
	return []Finding{
		expect(slices.Compare(h.Kernel[:], []int{5, 11}) >= 0, Failure, "kernel", fmt.Sprintf("Linux %d.%d", h.Kernel[0], h.Kernel[1]),
			"Use Linux 5.11 or later."),
		expect(h.WhyNotRecordable == "", Failure, "limits", yesNo(h.WhyNotRecordable == "", "they allow recording", "a service would not be recorded: "+h.WhyNotRecordable),
			"Lift that limit in the service's unit or container. Until then it runs as stock Go."),
		h.evaluateCalls(recordingCalls, Failure, "recording", "Until then a service runs, but is not recorded."),
		h.evaluateCalls(replayCalls, Warning, "replay", "This host can still record."),
		expect(h.Tracks, Warning, "large heaps", yesNo(h.Tracks, "a process may track its writes", "a process may not track its writes"),
			"Without userfaultfd (Linux 6.7; most containers' seccomp profiles forbid it), a process that is too large to fork in 2 ms is not "+
				"checkpointed. Allow that call, or accept a longer pause with REPRISE_PAUSE_MS."),
		expect(h.Writable, Failure, "host folder", h.Folder+yesNo(h.Writable, " can be written", " cannot be written"),
			"Run the agent as its owner, and services as users in its group."),
		expect(h.Agent, noAgent, "agent", yesNo(h.Agent, "one has the host folder", "none has the host folder, or it has yet to enrol"),
			"Start 'reprise agent' with that --host-dir; its log says what it waits for. Until then services run, but are not recorded."),
		expect(h.InMemory, Warning, "host folder", yesNo(h.InMemory, "it is in memory", "it is on a disk"),
			"Put it on tmpfs. Otherwise services wait for the disk, and their memory is written there in the clear."),
		expect(h.Free >= roomy, Warning, "host folder", fmt.Sprintf("it has %d MB free", h.Free>>20),
			fmt.Sprintf("While the agent is away, each process takes up to %d MB there, and three copies of its heap. Give it 1 GB or more.", r.RingSize>>20)),
		expect(apart, Warning, "companion ports", fmt.Sprintf("%d-%d, and outgoing connections take %d-%d", companions.First, companions.Last, h.Ephemeral[0], h.Ephemeral[1]),
			"Keep them apart, with companion_ports in the config or the sysctl net.ipv4.ip_local_port_range."),
		expect(h.Seccomp && h.MemfdNoexec < 2, Warning, "replay", fmt.Sprintf("seccomp is %s, and vm.memfd_noexec is %d", yesNo(h.Seccomp, "there", "missing"), h.MemfdNoexec),
			"The sandbox needs seccomp, and that sysctl below 2. This host can still record."),
		expect(h.Files >= manyFiles, Warning, "replay", fmt.Sprintf("%d files may be open", h.Files),
			fmt.Sprintf("To replay thousands of processes, raise the hard limit (ulimit -Hn) to %d.", manyFiles)),
		expect(h.PtraceScope < 2, Warning, "debugging", fmt.Sprint("kernel.yama.ptrace_scope is ", h.PtraceScope),
			"Replay and Delve read their own children's memory. Set that sysctl to 1, or run them with CAP_SYS_PTRACE."),
	}
}

// Binary judges an executable that is to be recorded.
func Binary(path string) []Finding {
	program, err := os.ReadFile(path)
	if err != nil {
		return []Finding{{Failure, path, err.Error(), "Give the path of a service's executable."}}
	}
	info, err := buildinfo.Read(bytes.NewReader(program))
	f, notELF := elf.NewFile(bytes.NewReader(program))
	switch {
	case err != nil, notELF != nil, f.Machine != elf.EM_X86_64 && f.Machine != elf.EM_AARCH64:
		return []Finding{{Failure, path, "it is not a Go program for Linux on amd64 or arm64", "It can only be an outside peer. If it is a script, examine the program that it starts."}}
	case instrument.IsStock(program):
		return []Finding{{Failure, path, "it was built by " + info.GoVersion + " without the shim", "Build it with 'reprise build' in place of 'go build'."}}
	case instrument.IsLibraryOnly(f):
		return []Finding{{Warning, path, "it has a library-only build, by " + info.GoVersion,
			"It is recorded at the messages level, and cannot be replayed. 'reprise build' says why it has that build."}}
	}
	symbols := f.Section(".debug_info") != nil
	return []Finding{
		{Level: Fine, Subject: path, Found: "it was built by " + info.GoVersion + " with the shim"},
		expect(symbols, Warning, path, yesNo(symbols, "it has debugging information", "it is stripped"),
			"It will replay, but show no stacks or variables. Build it without -ldflags=-s or -w."),
	}
}

// Fleet calls every recorder of a config: as a host's agent if one is named, or else as a client.
func Fleet(ctx context.Context, cfg *config.Config, host string) (findings []Finding) {
	const fix = "See docs/config.md for the files that each role needs. These are tried as a client's, or with --host as an agent's."
	fleet, err := client.Dial(cfg, config.RoleClient, cfg.Home())
	if host != "" {
		fleet, err = client.DialAgent(cfg, host, cfg.Home())
	}
	if err != nil {
		return []Finding{{Failure, "keys", err.Error(), fix}}
	}
	defer fleet.Close()
	if _, err := cfg.Keys.HashKey(); err != nil && host != "" {
		return []Finding{{Failure, "keys", err.Error(), fix}}
	}
	if err := fleet.Clusters[0].CanDecrypt(); err != nil && host == "" {
		findings = append(findings, Finding{Warning, "keys", err.Error(), "Copy it here to pull windows. A monitor does without."})
	}
	for _, cluster := range fleet.Groups() {
		n := len(cluster.Recorders)
		findings = append(findings, expect(n >= 3, Warning, cluster.Title(), fmt.Sprint("recorders: ", n),
			"Give it three, on separate machines, so that one may be lost."))
		for _, r := range cluster.Recorders {
			call, cancel := context.WithTimeout(ctx, 3*time.Second)
			_, err := r.ReadClock(call)
			cancel()
			findings = append(findings, expect(err == nil, Failure, "recorder "+r.Name, yesNo(err == nil, "it answers", fmt.Sprint(err)),
				"Start it, open its port, and see that both ends have keys from the same folder."))
		}
	}
	return findings
}
