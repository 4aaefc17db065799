package conformance

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	row   = regexp.MustCompile(`(?m)^\|.*\| (exact|messages|hole|refused) \|(.*)\|$`)
	quote = regexp.MustCompile("`([^`]+)`")
)

// Each row of the table must name its proof: a program that the suite holds to that outcome, or
// a test that exists. And each program must have a row.
func TestTheDocumentedTableIsTrue(t *testing.T) {
	outcomes := map[string]string{}
	for _, p := range programs {
		if outcomes[p.name] = "exact"; p.cause != "" {
			outcomes[p.name] = "messages"
		}
	}
	page, tests, documented := read(t, "README.md"), allTests(t), map[string]bool{}
	for _, r := range row.FindAllStringSubmatch(page, -1) {
		proofs := quote.FindAllStringSubmatch(r[2], -1)
		if proofs == nil {
			t.Errorf("this row names no proof: %s", r[0])
		}
		for _, proof := range proofs {
			name := proof[1]
			if documented[name] = true; outcomes[name] != r[1] && !strings.HasPrefix(name, "Test") {
				t.Errorf("%s is not a test, nor a program whose outcome is %q", name, r[1])
			}
		}
	}
	for _, name := range regexp.MustCompile(`Test[A-Z]\w+`).FindAllString(page, -1) {
		if !strings.Contains(tests, "func "+name+"(t ") {
			t.Errorf("there is no %s", name)
		}
	}
	for name := range outcomes {
		if !documented[name] {
			t.Errorf("the table has no row for the program %s", name)
		}
	}
}

// A program that is written and never run proves nothing.
func TestEveryProgramIsRun(t *testing.T) {
	t.Parallel()
	used := map[string]bool{motto.name: true, "cores": true, "largeheap": true, "garbage": true, "printer": true}
	used["abrupt"], used["copies"], used["grpcpings"] = true, true, true
	used["reexec"], used["daemon"], used["successor"], used["closer"] = true, true, true, true
	used["searcher"], used["hasher"], used["ledger"], used["roster"], used["largefile"] = true, true, true, true, true
	used["offline"], used["servedrace"], used["racing"], used["hiddenrace"] = true, true, true, true
	used["grpchttp"], used["grpcretry"], used["alone"] = true, true, true
	for _, p := range programs {
		used[p.name] = true
	}
	for _, c := range []*collection{plain, borrowed} {
		usage := run(t, command(t, c.stock.path(t))).expect(t, 2).stderr
		for _, list := range regexp.MustCompile(`\[(.*)\]`).FindAllStringSubmatch(usage, -1) {
			for name := range strings.FieldsSeq(list[1]) {
				if !used[name] {
					t.Errorf("no test runs the program %s", name)
				}
			}
		}
	}
}

// allTests returns the source of this package's tests, and of those under internal.
func allTests(t *testing.T) string {
	var all strings.Builder
	for _, root := range []string{".", "../../internal"} {
		must(t, fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, "_test.go") {
				all.WriteString(read(t, filepath.Join(root, path)))
			}
			return err
		}))
	}
	return all.String()
}
