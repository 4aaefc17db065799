package conformance

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// patience bounds any one command. It is there to end a hang, not to judge speed.
const patience = 2 * time.Minute

var (
	goRelease   = flag.String("go", "local", "build the programs with this toolchain, such as go1.27.3")
	grpcRelease = flag.String("grpc", "", "build them with this release of grpc-go, in place of their go.mod's")
	recordFlags = flag.String("record", "", "more flags for every `reprise record`, such as --offload=always")

	binaries    string   // the folder that holds all that the tests build
	programsEnv []string // what those flags come to
)

func TestMain(m *testing.M) {
	var err error
	if binaries, err = os.MkdirTemp("", "conformance"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaries)
	flag.Parse()
	programsEnv = []string{"GOTOOLCHAIN=" + *goRelease}
	if *grpcRelease != "" {
		modfile := filepath.Join(binaries, "programs.mod")
		programsEnv = append(programsEnv, "GOFLAGS=-modfile="+modfile)
		const script = `cd programs && cp go.mod "$1.mod" && cp go.sum "$1.sum" && go get -modfile="$1.mod" "google.golang.org/grpc@$2" ./...`
		if out, err := exec.Command("sh", "-c", script, "sh", strings.TrimSuffix(modfile, ".mod"), *grpcRelease).CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v\n%s", err, out))
		}
	}
	m.Run()
}

// A binary is built when a test first asks for its path.
type binary func() (string, error)

func (b binary) path(t *testing.T) string {
	t.Helper()
	path, err := b()
	must(t, err)
	return path
}

// built builds the command in a folder. Each setting is a flag, or a variable of the environment.
func built(by binary, name, dir string, settings ...string) binary {
	return sync.OnceValues(func() (string, error) {
		tool, err := by()
		if err != nil {
			return "", err
		}
		path := filepath.Join(binaries, name)
		build := exec.Command(tool, "build", "-o", path)
		build.Dir, build.Env = dir, append(os.Environ(), "CGO_ENABLED=0")
		if strings.HasPrefix(dir, "programs") {
			build.Env = append(build.Env, programsEnv...)
		}
		for _, setting := range settings {
			if strings.HasPrefix(setting, "-") {
				build.Args = append(build.Args, setting)
			} else {
				build.Env = append(build.Env, setting)
			}
		}
		out, err := build.CombinedOutput()
		if err == nil && bytes.Contains(out, []byte("without hooks")) {
			err = errors.New("it lacks hooks")
		}
		if err != nil {
			return "", fmt.Errorf("building %s: %w\n%s", name, err, out)
		}
		return path, nil
	})
}

// A collection is one command's worth of programs, built both ways.
type collection struct{ stock, shimmed binary }

func collect(name string) *collection {
	dir := filepath.Join("programs", name)
	return &collection{stock: built(goTool, name+".stock", dir), shimmed: built(repriseTool, name, dir, "-level=exact")}
}

// build is called before a recording begins, whose patience is not meant for the compiler.
func (c *collection) build(t *testing.T) {
	t.Helper()
	c.stock.path(t)
	c.shimmed.path(t)
}

var (
	goTool      binary = func() (string, error) { return exec.LookPath("go") }
	repriseTool        = built(goTool, "reprise", "../../cmd/reprise", "-trimpath")

	plain    = collect("plain")
	borrowed = collect("borrowed")
)

// command prepares a process that cannot outlive its test.
func command(t *testing.T, path string, args ...string) *exec.Cmd {
	return commandWithin(t, patience, path, args...)
}

func commandWithin(t *testing.T, limit time.Duration, path string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	c := exec.CommandContext(ctx, path, args...)
	c.Cancel = func() error { return c.Process.Signal(syscall.SIGTERM) }
	c.WaitDelay = 10 * time.Second
	t.Cleanup(func() {
		if cancel(); c.Process != nil {
			_ = c.Wait() // most have been waited for already
		}
	})
	return c
}

// An outcome is how one run of reprise ended.
type outcome struct {
	code           int
	stdout, stderr string
}

func (o outcome) String() string { return fmt.Sprintf("exit %d\n%s%s", o.code, o.stdout, o.stderr) }

func reprise(t *testing.T, args ...string) outcome {
	t.Helper()
	limit := patience
	if len(args) > 0 && args[0] == "replay" { // a slow machine both lengthens a busy program's recording and slows its replay
		limit *= 5
	}
	return run(t, commandWithin(t, limit, repriseTool.path(t), args...))
}

func run(t *testing.T, c *exec.Cmd) outcome {
	t.Helper()
	var stdout, stderr bytes.Buffer
	c.Stdout, c.Stderr = &stdout, &stderr
	if err := c.Run(); c.ProcessState == nil {
		t.Fatal(err)
	}
	return outcome{code: c.ProcessState.ExitCode(), stdout: stdout.String(), stderr: stderr.String()}
}

// expect requires an exit code, with each of some words said and no panic.
func (o outcome) expect(t *testing.T, code int, words ...string) outcome {
	t.Helper()
	if o.code != code || strings.Contains(o.stderr, "goroutine 1 ") {
		t.Fatalf("want exit %d, got %v", code, o)
	}
	for _, word := range words {
		if !strings.Contains(o.stdout+o.stderr, word) {
			t.Fatalf("want a mention of %q, got %v", word, o)
		}
	}
	return o
}

func (o outcome) decode(t *testing.T, into any) {
	t.Helper()
	if err := json.Unmarshal([]byte(o.stdout), into); err != nil {
		t.Fatalf("%v in %v", err, o)
	}
}

func read(t *testing.T, path ...string) string {
	t.Helper()
	b, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return string(b)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
