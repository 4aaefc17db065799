package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const service = `package main

import (
	"fmt"
	"io"
	"math/rand"
	"net/http"
	"net/http/httptest"
	"os"
)

func main() {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "drew", rand.Int()) }))
	response, err := http.Get(server.URL)
	if err != nil {
		panic(err)
	}
	io.Copy(os.Stdout, response.Body)
}
`

// shell runs a script in a folder, with some arguments, and returns what it printed.
func shell(t *testing.T, dir, script string, args ...string) string {
	t.Helper()
	cmd := exec.Command("bash", append([]string{"-euo", "pipefail", "-c", script, "bash"}, args...)...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=0", "PWD="+dir)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

func recordsAndReplays(t *testing.T, reprise string) {
	t.Helper()
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "main.go"), []byte(service), 0o644))
	shell(t, dir, `go mod init service; "$1" build -o service .; "$1" record -o window -- ./service >live; "$1" replay window --logs logs`, reprise)
	live, replayed := shell(t, dir, "cat live"), shell(t, dir, "cat logs/service.out")
	if !strings.HasPrefix(replayed, "drew ") || !strings.Contains(live, replayed) {
		t.Errorf("it printed %q live, and %q in its replay", live, replayed)
	}
}

// The clone is deleted before anything that was built from it is run.
func TestInstalledRepriseRecordsAndReplays(t *testing.T) {
	dir := t.TempDir()
	// The repository is made from the files, so it has changes that are not committed, and needs no history.
	shell(t, dir, `export GIT_DIR=origin GIT_WORK_TREE=$1 GIT_CONFIG_GLOBAL=/dev/null
		git init -q; git add -A; git -c user.name=test -c user.email=test@localhost commit -qm all`, must(filepath.Abs("../..")))
	shell(t, dir, `git clone -q "file://$PWD/origin" clone
		make -C clone install PREFIX="$PWD/prefix"
		make -C clone release OUT="$PWD/release" VERSION=1.2.3-rc.1
		rm -rf clone`)
	recordsAndReplays(t, filepath.Join(dir, "prefix/bin/reprise"))

	shell(t, dir, `cd release; sha256sum --check SHA256SUMS; cd ..
		mkdir -p root/var/lib/dpkg root/etc
		unshare=(); [ "$(id -u)" = 0 ] || unshare=(unshare --map-root-user --map-auto)
		PATH=$PATH:/usr/sbin "${unshare[@]}" dpkg --root "$PWD/root" --log /dev/null --force-script-chrootless -i release/reprise_1.2.3-rc.1_amd64.deb
		grep -q ^reprise: root/etc/passwd
		test -f root/usr/lib/systemd/system/reprise-agent.service
		tar -xf release/reprise_1.2.3-rc.1_linux_amd64.tar.gz
		cmp reprise-1.2.3-rc.1/reprise root/usr/bin/reprise`)
	recordsAndReplays(t, filepath.Join(dir, "root/usr/bin/reprise"))
	if said := shell(t, dir, "root/usr/bin/reprise --version"); !strings.Contains(said, "1.2.3-rc.1") {
		t.Errorf("the package's binary says: %s", said)
	}
	if said := shell(t, dir, `"$1" template release/reprise-1.2.3-rc.1.tgz`, helm); !strings.Contains(said, "image: reprise:1.2.3-rc.1") {
		t.Error("the chart does not name the release's image")
	}
}
