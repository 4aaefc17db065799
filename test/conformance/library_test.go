package conformance

import (
	"flag"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/needs"
)

var everyLibraryOnly = flag.Bool("library-only", false, "try every program in a library-only build, and not only some")

// libraryOnly has each collection's library-only build in the place of its stock one, so that launch can give that to a role.
var libraryOnly = map[*collection]*collection{
	plain:    {stock: built(repriseTool, "plain.library", "programs/plain", "-level=messages"), shimmed: plain.shimmed},
	borrowed: {stock: built(repriseTool, "borrowed.library", "programs/borrowed", "-level=messages"), shimmed: borrowed.shimmed},
}

// Each role in turn has the library-only build, and any peer the exact one.
func TestLibraryOnlyPrograms(t *testing.T) {
	tried := []string{"stdio", "blocking", "exec", "exit", "panic", "quit", "http1", "http2", "bulk", "udp", "reset", "splice", "cpuprofile"}
	each(t, func(p program) bool {
		return slices.Contains(tried, p.name) || *everyLibraryOnly && p.name != "deadlock"
	}, func(t *testing.T, p program) {
		p.from = libraryOnly[p.from]
		for _, role := range p.roles() {
			t.Run(role, func(t *testing.T) {
				r, w := p.record(t, pace{length: usual.epoch * 3 / 2, epoch: usual.epoch}, role)
				r.hasAllOutput(w, abi.LibraryOnlyCause)
				reprise(t, "check", w.Dir()).expect(t, 0)
				for _, process := range w.Processes {
					if slices.ContainsFunc(process.Segments, func(s *window.Segment) bool { return s.IsExact() == (process.Name == role) }) {
						t.Errorf("with a library-only %s, %s has a segment of the wrong level: %v", role, process.Name, w.Missing)
					}
				}
				if i := slices.IndexFunc(w.Processes, func(p *window.Process) bool { return p.Name == role }); p.pair {
					wantReadsOfWrites(t, w, w.Processes[1-i], w.Processes[i])
				}
			})
		}
	})
}

// A service is one build of testdata/portable.
type service struct {
	name     string
	says     string // of its Go and its processor
	emulator string
	program  binary
}

func portable(name string, settings ...string) binary {
	return built(repriseTool, "portable."+name, "testdata/portable", settings...)
}

var portableWithC, portableOnARM64 = portable("cgo", "CGO_ENABLED=1"), portable("arm", "GOARCH=arm64")

// An exact client calls along a chain of services, each of which needs a library-only build for another reason.
func TestOneStoryCrossesEveryKindOfBuild(t *testing.T) {
	t.Parallel()
	needs.Programs(t)
	if *goRelease != "local" {
		t.Skip("it chooses its own toolchains")
	}
	chain := []service{{name: "first", program: portable("exact")}, {name: "arm", says: "arm64", emulator: "qemu-aarch64", program: portableOnARM64}}
	for release, bin := range needs.OlderGo() {
		chain = append(chain, service{name: strings.ReplaceAll(release, ".", ""), says: release, program: portable(release, "PATH="+bin+":"+os.Getenv("PATH"), "GOROOT=")})
	}
	chain = append(chain, service{name: "cgo", says: "amd64", program: portableWithC})

	var names []string
	var builds sync.WaitGroup
	for _, s := range chain {
		names = append(names, s.name)
		builds.Go(func() { _, _ = s.program() }) // path reports the error
	}
	builds.Wait()
	r := record(t, pace{epoch: endless})
	for i, s := range chain {
		words := slices.Concat(strings.Fields(s.emulator), []string{s.program.path(t)}, names[i:])
		r.startCommand(s.name, command(t, words[0], words[1:]...))
	}
	r.wait(0)
	w := r.finish()
	r.hasAllOutput(w, abi.LibraryOnlyCause)
	reprise(t, "check", w.Dir()).expect(t, 0)
	for _, p := range w.Processes {
		if slices.ContainsFunc(p.Segments, func(s *window.Segment) bool { return s.IsExact() != (p.Name == "first") }) {
			t.Errorf("%s has a segment of the wrong level: %v", p.Name, w.Missing)
		}
	}

	type event struct{ ID, Process, Kind, Text string }
	find := func(text string) (found []event) {
		for line := range strings.Lines(reprise(t, "find", "--json", w.Dir(), text).expect(t, 0).stdout) {
			found = append(found, event{})
			outcome{stdout: line}.decode(t, &found[len(found)-1])
		}
		return found
	}
	for _, order := range []string{"order-02", "order-03"} { // by HTTP/1 and HTTP/2
		story, inC := find(order), find("C made "+strings.ToUpper(order))
		if len(story) != 3*(len(chain)-1) || len(inC) != 1 {
			t.Fatalf("want a send, a delivery and a line for each service, and a line from a thread of C; got %v and %v", story, inC)
		}
		trace := reprise(t, "trace", w.Dir(), story[0].ID)
		for i, s := range chain[1:] {
			line := story[3*i+2]
			if line.Process != s.name || !strings.Contains(line.Text, s.says) {
				t.Errorf("want a line of %s that says %s, got %v", s.name, s.says, line)
			}
			trace.expect(t, 0, "["+line.ID+"]")
		}
		reprise(t, "why", w.Dir(), story[0].ID, inC[0].ID).expect(t, 0, "happened before")
	}
}

