package sandbox

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
)

type victim struct {
	Pid, Inherited int
	Dir            string
}

func init() {
	RunIfWorker("hostile", func(channel *net.UnixConn, _ int) error {
		var v victim
		if err := json.NewDecoder(channel).Decode(&v); err != nil {
			return err
		}
		worked := []string{}
		try := func(what string, err error) {
			if err == nil {
				worked = append(worked, what)
			}
		}
		failure := func(_ any, err error) error { return err }
		try("read the given file", failure(os.ReadFile("/given")))
		try("write it", failure(os.OpenFile("/given", os.O_RDWR, 0)))
		try("read another", failure(os.ReadFile(filepath.Join(v.Dir, "file"))))
		try("use an inherited descriptor", failure(unix.Pread(v.Inherited, make([]byte, 1), 0)))
		try("make a file", os.WriteFile(filepath.Join(v.Dir, "new"), nil, 0o600))
		try("make the allowed one", os.WriteFile(filepath.Join(v.Dir, "dump"), []byte("dump"), 0o600))
		try("make it again", os.WriteFile(filepath.Join(v.Dir, "dump"), nil, 0o600))
		try("remove one", os.Remove(filepath.Join(v.Dir, "file")))
		try("make a socket", failure(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)))
		try("start a program", exec.Command("/bin/true").Run())
		try("signal", unix.Kill(v.Pid, 0))
		try("signal a thread", unix.Tgkill(v.Pid, v.Pid, 0))
		try("signal through a descriptor", failure(unix.FcntlInt(2, unix.F_SETOWN, v.Pid)))
		try("trace", unix.PtraceSeize(v.Pid))
		return json.NewEncoder(channel).Encode(worked)
	})
}

func TestAWorkerReachesOnlyWhatItIsGiven(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "file")
	must.Do(t, os.WriteFile(file, []byte("secret"), 0o600))
	opened := must.Get(os.Open(file))
	defer opened.Close()
	inherited := must.Get(unix.FcntlInt(opened.Fd(), unix.F_DUPFD, 200))
	defer unix.Close(inherited)

	w := must.Get(StartWorker("hostile", Access{Files: map[string]string{"/given": file}}))
	defer w.Close()
	w.AllowCreate(filepath.Join(dir, "dump"))
	must.Do(t, json.NewEncoder(w.Channel).Encode(victim{os.Getpid(), inherited, dir}))
	var worked []string
	if json.NewDecoder(w.Channel).Decode(&worked) != nil {
		t.Fatal(w.Failure())
	}
	if got := strings.Join(worked, ", "); got != "read the given file, make the allowed one" {
		t.Errorf("it could %s", got)
	}
}
