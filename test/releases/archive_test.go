package releases

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
)

// s3Account is the S3 server's only account, for it and for everything that calls it.
var s3Account = []string{"AWS_ACCESS_KEY_ID=shop", "AWS_SECRET_ACCESS_KEY=shop", "ROOT_ACCESS_KEY=shop", "ROOT_SECRET_KEY=shop"}

// archiveLayouts are the releases whose archives are kept. Those of 0.2 to 0.4 have the layout of 0.5, and 0.7 that of 0.8.
var archiveLayouts = map[string]struct{ signed bool }{"0.1.0": {signed: false}, "0.5.0": {signed: true}, "0.6.0": {signed: true}, "0.8.0": {signed: true}}

func TestAnArchiveGivesTheWindowThatItsReleaseGave(t *testing.T) {
	t.Parallel()
	for release, layout := range archiveLayouts {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			folder := filepath.Join("testdata", release)
			k, dir := readKept(t, folder), extract(t, filepath.Join(folder, "archive.tar.zst"))
			config := k.writeConfig(t, dir, serveBucket(t, dir)) // no recorder runs
			window := filepath.Join(dir, "window")
			pull := append([]string{"pull", config, "-o", window}, k.span()...)
			if !layout.signed {
				if out, err := current.command(pull...).CombinedOutput(); err == nil || !strings.Contains(string(out), "reprise sign-archive") {
					t.Fatalf("before the archive is signed, pull gives %v: %s", err, out)
				}
			}
			type signing struct{ Signed int }
			if first := ask[signing](t, current, "sign-archive", "us", config)[0]; (first.Signed == 0) != layout.signed {
				t.Errorf("%d objects were signed", first.Signed)
			}
			if again := ask[signing](t, current, "sign-archive", "us", config)[0]; again.Signed != 0 {
				t.Errorf("%d objects were signed twice", again.Signed)
			}
			ask[any](t, current, append(pull, "--wait", "2m")...)
			k.expect(t, current, window)
		})
	}
}

// TestKeepAnArchive has a release's recorder copy that release's kept data to a bucket.
func TestKeepAnArchive(t *testing.T) {
	if *keep == "" {
		t.Skip("only with -keep")
	}
	r := reprise(*keep)
	folder := r.folder(t)
	k, dir := readKept(t, folder), extract(t, filepath.Join(folder, "recorder.tar.zst"))
	t.Run("copy", func(t *testing.T) {
		config := k.writeConfig(t, dir, serveBucket(t, dir))
		startRecorder(t, r, dir, config, k.To.Add(time.Hour))
		await(t, "the archive is copied", func() bool {
			var status struct {
				Clusters []struct {
					Archive struct {
						CopiedThrough time.Time `json:"copied_through"`
					}
				}
			}
			out, _ := r.command("status", "--json", config).Output() // the fleet is not healthy, since its hosts are gone
			return json.Unmarshal(out, &status) == nil && status.Clusters[0].Archive.CopiedThrough.After(k.To.Add(time.Second))
		})
	})
	for _, name := range []string{"data", "log", "config.yaml"} {
		must.Do(t, os.RemoveAll(filepath.Join(dir, name)))
	}
	must.Do(t, compress(dir, filepath.Join(folder, "archive.tar.zst")))
}

var buildS3Server = sync.OnceValues(func() (string, error) {
	path := filepath.Join(filepath.Dir(string(current)), "versitygw")
	build := exec.Command("go", "build", "-C", "../../tools/s3", "-trimpath", "-o", path, "github.com/versity/versitygw/cmd/versitygw")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	return path, build.Run()
})

// serveBucket runs a real S3 server on dir/s3 until the test ends, and returns the setting that names its bucket.
func serveBucket(t *testing.T, dir string) string {
	program, err := buildS3Server()
	must.Do(t, err)
	must.Do(t, os.MkdirAll(filepath.Join(dir, "s3", "recordings"), 0o755))
	address := freeAddress(t)
	server := exec.Command(program, "--port", address, "--quiet", "posix", filepath.Join(dir, "s3"))
	server.Env, server.SysProcAttr = s3Account, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must.Do(t, server.Start())
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	await(t, "the S3 server listens", func() bool {
		c, err := net.Dial("tcp", address)
		return err == nil && c.Close() == nil
	})
	return fmt.Sprintf(`archive: "s3://recordings?region=us-east-1&use_path_style=true&endpoint=http://%s"`, address)
}
