package rules

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var bugStates = []string{"open", "partly fixed", "fixed"}

type bug struct{ page, state, text string }

func bugs(t *testing.T) (all []bug) {
	head := regexp.MustCompile(`^# .+\n\nState: (` + strings.Join(bugStates, "|") + `)\n`)
	for _, page := range pages(t, "journal/bugs/*.md") {
		text, err := fs.ReadFile(repository, page)
		if found := head.FindSubmatch(text); found != nil {
			all = append(all, bug{page, string(found[1]), string(text)})
		} else {
			t.Errorf("%s does not begin with a title and a state: %v", page, err)
		}
	}
	return all
}

func TestEveryOpenBugIsAKnownIssueWithATest(t *testing.T) {
	listed := linksOf(t, "README.md")
	for _, b := range bugs(t) {
		if b.state == "fixed" {
			continue
		}
		if !slices.Contains(listed, b.page) {
			t.Errorf("README.md has no link to %s", b.page)
		}
		if !strings.Contains(b.text, "TestKnownIssue") && !strings.Contains(b.text, "test/known/testdata/") {
			t.Errorf("%s names no test that is expected to fail", b.page)
		}
	}
}
