package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/test/steal"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == superviseArgument {
		os.Exit(supervise(os.Args[2:]))
	}
	m.Run()
}

func TestAFailedJobIsReportedAndStopsNoOther(t *testing.T) {
	var out strings.Builder
	r := newRunner(&out, nil)
	err := r.run(t.Context(), plan{
		queued: []job{step("broken", "echo why; false; echo unreachable").on(everyCore), step("next", `test "$CORES $(nproc)" = "1 1"`).on(1)},
		beside: []lane{{step("killed", "kill -9 $$"), step("later", "true")}},
	})
	if err != nil || len(r.results) != 4 || r.summarize() {
		t.Fatalf("got %v, %v", r.results, err)
	}
	for _, result := range r.results {
		if (result.err != nil) != (result.name == "broken" || result.name == "killed") {
			t.Errorf("got %v", result)
		}
	}
	if !strings.Contains(out.String(), "== broken\nwhy\n00:") || !strings.Contains(out.String(), "2 passed, 2 failed") {
		t.Errorf("the output is\n%s", &out)
	}
}

func TestJobsAreChosenByName(t *testing.T) {
	p := plan{queued: []job{step("a/TestOne", "true").on(1), step("a/TestTwo", "true").on(1), step("b", "true").on(1)}}
	for words, want := range map[string]int{"a": 2, "TestOne b": 2, "a/TestTwo": 1, "Test": 0} {
		r := newRunner(t.Output(), strings.Fields(words))
		if err := r.run(t.Context(), p); len(r.results) != want || (err != nil) != (want == 0) {
			t.Errorf("%q ran %v: %v", words, r.results, err)
		}
	}
}

func TestAJobsWholeProcessTreeEndsWithIt(t *testing.T) {
	// The grandchild has a session of its own, and ignores SIGTERM.
	const script = `setsid sh -c 'trap "" TERM; sleep 600 & echo $! >pid; wait' & until test -s pid; do sleep 0.01; done; `
	for name, rest := range map[string]string{"it exits": "true", "it is interrupted": "sleep 600"} {
		t.Run(name, func(t *testing.T) {
			j := step("leaky", script+rest)
			j.dir = t.TempDir()
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			ended := make(chan result)
			go func() { ended <- j.run(ctx, steal.AllowedCores()) }()
			var pid []byte
			for ; len(pid) == 0; time.Sleep(10 * time.Millisecond) {
				pid, _ = os.ReadFile(filepath.Join(j.dir, "pid"))
			}
			if rest != "true" {
				interrupt()
			}
			if r := <-ended; (r.err == nil) != (rest == "true") {
				t.Errorf("got %v", r)
			}
			if _, err := os.Stat("/proc/" + strings.TrimSpace(string(pid))); err == nil {
				t.Errorf("process %s outlived its job", pid)
			}
		})
	}
}

func TestAnOfflineJobHasItsOwnNetworkAndSharedMemory(t *testing.T) {
	if !mayMakeNamespaces() {
		t.Skip("it needs root")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	name := fmt.Sprint("/dev/shm/reprise-run-test-", os.Getpid())
	j := step("offline", `test -z "$(ls -A /dev/shm)"; touch `+name+`; test "$(wc -l </proc/net/tcp)" = 1; grep -q 127.0.0.1 /proc/net/fib_trie`)
	j.offline = true
	if r := j.run(t.Context(), steal.AllowedCores()); r.err != nil {
		t.Errorf("%v\n%s", r, r.output)
	}
	if os.Remove(name) == nil {
		t.Error("the job wrote to the machine's /dev/shm")
	}
}

func TestAFailureIsRepeatedWithoutThePackagesThatPassed(t *testing.T) {
	const failure = "--- FAIL: TestA (0.00s)\n    a_test.go:9: wrong\nFAIL\n"
	passed := strings.Repeat("ok  \tb\t1s\n", 100)
	for output, want := range map[string]string{passed + failure + passed: failure, passed + "a.go:1: unused\n": "a.go:1: unused\n"} {
		if got := failures([]byte(output)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
