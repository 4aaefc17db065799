//go:build planted

package promises

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Each bug replaces some text in one of Reprise's files, and one test must then say what is broken.
var planted = []struct {
	name           string
	file, old, new string
	test, verdict  string
}{
	{"a dropped tail", "host/collect/flush.go",
		"case full || m.Exited:", "case full || m.Exited || !f.views[id].alive && r.Kind == abi.Output && r.Time > f.views[id].Floor:",
		"TestStorm", "FALSE SEAL|NOT SEALED"},
	{"the last 50 ms of a window left out", "replay/report.go",
		"!w.IsRunUp(s.Process, r.Seq, r.Time) {", "!w.IsRunUp(s.Process, r.Seq, r.Time) && r.Time < w.To-50_000 {",
		"TestStorm", "FALSE SEAL"},
	{"a process missing from the roster", "host/collect/collect.go",
		"ring.Host, ring.Cluster =", "if ring.Name == \"ap-1a\" {\ncontinue\n}\nring.Host, ring.Cluster =",
		"TestStorm", "FALSE SEAL|NOT SEALED"},
	{"a host missing from the roster", "seal/host.go",
		`v.blockUnpromised(h, covered+1, never, h.awaited(""))`, "_ = covered",
		"TestLostHost", "FALSE SEAL"},
	{"order by wall clock", "query/inspect/event.go",
		"Seq: r.Seq}, Time: r.Time}", "Seq: r.Seq}, Time: r.Mono + r.Wall}",
		"TestLostHost", "INVERSION"},
	{"a cause through a client denied", "format/tally.go",
		"const eagain,", "defer func() { leaves = false }()\nconst eagain,",
		"TestLostHost", "DENIED"},
	{"a swallowed divergence", "replay/replay.go",
		"ok && d.before(first) {", "ok && d.before(first) && false {",
		"TestChangedOutputDiverges", "SILENT DIVERGENCE"},
	{"a swallowed difference in memory", "replay/compare.go",
		"case d.Bytes == 0:", "case d.Bytes >= 0:",
		"TestChangedMemoryDiverges", "SILENT DIVERGENCE"},
	{"an ack before the write", "store/recorder/calls.go",
		"if err := put(request.Items...); err != nil {",
		"time.AfterFunc(2*time.Second, func() { _ = put(request.Items...) })\nif err := error(nil); err != nil {",
		"TestStorm", "NO HEALING|NOT SEALED|LOST"},
	{"time after a tag from the future believed", "seal/segment.go",
		"v.checkOrder(s, disorder)", "",
		"TestHostFarBehind", "INVERSION|FALSE SEAL"},
	{"a body exported unasked", "query/export/event.go",
		"if p.raw && l.Body != nil {", "if l.Body != nil {",
		"TestQuestions", "LEAK"},
	{"a merge that lacks a part", "replay/verdict.go",
		"if len(verdicts) == one.Part.Of {", "if true {",
		"TestQuestions", "PASSED OFF"},
	{"a page that a checkpoint misses", "shim/live/catch.go",
		"page := run.Start; page < run.End;", "page := run.Start + abi.PageSize; page < run.End;",
		"TestStorm", "NOT EXACT"},
	{"an absent host accepted unasked", "store/catalog/pull.go",
		"!slices.Contains(r.AcceptAbsent, host) })", "false })",
		"TestLostHost", "PASSED OFF"},
	{"a window that lacks only memory called sealed", "cli/pull.go",
		"state := seal.Sealed\n\tif !m.Complete() {", "state := seal.Sealed\n\tif m.Partial() {",
		"TestStormAtTheMessagesLevel", "PASSED OFF"},
	{"a line left out at the messages level", "replay/stored.go",
		"if r.Kind == abi.Write {", "if r.Kind == abi.Output && r.Seq%100 == 0 {\ncontinue\n}\nif r.Kind == abi.Write {",
		"TestStormAtTheMessagesLevel", "FALSE SEAL"},
	{"one key for every process's math/rand", "shim/guest/runtime/reprise_rand.go",
		"[2]uint64{bootstrapRand(), bootstrapRand()}", "[2]uint64{rand(), rand()}",
		"TestSealedTimeInWhichNothingRan", "SAME NUMBERS"},
	{"one stream of crypto/rand for every process", "shim/guest/runtime/reprise_syscall.go",
		"r.Args[3] = uintptr(gp.repriseServing)", "if a2 == 8 {\n*(*uint64)(unsafe.Pointer(a1)) = gp.repriseStream.derive()\nreturn 8\n}",
		"TestSealedTimeInWhichNothingRan", "SAME NUMBERS"},
}

// Some bugs do harm only if a second defence is taken away too.
var secondDefences = map[string]struct{ file, old, new string }{
	"time after a tag from the future believed": {"host/collect/clock.go", "case f.doubted == 0:", "case true:"},
}

// TestPlanted shows that the checker can fail. The repository is not touched: go build lays each
// bug over it.
func TestPlanted(t *testing.T) {
	for _, bug := range planted {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "reprise")
			changed := object{}
			plant(t, changed, bug.file, bug.old, bug.new)
			if second, ok := secondDefences[bug.name]; ok {
				plant(t, changed, second.file, second.old, second.new)
			}
			replacements, err := json.Marshal(object{"Replace": changed})
			must(t, err)
			must(t, os.WriteFile(overlay, replacements, 0o644))
			must(t, build("go", "-C", "../..", "build", "-overlay", overlay, "-o", program, "./cmd/reprise"))

			args := []string{"-test.run", "^" + bug.test + "$", "-reprise", program}
			if bug.test == "TestHostFarBehind" { // it has no short version
				args = append(args, "-long", "1s")
			}
			out, _ := exec.Command(os.Args[0], args...).CombinedOutput() // it should fail
			if caught := regexp.MustCompile("(" + bug.verdict + "):.{0,200}").Find(out); caught != nil {
				t.Logf("%s", caught)
			} else {
				t.Errorf("%s did not catch it:\n%.3000s", bug.test, out)
			}
		})
	}
}

// plant writes a changed copy of one of Reprise's files, and notes which it stands for.
func plant(t *testing.T, changed object, file, old, new string) {
	path, err := filepath.Abs("../../internal/" + file)
	must(t, err)
	text, err := os.ReadFile(path)
	must(t, err)
	if strings.Count(string(text), old) != 1 {
		t.Fatalf("%s has changed; plant this bug afresh", file)
	}
	source := strings.Replace(string(text), old, new, 1)
	if strings.Contains(new, "time.") && !strings.Contains(source, `"time"`) {
		source = strings.Replace(source, "import (", "import (\n\"time\"", 1)
	}
	copied := filepath.Join(t.TempDir(), "bug.go")
	must(t, os.WriteFile(copied, []byte(source), 0o644))
	changed[path] = copied
}
