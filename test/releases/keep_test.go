package releases

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/must"
)

var keep = flag.String("keep", "", "a release's binary, with which to make that release's folder in testdata")

var smallLogs = flag.Bool("small-logs", false, "with -keep, record through a proxy with small_logs, which only 0.8 could")

// epoch is the topology's, and the shortest whose plans are stored.
const epoch = 10 * time.Second

const topology = `
checkpoint_every: 10s
clusters: [{name: us, recorders: 1}]
hosts: [{name: front, cluster: us, clock_offset: -50ms}, {name: back, cluster: us}]
processes:
  - {name: server, host: back, command: [./shop, server, "127.0.9.44:7044"]}
  - {name: client, host: front, command: [./shop, client, "127.0.9.44:7044"]}
`

const faults = "faults: [{kind: delay, from: client, to: server, by: 100ms, for: 2s}]\n"

func TestKeepARelease(t *testing.T) {
	if *keep == "" {
		t.Skip("only with -keep")
	}
	// Paths get into the processes' memory, so they must say nothing of this machine.
	dir, err := os.MkdirTemp("/tmp", "shop")
	must.Do(t, err)
	defer os.RemoveAll(dir)
	path := func(name string) string { return filepath.Join(dir, name) }
	r := reprise(path("reprise"))
	must.Do(t, os.WriteFile(string(r), []byte(read(t, *keep)), 0o755))
	topology, out := topology, ""
	if *smallLogs {
		topology, out = "small_logs: true"+strings.Replace(topology, `client, "127.0.9.44:7044"`, `client, "`+relay(t, "127.0.9.44:7044")+`"`, 1), "-small-logs"
	}
	for name, text := range map[string]string{"main.go": read(t, "testdata/shop/main.go"), "go.mod": "module shop\n\ngo 1.24\n", "topology.yaml": topology, "faults.yaml": faults} {
		must.Do(t, os.WriteFile(path(name), []byte(text), 0o644))
	}
	// Most of what is kept is this binary, so it is made as small as it can be.
	build := exec.Command(string(r), "build", "-trimpath", "-tags=nethttpomithttp2", "-gcflags=all=-l", "-ldflags=-s -w", "-o", "shop", ".")
	build.Dir, build.Env, build.Stderr = dir, append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	must.Do(t, build.Run())

	config := "--config=" + path("fleet/config.yaml")
	ask[any](t, r, "up", path("topology.yaml"), "--dir", path("fleet"))
	defer ask[any](t, r, "down", "--dir", path("fleet"))
	time.Sleep(time.Until(time.Now().Truncate(epoch).Add(2*epoch - 2*time.Second))) // so the window has a checkpoint
	k := kept{From: time.Now().UTC().Truncate(time.Millisecond), Epoch: epoch}
	k.To = k.From.Add(4 * time.Second)
	ask[any](t, r, "fault", "apply", path("faults.yaml"), config)
	time.Sleep(time.Until(k.To) + 3*epoch) // and this one lets the recorder store the plans of its epochs
	ask[any](t, r, append([]string{"pull", config, "--wait", "60s", "-o", path("window")}, k.span()...)...)
	ask[any](t, r, append([]string{"pin", "add", "kept", config}, k.span()...)...)
	ask[any](t, r, "down", "--dir", path("fleet"))

	k.Answers = question(t, r, path("window"))
	for _, n := range ask[struct{ Name, Stdout string }](t, r, "ps", "--dir", path("fleet")) {
		if replayed, ok := k.Answers.Logs[n.Name]; ok && (replayed == "" || !strings.Contains(read(t, n.Stdout), replayed)) {
			t.Fatalf("%s replays to what it did not print live: %q", n.Name, replayed)
		}
	}
	out = r.folder(t) + out
	must.Do(t, os.MkdirAll(out, 0o755))
	text, err := json.MarshalIndent(k, "", " ")
	must.Do(t, err)
	must.Do(t, os.WriteFile(filepath.Join(out, "answers.json"), text, 0o644))
	must.Do(t, os.Mkdir(path("recorder"), 0o755))
	must.Do(t, os.Rename(path("fleet/keys"), path("recorder/keys")))
	must.Do(t, os.Rename(path("fleet/data/"+recorderName), path("recorder/data")))
	must.Do(t, compress(path("window"), filepath.Join(out, "window.tar.zst")))
	must.Do(t, compress(path("recorder"), filepath.Join(out, "recorder.tar.zst")))
}

// relay passes connections on to an address, as a proxy does, and returns its own.
func relay(t *testing.T, to string) string {
	l := must.Get(net.Listen("tcp", "127.0.9.45:0"))
	t.Cleanup(func() { _ = l.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // either end may hang up
		_ = to.Close()
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			out, err := net.Dial("tcp", to)
			if err != nil {
				_ = in.Close()
				continue
			}
			go pass(in, out)
			go pass(out, in)
		}
	}()
	return l.Addr().String()
}

// folder returns the release's folder in testdata.
func (r reprise) folder(t *testing.T) string {
	version, err := r.command("--version").Output()
	must.Do(t, err)
	return filepath.Join("testdata", strings.TrimSuffix(strings.Fields(string(version))[2], "-dev"))
}

func compress(dir, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		return errors.Join(err, file.Close())
	}
	archive := tar.NewWriter(compressor)
	return errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), compressor.Close(), file.Close())
}
