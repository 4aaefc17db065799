package rules

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	linkname  = regexp.MustCompile(`^//go:linkname \w+ runtime\.(reprise\w+)$`)
	qualifier = regexp.MustCompile(`\w+\.`) // the runtime imports some packages under other names
)

// signature is a function's type, without its parameters' names.
func signature(f *ast.FuncType) string {
	var lists [2][]string
	for i, fields := range []*ast.FieldList{f.Params, f.Results} {
		if fields == nil {
			continue
		}
		for _, field := range fields.List {
			for range max(1, len(field.Names)) {
				lists[i] = append(lists[i], qualifier.ReplaceAllString(types.ExprString(field.Type), ""))
			}
		}
	}
	text := "(" + strings.Join(lists[0], ", ") + ") " + strings.Join(lists[1], ", ")
	return strings.ReplaceAll(text, "*pollDesc", "uintptr") // as Go's own package poll holds one
}

// The linker joins these by name alone, so a declaration that differs from the runtime's crashes the service that calls it.
func TestLinknamesHaveTheRuntimesSignatures(t *testing.T) {
	type declaration struct{ file, name, signature string }
	var declared []declaration
	defined := map[string]string{}
	err := filepath.WalkDir("../../internal/shim", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, ".go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		if err != nil {
			return err
		}
		for _, d := range file.Decls {
			f, ok := d.(*ast.FuncDecl)
			switch {
			case !ok || f.Recv != nil:
			case file.Name.Name == "runtime":
				defined[f.Name.Name] = signature(f.Type)
			case f.Doc != nil:
				for _, comment := range f.Doc.List {
					if target := linkname.FindStringSubmatch(comment.Text); target != nil {
						declared = append(declared, declaration{path, target[1], signature(f.Type)})
					}
				}
			}
		}
		return nil
	})
	if err != nil || len(declared) == 0 {
		t.Fatalf("found %d declarations: %v", len(declared), err)
	}
	for _, d := range declared {
		if d.signature != defined[d.name] {
			t.Errorf("%s declares %s%s, and the runtime has %q", d.file, d.name, d.signature, defined[d.name])
		}
	}
}
