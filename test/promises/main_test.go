package promises

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

var (
	seed    = flag.Uint64("seed", 1, "chooses the faults, their instants and the requests")
	long    = flag.Duration("long", 0, "run each storm for this long, with longer faults and with those that need strace")
	reprise = flag.String("reprise", "", "the program to check (default: build this repository's)")
	built   = flag.String("witnesses", "", "the folder of a recorded and a stock witness (default: build them)")
	atOnce  = flag.Int("audits", 0, "audit this many windows of a fleet at once (default: one, and more in a long run)")
	keep    = flag.String("keep", "", "put the fleets in this folder; those that fail are left there")
	set     = flag.String("set", "{}", "a JSON object of settings to add to every topology")

	multipath = flag.Bool("multipath", false, "have the witnesses dial with multipath TCP")
)

// The witness, as reprise build and go build make it.
var recordedWitness, stockWitness string

func TestMain(m *testing.M) {
	flag.Parse()
	// Under test/run each test is a process of its own, and all share a folder of programs.
	bin := os.Getenv("REPRISE_TEST_PROGRAMS")
	if bin == "" {
		var err error
		if bin, err = os.MkdirTemp("", "promises-bin-"); err != nil {
			panic(err)
		}
		defer os.RemoveAll(bin)
	}
	if *reprise == "" {
		*reprise = filepath.Join(bin, "reprise")
		buildIfAbsent(*reprise, "./cmd/reprise", "go", "-C", "../..", "build")
	}
	recordedWitness, stockWitness = filepath.Join(cmp.Or(*built, bin), "witness"), filepath.Join(cmp.Or(*built, bin), "stock")
	buildIfAbsent(recordedWitness, "./witness", *reprise, "build", "-level=exact")
	buildIfAbsent(stockWitness, "./witness", "go", "build")
	// A fleet stops with this process, even if that is killed.
	if err := os.Setenv("REPRISE_OWNER", fmt.Sprint(os.Getpid())); err != nil {
		panic(err)
	}
	m.Run()
}

func buildIfAbsent(path, pkg, program string, args ...string) {
	if _, err := os.Stat(path); err == nil {
		return
	}
	if err := build(program, append(args, "-trimpath", "-o", path, pkg)...); err != nil {
		panic(err)
	}
}

func build(program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", cmd, err, out)
	}
	return nil
}

// The exit codes that the command line promises.
const (
	refused  = 3
	diverged = 4
	damaged  = 5
)

// An outcome is how a command ended.
type outcome struct {
	command, stderr string
	stdout          []byte
	code            int
}

func (o outcome) String() string {
	return fmt.Sprintf("`reprise %s` exited %d: %.1500s %.1500s", o.command, o.code, o.stdout, o.stderr)
}

// run runs a command of Reprise's, and asks for JSON. One that hangs is killed, and so fails.
func run(args ...string) outcome { return runFor(5*time.Minute, args...) }

func runFor(patience time.Duration, args ...string) outcome {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, *reprise, append([]string{"--json"}, args...)...)
	cmd.Stderr = &stderr
	stdout, _ := cmd.Output() // the exit code tells
	return outcome{strings.Join(args, " "), stderr.String(), stdout, cmd.ProcessState.ExitCode()}
}

// list decodes an answer of one object a line.
func list[T any](t *testing.T, o outcome) (all []T) {
	for in := json.NewDecoder(bytes.NewReader(o.stdout)); ; {
		var v T
		if err := in.Decode(&v); err == io.EOF {
			return all
		} else if err != nil {
			t.Errorf("the answer is not JSON: %v: %v", err, o)
			return all
		}
		all = append(all, v)
	}
}

// one decodes an answer of one object.
func one[T any](t *testing.T, o outcome) (v T) {
	all := list[T](t, o)
	if len(all) != 1 {
		t.Errorf("the answer is not one object: %v", o)
		return v
	}
	return all[0]
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// folder returns a folder for one test.
func folder(t *testing.T) string {
	dir, err := os.MkdirTemp(*keep, "promises-")
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the fleet of seed %d is kept in %s", *seed, dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

// boot is the wall time at which the true clock read 0.
var boot = time.Now().UnixMicro() - fact.Now()

func wall(trueTime int64) time.Time { return time.UnixMicro(boot + trueTime).UTC() }

func now() time.Time { return wall(fact.Now()) }

func show(t time.Time) string { return t.Format("15:04:05.000000") }

// within reports whether something comes true in time.
func within(patience time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(patience); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
