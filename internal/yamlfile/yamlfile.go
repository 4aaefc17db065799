// Package yamlfile reads the files that people write, and reports each mistake with its line.
package yamlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// A File is a document that has been decoded. It gathers the mistakes that its reader goes on
// to find in the values, so that all of them can be put right at once.
type File struct {
	path     string
	root     yaml.Node
	mistakes []mistake
}

type mistake struct {
	line int
	text string
}

// Load decodes the file at path into out. Fields that the file leaves out keep their values,
// and fields that out lacks are mistakes.
func Load(path string, out any) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	f := &File{path: path}
	if err = yaml.Unmarshal(text, &f.root); err == nil {
		d := yaml.NewDecoder(bytes.NewReader(text))
		d.KnownFields(true)
		if err = d.Decode(out); err == nil {
			err = f.refuseMore(d)
		}
	}
	if errors.Is(err, io.EOF) {
		if err := f.Err(); err != nil {
			return nil, err
		}
		return f, nil
	}
	var found []*yaml.LoadError
	if many, ok := errors.AsType[*yaml.LoadErrors](err); ok {
		found = many.Errors
	} else if one, ok := errors.AsType[*yaml.LoadError](err); ok {
		found = append(found, one)
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, e := range found {
		f.mistakes = append(f.mistakes, mistake{e.Mark.Line, plainly(e.Message)})
	}
	return nil, f.Err()
}

// refuseMore reads to the end, and notes any further document, which would otherwise be ignored.
func (f *File) refuseMore(d *yaml.Decoder) error {
	for {
		var more yaml.Node
		if err := d.Decode(&more); err != nil {
			return err
		}
		if len(more.Content) > 0 && more.Content[0].ShortTag() != "!!null" {
			Place{f, more.Content[0]}.Errorf("this is a second document; join it to the first, without the ---")
		}
	}
}

// rewordings turn the decoder's talk of Go types into talk of the file. The first to match wins.
var rewordings = []struct {
	pattern *regexp.Regexp
	with    string
}{
	{regexp.MustCompile(`^field (.*) not found in type .*`), `unknown field "$1"`},
	{regexp.MustCompile("^cannot .* `(.*)` into time.Duration$"), `"$1" is not a duration; write one like 40ms or 1m30s`},
	{regexp.MustCompile("^cannot .* `(.*)` into u?int[0-9]*$"), `"$1" is not a whole number in range`},
	{regexp.MustCompile("^cannot .* `(.*)` into bool$"), `"$1" is not true or false`},
	{regexp.MustCompile(`^cannot .* into \[\].*`), `expected a list, like [a, b]`},
	{regexp.MustCompile(`^cannot .* into (map\[|\w+\.[A-Z]).*`), `expected fields, like {name: value}`},
}

func plainly(message string) string {
	for _, r := range rewordings {
		if r.pattern.MatchString(message) {
			return r.pattern.ReplaceAllString(message, r.with)
		}
	}
	return message
}

// A Place is a value in a File. The place of a value that was left out is that of its parent.
type Place struct {
	file *File
	node *yaml.Node
}

// At finds a value by the field names and list indexes that lead to it.
func (f *File) At(steps ...any) Place {
	top := &f.root
	if len(top.Content) > 0 {
		top = top.Content[0]
	}
	return Place{f, top}.At(steps...)
}

// At finds a value within p.
func (p Place) At(steps ...any) Place {
	for _, step := range steps {
		next := child(p.node, step)
		if next == nil {
			break
		}
		p.node = next
	}
	return p
}

// Has reports whether the file itself gives p this field.
func (p Place) Has(field string) bool { return child(p.node, field) != nil }

// Blanks lists the fields of p that are given with no value, or with a list in which one is missing.
// It sees through aliases and merge keys.
func (p Place) Blanks() (fields []string) {
	n := p.node
	if n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	for i, value := range n.Content {
		switch {
		case n.Kind == yaml.SequenceNode, i%2 == 1 && n.Content[i-1].ShortTag() == "!!merge":
			fields = append(fields, Place{p.file, value}.Blanks()...)
		case i%2 == 1 && blank(value):
			fields = append(fields, n.Content[i-1].Value)
		}
	}
	return fields
}

func blank(n *yaml.Node) bool {
	switch n.Kind {
	case yaml.AliasNode:
		return blank(n.Alias)
	case yaml.ScalarNode:
		return n.ShortTag() == "!!null" || strings.TrimSpace(n.Value) == ""
	}
	return len(n.Content) == 0 || slices.ContainsFunc(n.Content, blank)
}

func child(n *yaml.Node, step any) *yaml.Node {
	if i, ok := step.(int); ok && n.Kind == yaml.SequenceNode && i < len(n.Content) {
		return n.Content[i]
	}
	for i := 0; n.Kind == yaml.MappingNode && i+1 < len(n.Content); i += 2 {
		if n.Content[i].Value == step {
			return n.Content[i+1]
		}
	}
	return nil
}

// Errorf notes a mistake at p.
func (p Place) Errorf(format string, args ...any) {
	p.file.mistakes = append(p.file.mistakes, mistake{p.node.Line, fmt.Sprintf(format, args...)})
}

// Err lists the mistakes noted so far, as FILE:LINE: TEXT, or is nil.
func (f *File) Err() error {
	const most = 20 // a generated file repeats one mistake on every line
	slices.SortStableFunc(f.mistakes, func(a, b mistake) int { return cmp.Compare(a.line, b.line) })
	var all []error
	for i, m := range f.mistakes {
		if i == most {
			all = append(all, fmt.Errorf("and %d more", len(f.mistakes)-most))
			break
		}
		all = append(all, fmt.Errorf("%s:%d: %s", f.path, max(m.line, 1), m.text))
	}
	return errors.Join(all...)
}

// Names is a set of things of one kind, by name.
type Names struct {
	Kind  string // what they are, in messages
	lines map[string]int
	order []string
}

// Names become file names and parts of URLs, and must fit the fields of a ring.
var goodName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$`)

// Declare adds the name found at p, and notes a mistake if it is ill-formed or taken.
func (n *Names) Declare(p Place, name string) {
	line, taken := n.lines[name]
	switch {
	case name == "":
		p.Errorf("this %s needs a name", n.Kind)
	case !goodName.MatchString(name):
		p.Errorf("bad %s name %q: use up to 100 letters, digits, dots, dashes and underscores", n.Kind, name)
	case taken:
		p.Errorf("duplicate %s name %q, first used on line %d", n.Kind, name, line)
	default:
		if n.lines == nil {
			n.lines = map[string]int{}
		}
		n.lines[name] = p.node.Line
		n.order = append(n.order, name)
	}
}

// Refer notes a mistake at p unless name has been declared.
func (n *Names) Refer(p Place, name string) {
	if _, ok := n.lines[name]; ok {
		return
	}
	known := "none is declared"
	if len(n.order) > 8 {
		known = "choose from " + strings.Join(n.order[:8], ", ") + ", ..."
	} else if len(n.order) > 0 {
		known = "choose from " + strings.Join(n.order, ", ")
	}
	if name == "" {
		p.Errorf("a %s is needed here; %s", n.Kind, known)
	} else {
		p.Errorf("unknown %s %q; %s", n.Kind, name, known)
	}
}
