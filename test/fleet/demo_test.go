package fleet

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// The demo checks its own story, and `make test` runs it. Here it is cut short.
func TestAnInterruptedDemoLeavesNothing(t *testing.T) {
	t.Parallel()
	for name, during := range map[string]string{"starting": "$ reprise up", "loaded": "$ larkspur-load"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fleet{T: t, dir: t.TempDir()}
			demo := exec.Command(program("demo"), "-bin", binaries)
			demo.Env = append(os.Environ(), "TMPDIR="+f.dir)
			out, err := demo.StdoutPipe()
			f.must(err)
			f.must(demo.Start())
			cleaned := false
			for lines := bufio.NewScanner(out); lines.Scan(); {
				cleaned = cleaned || strings.HasPrefix(lines.Text(), "$ reprise down")
				if strings.HasPrefix(lines.Text(), during) {
					f.eventually("the fleet's nodes start", func() bool { return len(mentioning(f.dir)) > 1 })
				}
				// An impatient user presses Ctrl-C again while the demo cleans up.
				if strings.HasPrefix(lines.Text(), during) || cleaned {
					_ = demo.Process.Signal(syscall.SIGINT) // it may have ended
				}
			}
			if err := demo.Wait(); demo.ProcessState.ExitCode() != 1 || !cleaned {
				t.Errorf("the demo ended with %v; cleaned up: %v", err, cleaned)
			}
			if left, _ := os.ReadDir(f.dir); len(left) > 0 {
				t.Errorf("it left %v", left)
			}
			f.eventually("its processes are gone", func() bool { return len(mentioning(f.dir)) == 0 })
		})
	}
}

// mentioning lists the processes whose command line holds some text.
func mentioning(text string) (pids []string) {
	entries, _ := os.ReadDir("/proc") // without it nothing here works
	for _, e := range entries {
		if line, err := os.ReadFile("/proc/" + e.Name() + "/cmdline"); err == nil && strings.Contains(string(line), text) {
			pids = append(pids, e.Name())
		}
	}
	return pids
}
