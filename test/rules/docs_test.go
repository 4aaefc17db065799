package rules

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

// linksOf lists the files of the repository that a page links to.
func linksOf(t *testing.T, page string) (files []string) {
	text, err := fs.ReadFile(repository, page)
	if err != nil {
		t.Fatal(err)
	}
	prose := regexp.MustCompile("(?s)```.*?```|`[^`\n]*`").ReplaceAllString(string(text), "")
	for _, link := range regexp.MustCompile(`\]\(([^)#]+)[^)]*\)`).FindAllStringSubmatch(prose, -1) {
		if !strings.Contains(link[1], "://") {
			files = append(files, path.Join(path.Dir(page), link[1]))
		}
	}
	return files
}

func pages(t *testing.T, pattern string) []string {
	found, err := fs.Glob(repository, pattern)
	if err != nil || len(found) == 0 {
		t.Fatalf("%d pages match %s: %v", len(found), pattern, err)
	}
	return found
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	for pattern, index := range map[string]string{"docs/*.md": "docs/README.md", "journal/*.md": "journal/README.md"} {
		listed := linksOf(t, index)
		for _, page := range pages(t, pattern) {
			if page != index && !slices.Contains(listed, page) {
				t.Errorf("%s has no link to %s: add a line that says what it is", index, page)
			}
		}
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range slices.Concat(pages(t, "*.md"), pages(t, "*/*.md"), pages(t, "examples/*/*.md"), pages(t, "journal/details/*.md"), pages(t, "test/*/*.md")) {
		for _, file := range linksOf(t, page) {
			if _, err := fs.Stat(repository, file); err != nil {
				t.Errorf("%s links to %s: %v", page, file, err)
			}
		}
	}
}
