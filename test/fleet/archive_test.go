package fleet

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// A bucket is one on a real S3 server, which keeps each object as a file.
type bucket struct {
	dir, address string
	server       *exec.Cmd
}

func newBucket(t *testing.T) *bucket {
	b := &bucket{dir: filepath.Join(t.TempDir(), "recordings"), address: loopback() + ".1:17070"}
	if err := os.Mkdir(b.dir, 0o755); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.stop)
	return b
}

func (b *bucket) setting() string {
	return fmt.Sprintf(`archive: "s3://recordings?region=us-east-1&use_path_style=true&endpoint=http://%s"`, b.address)
}

func (b *bucket) start(f *fleet) {
	b.server = exec.Command(program("versitygw"), "--port", b.address, "--quiet", "posix", filepath.Dir(b.dir))
	f.must(b.server.Start())
}

func (b *bucket) stop() {
	if b.server != nil {
		_, _ = b.server.Process.Kill(), b.server.Wait()
	}
}

// each visits the objects in a folder.
func (b *bucket) each(f *fleet, folder string, visit func(path string, content []byte)) {
	f.must(filepath.WalkDir(filepath.Join(b.dir, folder), func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			visit(path, []byte(f.read(path)))
		}
		return err
	}))
}

func (f *fleet) awaitCopy(through time.Time) {
	f.Helper()
	f.eventually("every cluster is copied", func() bool {
		for _, c := range f.status().Clusters {
			if c.Archive.CopiedThrough.Before(through) {
				return false
			}
		}
		return true
	})
	f.Logf("copied %v after it happened", time.Since(through).Round(time.Millisecond))
}

func TestWindowsOutliveTheirRecorders(t *testing.T) {
	b := newBucket(t)
	f, finish := busy(t, b.setting())
	sealsWithoutArchive := func() {
		s := next(time.Second)
		f.pull(s)
		if a := f.status().Clusters[0].Archive; a.Problem == "" {
			t.Errorf("status does not say that the archive is away: %+v", a)
		}
	}

	// The store is at first absent, then frozen, then killed. A recorder that was copying stops for good.
	from := time.Now()
	sealsWithoutArchive()
	b.start(f)
	f.awaitCopy(from)
	f.must(b.server.Process.Signal(syscall.SIGSTOP))
	sealsWithoutArchive()
	b.stop()
	b.start(f)
	f.signal(syscall.SIGSTOP, f.node("recorder-ap-1"))
	all := since(from)
	finish(true)
	f.awaitCopy(all.To)

	// One cluster's recorders go, disks and all, and then every cluster's.
	var last window
	for i, lost := range [][]node{f.nodes("recorder-ap-"), f.nodes("recorder-")} {
		f.signal(syscall.SIGSTOP, lost...)
		for _, n := range lost {
			f.must(os.RemoveAll(n.DataDir))
		}
		last = f.pull(all)
		if clusters := f.status().Clusters; !clusters[2].Archive.InUse || clusters[0].Archive.InUse != (i == 1) {
			t.Errorf("status does not say which archives are in use: %+v", clusters)
		}
	}
	f.refused(next(time.Second))

	// They come back empty, and must not take the past to have been empty too.
	f.restart(syscall.SIGKILL, f.nodes("recorder-")...)
	f.awaitCopy(time.Now())
	again := f.pull(all)

	// The bucket can read nothing, and what it changes is not believed.
	b.each(f, "eu/packs", func(path string, content []byte) {
		if !bytes.Contains(content, []byte("age-encryption.org/v1")) {
			t.Errorf("%s is not encrypted", path)
		}
		f.must(os.WriteFile(path, bytes.ReplaceAll(content, []byte("age-encryption"), []byte("bge-encryption")), 0o644)) // in every chunk
	})
	if a := f.run(all.pull(f.path("damaged"))...); a.code == 0 {
		t.Errorf("a window was made of damaged chunks: %v", a)
	}

	f.down()
	f.replaysExactly(last, f.services())
	if before, after := one[totals](f, f.ok("check", last.path)), one[totals](f, f.ok("check", again.path)); before != after {
		t.Errorf("the window has changed since the recorders came back: %+v, then %+v", before, after)
	}
}
