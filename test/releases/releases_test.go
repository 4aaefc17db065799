package releases

import (
	"archive/tar"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/must"
)

const recorderName = "recorder-us-1"

// current is the binary of this source tree.
var current reprise

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "reprise-releases-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	current = reprise(filepath.Join(dir, "reprise"))
	build := exec.Command("go", "build", "-trimpath", "-o", string(current), "../../cmd/reprise")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	if err := build.Run(); err != nil {
		panic(err)
	}
	m.Run()
}

// eachRelease runs a test on a copy of one of each release's tar files.
func eachRelease(t *testing.T, file string, test func(t *testing.T, dir string, k kept)) {
	t.Parallel()
	folders, err := filepath.Glob("testdata/[0-9]*")
	if err != nil || len(folders) == 0 {
		t.Fatal("no release is kept:", err)
	}
	for _, folder := range folders {
		t.Run(filepath.Base(folder), func(t *testing.T) {
			t.Parallel()
			test(t, extract(t, filepath.Join(folder, file)), readKept(t, folder))
		})
	}
}

func TestAWindowGivesTheAnswersThatItsReleaseGave(t *testing.T) {
	eachRelease(t, "window.tar.zst", func(t *testing.T, window string, k kept) { k.expect(t, current, window) })
}

func TestARecordersDataGivesTheWindowThatItsReleaseGave(t *testing.T) {
	eachRelease(t, "recorder.tar.zst", func(t *testing.T, dir string, k kept) {
		config := k.writeConfig(t, dir, "")
		startRecorder(t, current, dir, config, k.To.Add(time.Hour))
		window := filepath.Join(dir, "window")
		ask[any](t, current, append([]string{"pull", config, "--wait", "2m", "-o", window}, k.span()...)...)
		k.expect(t, current, window)
		if k.Epoch != 0 { // it may have stored plans, which only an opened window uses
			opened := filepath.Join(dir, "opened")
			ask[any](t, current, append([]string{"open", config, "--wait", "2m", "-o", opened}, k.span()...)...)
			k.expect(t, current, opened)
		}

		type span struct {
			From, To    time.Time
			State, Name string
		}
		spans := ask[span](t, current, "windows", config)
		if !slices.ContainsFunc(spans, func(s span) bool { return s.State == "sealed" && !s.From.After(k.From) && !s.To.Before(k.To) }) {
			t.Errorf("the time is listed as %v", spans)
		}
		if pins := ask[span](t, current, "pin", "list", config); len(pins) != 1 || pins[0].Name != "kept" || !pins[0].From.Equal(k.From) {
			t.Errorf("the pins are %v", pins)
		}
	})
}

func readKept(t *testing.T, folder string) (k kept) {
	must.Do(t, json.Unmarshal([]byte(read(t, folder, "answers.json")), &k))
	return k
}

// freeAddress returns an unused port at a loopback address of this process's own.
func freeAddress(t *testing.T) string {
	free, err := net.Listen("tcp", fmt.Sprintf("127.15.%d.%d:0", os.Getpid()/250%256, 1+os.Getpid()%250))
	must.Do(t, err)
	defer free.Close()
	return free.Addr().String()
}

// writeConfig writes the config of a kept fleet, with some more settings, and returns the flag that names it.
func (k kept) writeConfig(t *testing.T, dir, more string) string {
	path := filepath.Join(dir, "config.yaml")
	settings := "checkpoint_every: %v\nkeys: keys\nclusters: [{name: us, recorders: [{name: %s, address: %q}]}]\n%s\n"
	must.Do(t, os.WriteFile(path, fmt.Appendf(nil, settings, cmp.Or(k.Epoch, 3*time.Second), recorderName, freeAddress(t), more), 0o644))
	return "--config=" + path
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// startRecorder runs a recorder on a release's data until the test ends.
// Its clock starts at a given time, so the test does not depend on how long ago the release was.
func startRecorder(t *testing.T, r reprise, dir, config string, now time.Time) {
	ready := filepath.Join(dir, "data", "ready")
	must.Do(t, errors.Join(os.RemoveAll(ready), os.RemoveAll(filepath.Join(dir, "data", "clock"))))

	log, err := os.Create(filepath.Join(dir, "log"))
	must.Do(t, err)
	defer log.Close()
	recorder := r.command("recorder", config, "--name", recorderName, "--data-dir", filepath.Join(dir, "data"),
		"--run-dir", t.TempDir(), "--wall-skew", time.Until(now).String())
	recorder.Stderr, recorder.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must.Do(t, recorder.Start())
	t.Cleanup(func() {
		_, _ = recorder.Process.Kill(), recorder.Wait()
		if t.Failed() {
			t.Log("the recorder's log:\n", read(t, log.Name()))
		}
	})
	await(t, "the recorder is ready", func() bool {
		_, err := os.Stat(ready)
		return err == nil
	})
}

// extract unpacks a tar file into a new folder.
func extract(t *testing.T, path string) string {
	file, err := os.Open(path)
	must.Do(t, err)
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	must.Do(t, err)
	defer decompressor.Close()
	dir := filepath.Join(t.TempDir(), "kept")
	must.Do(t, os.Mkdir(dir, 0o700))
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return dir
		}
		must.Do(t, err)
		if header.Typeflag == tar.TypeDir {
			must.Do(t, os.Mkdir(filepath.Join(dir, header.Name), 0o700))
			continue
		}
		content, err := io.ReadAll(archive)
		must.Do(t, errors.Join(err, os.WriteFile(filepath.Join(dir, header.Name), content, 0o600)))
	}
}