// recordOpener records a service whose C code opens a file and then a socket. The driver must notice each, and neither too soon.
func recordOpener(t *testing.T) (*recording, *window.Window) {
	needs.Programs(t)
	program := portableWithC.path(t)
	r := record(t, pace{epoch: endless})
	r.startCommand("opener", command(t, program, "opener"))
	r.waitUntil("it listens", func() bool {
		_, err := os.Stat(r.in("work/opener"))
		return err == nil
	})
	inC := func() abi.Unseen { return r.ringOf(r.processes["opener"].Process.Pid).InC }
	var want abi.Unseen
	for i, what := range []string{"file", "socket", "done"} {
		if inC() != want {
			t.Fatalf("before %q, the ring says %b and not %b", what, inC(), want)
		}
		must(t, os.WriteFile(r.in("work/"+what), nil, 0o600))
		if what != "done" {
			want |= []abi.Unseen{abi.UnseenFiles, abi.UnseenSockets}[i]
			r.waitUntil("the "+what+" is noticed", func() bool { return inC()&want == want })
		}
	}
	r.wait(0)
	return r, r.finish()
}

func TestFilesAndSocketsOfCCodeAreNoticed(t *testing.T) {
	t.Parallel()
	_, w := recordOpener(t)
	if !slices.ContainsFunc(w.Missing, func(g window.Gap) bool { return strings.Contains(g.Cause, "has network connections") }) {
		t.Errorf("the window lacks %v", w.Missing)
	}
}

func TestWhatCCodeOpensForAMomentIsNoticed(t *testing.T) {
	t.Parallel()
	needs.Programs(t)
	r := record(t, pace{epoch: endless})
	r.startCommand("brief", command(t, portableWithC.path(t), "brief"))
	r.waitUntil("it has opened both", func() bool { return read(t, r.in("brief.out")) != "" })
	r.waitUntil("both are noticed", func() bool {
		return r.ringOf(r.processes["brief"].Process.Pid).InC == abi.UnseenFiles|abi.UnseenSockets
	})
	must(t, os.WriteFile(r.in("work/done"), nil, 0o600))
	r.wait(0)
	r.finish()
}

// The driver cannot keep its descriptors from C code. The service must go on, and the recording must say that it has ended.
func TestAServiceWhoseCCodeClosesEveryDescriptorGoesOn(t *testing.T) {
	t.Parallel()
	needs.Programs(t)
	program := portableWithC.path(t)
	r := record(t, usual)
	r.startCommand("closer", command(t, program, "closer"))
	r.startCommand("first", command(t, program, "first", "closer"))
	r.wait(0)
	reprise(t, "replay", r.finish().Dir()).expect(t, 3, "C code closed")
}

func TestAServiceOutlivesAFilterOfItsCCode(t *testing.T) {
	t.Parallel()
	needs.Programs(t)
	program := portableWithC.path(t)
	for how, stops := range map[string]bool{"syscall": true, "prctl": true, "library": true, "harmless": false, "harmless-library": false, "thread": false} {
		t.Run(how, func(t *testing.T) {
			r := record(t, pace{epoch: endless})
			r.startCommand("filtered", command(t, program, "filtered", how))
			r.wait(0)
			if holes := r.finish().Holes; len(holes) > 0 != stops || stops && !strings.Contains(holes[0].Cause, "seccomp") {
				t.Errorf("the holes are %v", holes)
			}
		})
	}
}

func TestCCodeMayPutAFileInASocketsPlace(t *testing.T) {
	t.Parallel()
	needs.Programs(t)
	program := portableWithC.path(t)
	outside, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer outside.Close()
	r := record(t, usual)
	r.startCommand("swapper", command(t, program, "swapper", outside.Addr().String()))
	r.wait(0)
	found := reprise(t, "find", "--json", r.finish().Dir(), "marker").expect(t, 0).stdout
	if !strings.Contains(found, "for the socket") || strings.Contains(found, "for the file") {
		t.Errorf("want only the writes to sockets, got:\n%s", found)
	}
}
