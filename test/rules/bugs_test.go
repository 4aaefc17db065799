package rules

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var rewriteIndex = flag.Bool("rewrite-index", false, "write journal/bugs/README.md afresh")

const bugIndex = "journal/bugs/README.md"

var bugStates = []string{"open", "partly fixed", "fixed"}

type bug struct{ page, title, state, text string }

func bugs(t *testing.T) (all []bug) {
	head := regexp.MustCompile(`^# (.+)\n\nState: (` + strings.Join(bugStates, "|") + `)\n`)
	for _, page := range pages(t, "journal/bugs/*.md") {
		text, err := fs.ReadFile(repository, page)
		if found := head.FindSubmatch(text); found != nil {
			all = append(all, bug{page, string(found[1]), string(found[2]), string(text)})
		} else if page != bugIndex {
			t.Errorf("%s does not begin with a title and a state: %v", page, err)
		}
	}
	return all
}

func TestTheIndexOfBugsIsCurrent(t *testing.T) {
	want := "# Bugs\n\nEach page says how a bug showed, what caused it, how it was fixed or what was tried, which test shows it, and what the fix cost.\n" +
		"`go test ./test/rules -rewrite-index` writes this list.\n"
	all := bugs(t)
	for _, state := range bugStates {
		want += fmt.Sprintf("\n## %s%s\n\n", strings.ToUpper(state[:1]), state[1:])
		for _, b := range all {
			if b.state == state {
				want += fmt.Sprintf("- [%s](%s)\n", b.title, path.Base(b.page))
			}
		}
	}
	if *rewriteIndex {
		if err := os.WriteFile("../../"+bugIndex, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := fs.ReadFile(repository, bugIndex); string(got) != want {
		t.Errorf("%s is stale: run go test ./test/rules -rewrite-index", bugIndex)
	}
}

func TestEveryOpenBugIsAKnownIssueWithATest(t *testing.T) {
	listed := linksOf(t, "README.md")
	for _, b := range bugs(t) {
		if b.state == "fixed" {
			continue
		}
		if !slices.Contains(listed, b.page) {
			t.Errorf("the README's known issues have no link to %s", b.page)
		}
		if !strings.Contains(b.text, "TestKnownIssue") {
			t.Errorf("%s names no test that is expected to fail", b.page)
		}
	}
}
