package yamlfile

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"reprise.dev/reprise/internal/must"
)

type sample struct {
	Name    string
	Count   uint16
	Share   float64
	On      bool
	Delay   time.Duration
	Names   []string
	Args    []string          `text:"verbatim"`
	Env     map[string]string `text:"verbatim"`
	Samples []sample
}

func load(t *testing.T, text string) (sample, *File, error) {
	path := filepath.Join(t.TempDir(), "f.yaml")
	must.Do(t, os.WriteFile(path, []byte(text), 0o600))
	var s sample
	f, err := Load(path, &s)
	return s, f, err
}

func TestValuesMeanWhatTheySay(t *testing.T) {
	for text, want := range map[string]sample{
		"count: 010":                     {Count: 10},
		`{count: "3", on: "true"}`:       {Count: 3, On: true},
		"share: 10%":                     {Share: 0.1},
		"delay: 7d":                      {Delay: 168 * time.Hour},
		`{name: " a ", names: [1.10]}`:   {Name: "a", Names: []string{"1.10"}},
		`args: [no, 010, " a", "null"]`:  {Args: []string{"no", "010", " a", "null"}},
		"env:\n  A:\n  010: 2027-01-01":  {Env: map[string]string{"A": "", "010": "2027-01-01"}},
		"names:\n# - a\nenv:\nname: b":   {Name: "b"},
		"---\n# nothing\n---\nname: b\n": {Name: "b"},
		"\ufeffname: a\r\ncount: 2\r\n":  {Name: "a", Count: 2},
		inUTF16("\ufeffname: é\r\n"):     {Name: "é"},

		"samples: [&a {name: a, count: 1}, {count: 2, <<: [*a, {name: c, on: yes}]}]": {Samples: []sample{{Name: "a", Count: 1}, {Name: "a", Count: 2, On: true}}},
	} {
		if got, _, err := load(t, text); err != nil || fmt.Sprintf("%#v", got) != fmt.Sprintf("%#v", want) {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	}
}

func inUTF16(text string) string {
	return string(must.Get(binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune(text)))))
}

func TestNoValueIsDroppedOrChanged(t *testing.T) {
	for text, want := range map[string]string{
		"args: [--sink, null, -v]": `write "null"`,
		"args: [ls, ~]":            `write "~"`,
		"args:\n- a\n-\n- b":       "an item of args is empty",
		"args: [grep, !x, y]":      "",
		"args:\n- !x y":            "for a tag",
		"args:\n- !\n- -f":         "",
		"args:\n- ! -f x":          "",
		"args: [a: b]":             "put it in quotes",
		"env: {A: a,b}":            "b is empty",
		"env:\n  A: &b":            "A is empty",
		"env:\n  A: null":          `write "null"`,
		"env: {A: a, A: b}":        "already defined",
		"delay:":                   "delay is empty",
		"delay: null":              "delay is empty",
		`delay: ""`:                "not a duration",
		"samples: [null]":          "an item of samples is empty",
		"names:\n\t- a":            "indented with a tab",
		"name:\u00a0a\ncount: 1":   "no-break space",
		"```yaml\nname: a\n```":    "Markdown fence",
		"count: 1.5":               "not a whole number",
		"count: 65536":             "in range",
		"count: -1":                "in range",
		"name: “a”":                "typographic quote",
		"samples: [&a {<<: *a}]":   "",
		"name: a\n---\nname: b":    "second document",
	} {
		if got, _, err := load(t, text); err == nil || !strings.Contains(err.Error(), "f.yaml:") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %+v, %v; want %q", text, got, err, want)
		}
	}
}

// A reader fills in a default where Has is false.
func TestHasSeesThroughMerges(t *testing.T) {
	_, f, err := load(t, "samples: [&a {count: 1}, {<<: *a}, *a]")
	if err != nil || !f.At("samples", 1).Has("count") || !f.At("samples", 2).Has("count") {
		t.Errorf("a field that comes by an alias is not seen; %v", err)
	}
}
