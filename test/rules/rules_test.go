// Package rules keeps the shape of the code true: imports point one way, and what is called
// pure stays so.
package rules

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const internal = "reprise.dev/reprise/internal/"

// A part is a folder of internal/, with everything below it that is not a part itself.
// It may import only the parts of earlier layers.
var layers = [][]string{
	{"hostid", "beat", "parallel", "connlimit", "quantity", "steps", "threshold"},
	{"clockbounds", "pastedtime", "ownuser"},
	{"shim/abi", "yamlfile", "causal", "fleettime", "metrics", "threads"},
	{"shim", "query/protocols", "format", "fault", "mode"},
	{"config", "pairing", "store/roster", "fault/coverage", "host/nat"},
	{"store/api"},
	{"store/pack", "store/framed"},
	{"instrument", "host/hostdir", "host/inventory", "store/disk", "host/spool", "window"},
	{"links", "task"},
	{"host/collect", "store/client", "store/roster/etcd", "seal", "query/check"},
	{"store/board", "store/caches", "store/manifests", "store/retention", "store/archive", "store/audit"},
	{"record", "host/cache", "store/recorder", "store/publisher", "store/catalog", "replay"},
	{"host/agent", "worker", "alerts", "inject", "monitor", "doctor", "rerun"},
	{"query/work", "query/core", "query/schema", "query/decode"},
	{"query/debug", "platform/kube", "platform/systemd"},
	{"query/inspect", "devcluster"},
	{"query/trace"},
	{"query/fleetsearch", "query/cachescan", "query/export", "query/diff"},
	{"query/verdict"},
	{"query/scope"},
	{"query/explain", "query/incident"},
	{"web", "query/report", "team/access", "team/durable"},
	{"team/answer"},
	{"team/investigate"},
	{"team/tools", "team/remote"},
	{"team/server"},
	{"cli"},
}

// A window replays with every node stopped, so the two sides know nothing of each other.
var (
	recording = []string{"host/cache", "host/hostdir", "host/inventory", "host/collect", "record", "host/agent", "store/recorder", "store/publisher", "store/catalog", "store/archive", "inject", "monitor", "doctor", "devcluster", "platform/kube", "platform/systemd"}
	replaying = []string{"links", "query/check", "replay", "rerun", "query/inspect", "query/export", "query/diff", "query/verdict", "query/scope", "query/explain", "query/incident"}
)

// Pure packages decide, and leave acting to their callers.
var (
	pure   = []string{"causal", "clockbounds", "format", "pairing", "seal", "fault"}
	acting = []string{"os", "os/exec", "net", "net/http", "syscall", "math/rand", "math/rand/v2", "golang.org/x/sys/unix"}
)

// eachImport visits the imports of every Go file under a folder, whatever its build tags.
func eachImport(t *testing.T, folder string, visit func(file, imported string)) {
	root, seen := os.DirFS("../../"+folder), 0
	err := fs.WalkDir(root, ".", func(file string, e fs.DirEntry, err error) error {
		if err == nil && e.Name() == "testdata" {
			return fs.SkipDir
		}
		if err != nil || e.IsDir() || path.Ext(file) != ".go" {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), path.Join("../..", folder, file), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range parsed.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			visit(file, imported)
			seen++
		}
		return nil
	})
	if err != nil || seen == 0 {
		t.Fatalf("%d imports in %s: %v", seen, folder, err)
	}
}

// partOf returns the part that holds a package, and its layer, which is -1 if there is none.
func partOf(pkg string) (part string, layer int) {
	for part = pkg; part != "."; part = path.Dir(part) {
		if layer = slices.IndexFunc(layers, func(l []string) bool { return slices.Contains(l, part) }); layer >= 0 {
			return part, layer
		}
	}
	return pkg, -1
}

// forTests is true of tests, and of the kits beside a package that serve only tests.
func forTests(file string) bool {
	return strings.HasSuffix(file, "_test.go") || strings.HasSuffix(path.Dir(file), "test")
}

func TestImportsPointOneWay(t *testing.T) {
	eachImport(t, "internal", func(file, imported string) {
		pkg, ours := strings.CutPrefix(imported, internal)
		if !ours || forTests(file) {
			return
		}
		from, above := partOf(path.Dir(file))
		to, below := partOf(pkg)
		switch {
		case above < 0 || below < 0:
			t.Errorf("%s imports %s: give each a place in the layers of this test", file, pkg)
		case from != to && below >= above:
			t.Errorf("%s imports %s, which is not in an earlier layer", file, pkg)
		case slices.Contains(recording, from) && slices.Contains(replaying, to),
			slices.Contains(replaying, from) && slices.Contains(recording, to):
			t.Errorf("%s imports %s, from the other side of the window", file, pkg)
		case strings.HasSuffix(pkg, "test"):
			t.Errorf("%s imports the test kit %s", file, pkg)
		}
	})
}

func TestPurePackagesDoNotAct(t *testing.T) {
	eachImport(t, "internal", func(file, imported string) {
		if slices.Contains(pure, path.Dir(file)) && !forTests(file) && slices.Contains(acting, imported) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}

func TestServicesKnowNothingOfReprise(t *testing.T) {
	for _, folder := range []string{"examples", "test/conformance/programs", "test/fleet"} {
		eachImport(t, folder, func(file, imported string) {
			if strings.HasPrefix(imported, internal) {
				t.Errorf("%s/%s imports %s", folder, file, imported)
			}
		})
	}
}
