package rewrite

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Assembly has no ticks, so a rerun cannot tell a call that hashes a megabyte from one that adds two numbers. This file has each
// call of a package's own assembly report its size: the length of its last slice of bytes, or else that of the array to which its
// first argument points. A function that returns an int is left out, since it may be a search, which stops early.

const meterDeclarations = `package %s

import _repriseUnsafe "unsafe"

var _ _repriseUnsafe.Pointer

//go:linkname _repriseAssembles runtime.repriseAssembles
func _repriseAssembles(bytes int)

func _repriseMetered(b []byte) []byte { _repriseAssembles(len(b)); return b }
`

// A smaller array is a number, such as a point of a curve. Calls on those are too quick to meter, and the loops around them have ticks.
const arrayMeter = "if _repriseSizeFor%[1]s >= 128 { _repriseAssembles(_repriseSizeFor%[1]s) }; "

// bodiless spares most files the parser. A declaration of several lines is not metered.
var bodiless = regexp.MustCompile(`(?m)^func \w+\([^{}\n]*[^{}(,\s]\r?$`)

// A meter says how one function in assembly reports its size.
type meter struct {
	params int
	slice  int    // which of those is its slice, or -1
	array  string // or else the type of its array
}

// Meter returns those files of p whose calls into assembly gain a meter, and one more file that the package then needs.
func Meter(p Package) (changed map[string][]byte, declarations []byte) {
	if !p.mayTick("") || !slices.ContainsFunc(slices.Collect(maps.Values(p.Files)), bodiless.Match) {
		return nil, nil
	}
	fset := token.NewFileSet()
	var files []*ast.File
	for name, src := range p.Files {
		f, _ := parser.ParseFile(fset, name, src, parser.ParseComments|parser.SkipObjectResolution|parser.AllErrors) // as in Ticks
		if f != nil && f.Package.IsValid() {
			files = append(files, f)
		}
	}
	meters := metersOf(p, files)
	if len(meters) == 0 || slices.ContainsFunc([]string{"byte", "int", "len", "new"}, func(name string) bool { return declares(files, name) }) {
		return nil, nil
	}
	changed = map[string][]byte{}
	for _, f := range files {
		inserts := map[token.Pos]string{}
		for _, decl := range f.Decls {
			if fn, ok := decl.(*ast.FuncDecl); ok && fn.Body != nil && !keepsItsStack(f, fn) {
				meterCalls(fn, meters, inserts)
			}
		}
		if file := fset.File(f.Package); len(inserts) > 0 {
			changed[file.Name()] = insert(p.Files[file.Name()], file, inserts)
		}
	}
	if len(changed) == 0 {
		return nil, nil
	}
	declarations = fmt.Appendf(nil, meterDeclarations, files[0].Name.Name)
	for _, name := range slices.Sorted(maps.Keys(meters)) {
		if array := meters[name].array; array != "" {
			declarations = fmt.Appendf(declarations, "\nconst _repriseSizeFor%s = int(_repriseUnsafe.Sizeof(*new(%s)))\n", name, array)
		}
	}
	return changed, declarations
}

// metersOf finds the functions that have no body, and are not linked to another package's.
func metersOf(p Package, files []*ast.File) map[string]meter {
	meters := map[string]meter{}
	for _, f := range files {
		for _, decl := range f.Decls {
			if fn, ok := decl.(*ast.FuncDecl); ok && fn.Body == nil && fn.Recv == nil {
				if m, ok := meterOf(fn.Type); ok {
					meters[fn.Name.Name] = m
				}
			}
		}
	}
	for _, src := range p.Files {
		for _, linked := range linknamed.FindAllSubmatch(src, -1) {
			delete(meters, string(linked[1]))
		}
	}
	return meters
}

func meterOf(fn *ast.FuncType) (m meter, ok bool) {
	var params []string
	for _, field := range fn.Params.List {
		params = append(params, slices.Repeat([]string{types.ExprString(field.Type)}, max(1, len(field.Names)))...)
	}
	m.params, m.slice = len(params), -1
	for i, param := range params {
		if param == "[]byte" || param == "[]uint8" {
			m.slice = i
		}
	}
	if fn.Results.NumFields() > 0 {
		return m, m.slice >= 0 && types.ExprString(fn.Results.List[0].Type) != "int"
	}
	if m.slice < 0 && len(params) > 0 && strings.HasPrefix(params[0], "*") && !strings.ContainsAny(params[0], ".({") {
		m.array = params[0][1:]
	}
	return m, m.slice >= 0 || m.array != ""
}

// meterCalls adds the inserts for one function's calls.
func meterCalls(fn *ast.FuncDecl, meters map[string]meter, inserts map[token.Pos]string) {
	var calls []*ast.CallExpr
	otherUses := map[string]int{}      // a name that is not only called may be a local's
	isStatement := map[ast.Expr]bool{} // of a block, so that another may go before it
	noteStatements := func(list []ast.Stmt) {
		for _, s := range list {
			if s, ok := s.(*ast.ExprStmt); ok {
				isStatement[s.X] = true
			}
		}
	}
	for n := range ast.Preorder(fn) {
		switch n := n.(type) {
		case *ast.BlockStmt:
			noteStatements(n.List)
		case *ast.CaseClause:
			noteStatements(n.Body)
		case *ast.Ident:
			if n != fn.Name {
				otherUses[n.Name]++
			}
		case *ast.CallExpr:
			if name, ok := n.Fun.(*ast.Ident); ok && len(n.Args) > 0 && len(n.Args) == meters[name.Name].params {
				calls = append(calls, n)
				otherUses[name.Name]--
			}
		}
	}
	for _, call := range calls {
		name := types.ExprString(call.Fun)
		switch m := meters[name]; {
		case otherUses[name] > 0 || !call.Rparen.IsValid() || call.Args[len(call.Args)-1].End() > call.Rparen: // the last two follow a syntax error
		case m.slice >= 0:
			inserts[call.Args[m.slice].Pos()] += "_repriseMetered("
			inserts[call.Args[m.slice].End()] += ")"
		case isStatement[call]:
			inserts[call.Pos()] += fmt.Sprintf(arrayMeter, name)
		}
	}
}
