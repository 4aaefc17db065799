// Command known runs the tests of the bugs that are still open, which the README lists.
//
// Each is expected to fail, so this command exits 0 whatever they do, and reports any that passes. They are the Go tests named
// TestKnownIssue... under the build tag knownissues, and the scripts in testdata, which drive bin/reprise from outside.
// Run it from the top of the repository. Arguments choose the tests whose names begin with one of them.
package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// limit bounds each test, since some of these bugs are hangs.
const limit = 10 * time.Minute

type test struct {
	name    string
	command []string
	failure string // what it prints if it shows its bug, and not if it merely could not run
}

func main() {
	tests, err := list()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU()/3 + 1)
	for _, t := range tests {
		if len(os.Args) > 1 && !slices.ContainsFunc(os.Args[1:], func(prefix string) bool { return strings.HasPrefix(t.name, prefix) }) {
			continue
		}
		group.Go(func() error {
			fmt.Printf("known issue %s: %s\n", t.name, t.judge(t.run()))
			return nil
		})
	}
	_ = group.Wait() // no test returns an error
}

var goTest = regexp.MustCompile(`(?m)^func (TestKnownIssue\w*)\(`)

func list() (tests []test, err error) {
	tags := "knownissues"
	if os.Geteuid() == 0 {
		tags += ",root"
	}
	err = filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if isScript, _ := filepath.Match("test/known/testdata/[A-Z]*.py", path); isScript { // the pattern is good
			tests = append(tests, test{strings.TrimSuffix(filepath.Base(path), ".py"), []string{"python3", "-B", path}, "BUG: "})
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, found := range goTest.FindAllStringSubmatch(string(source), -1) {
			command := []string{"go", "-C", filepath.Dir(path), "test", "-count=1", "-v", "-tags", tags, "-run", "^" + found[1] + "$", "."}
			tests = append(tests, test{found[1], command, "--- FAIL: "})
		}
		return err
	})
	return tests, err
}

func (t test) run() (output string, err error) {
	// A test that fails keeps its folders, and these are meant to fail. The name is short, since sockets' paths must be.
	scratch, err := os.MkdirTemp("", "k")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, 0o777|os.ModeSticky); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, t.command[0], t.command[1:]...)
	cmd.Env = append(os.Environ(), "TMPDIR="+scratch)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	cmd.WaitDelay = 20 * time.Second
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (t test) judge(output string, err error) (outcome string) {
	switch {
	case err == nil && (strings.Contains(output, "no tests to run") || strings.Contains(output, "--- SKIP: "+t.name+" ")):
		return "not run: it needs root, or other programs"
	case err == nil:
		return "IT PASSED. If the bug is fixed, give it an ordinary test, and take it out of the README."
	case strings.Contains(output, t.failure):
		return "fails, as expected"
	}
	lines := strings.Split(strings.TrimSpace(output), "\n")
	return fmt.Sprintf("proved nothing (%v): %s", err, lines[len(lines)-1])
}
