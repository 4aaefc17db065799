package rewrite

import (
	"go/ast"
	"go/types"
	"path"
	"slices"
	"strconv"
)

// A callGraph is who may call whom within a package, judged by name alone. Functions are
// known as "f". Methods, and fields that hold functions, are known as ".f" whatever their type,
// which is what finds recursion through an interface. A call whose target cannot be told by its
// name goes to elsewhere, which may call any function.
type callGraph struct {
	standard bool
	declared map[string]bool // the package's functions and types
	inert    map[string]bool // the names of imports, in the file in hand, that never call back

	calls  map[*ast.BlockStmt][]string // a name for each call in a function's body
	bodies map[string][]*ast.BlockStmt

	// The state of Tarjan's search for cycles.
	order map[string]int
	stack []string
	cycle map[string]int // the same for names that can reach each other; never 0
}

// elsewhere stands for function values, and for the code of other packages.
const elsewhere = "?"

// inertPackages are called often from small functions, and call nothing of their caller's.
var inertPackages = []string{"math", "math/bits", "strconv", "sync/atomic", "unicode/utf8", "unsafe"}

// branchingRecursion returns the bodies of functions that have two or more calls which may lead
// back to them. With only one, a recursion runs no longer than its stack is deep; and leaving
// those alone spares the many methods that merely forward to another of the same name.
//
// The standard library is trusted to branch only through its own names and through function values.
func branchingRecursion(files []*ast.File, standard bool) map[*ast.BlockStmt]bool {
	g := callGraph{
		standard: standard, declared: map[string]bool{},
		calls: map[*ast.BlockStmt][]string{}, bodies: map[string][]*ast.BlockStmt{},
		order: map[string]int{}, cycle: map[string]int{},
	}
	for _, f := range files {
		g.declare(f)
	}
	for _, f := range files {
		g.inert = inertImports(f)
		for n := range ast.Preorder(f) {
			g.define(n)
		}
	}
	anything := &ast.BlockStmt{}
	for name := range g.bodies {
		g.calls[anything] = append(g.calls[anything], name)
	}
	g.bodies[elsewhere] = append(g.bodies[elsewhere], anything)
	g.search(elsewhere)

	found := map[*ast.BlockStmt]bool{}
	for name, bodies := range g.bodies {
		for _, body := range bodies {
			back := 0
			for _, callee := range g.calls[body] {
				if g.cycle[callee] == g.cycle[name] {
					back++
				}
			}
			found[body] = found[body] || back > 1
		}
	}
	return found
}

// declare notes the functions and types that f declares, less any whose name it also gives to a parameter.
func (g *callGraph) declare(f *ast.File) {
	for n := range ast.Preorder(f) {
		switch n := n.(type) {
		case *ast.FuncDecl:
			if _, seen := g.declared[n.Name.Name]; n.Recv == nil && !seen {
				g.declared[n.Name.Name] = true
			}
		case *ast.TypeSpec:
			if _, seen := g.declared[n.Name.Name]; !seen {
				g.declared[n.Name.Name] = true
			}
		case *ast.FuncType:
			for _, param := range n.Params.List {
				for _, name := range param.Names {
					g.declared[name.Name] = false
				}
			}
		}
	}
}

func inertImports(f *ast.File) map[string]bool {
	inert := map[string]bool{}
	for _, spec := range f.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value) // the compiler reports a bad one
		if spec.Name == nil && slices.Contains(inertPackages, imported) {
			inert[path.Base(imported)] = true
		}
	}
	return inert
}

// define adds the function, if any, that n is or gives a name to.
func (g *callGraph) define(n ast.Node) {
	switch n := n.(type) {
	case *ast.FuncDecl:
		if n.Recv != nil {
			g.add("."+n.Name.Name, n.Body)
		} else {
			g.add(n.Name.Name, n.Body)
		}
	case *ast.AssignStmt:
		for i, value := range n.Rhs {
			if fn, ok := value.(*ast.FuncLit); ok && i < len(n.Lhs) {
				g.add(nameOf(n.Lhs[i]), fn.Body)
			}
		}
	case *ast.FuncLit:
		g.add(elsewhere, n.Body)
	}
}

func (g *callGraph) add(name string, body *ast.BlockStmt) {
	if body == nil || name == "" {
		return
	}
	g.bodies[name] = append(g.bodies[name], body)
	if _, known := g.calls[body]; known {
		return
	}
	g.calls[body] = nil
	ast.Inspect(body, func(n ast.Node) bool {
		if call, ok := n.(*ast.CallExpr); ok {
			g.calls[body] = append(g.calls[body], g.target(call.Fun))
		}
		_, literal := n.(*ast.FuncLit) // it is a function of its own
		return !literal
	})
}

// target names what a call of fun may run. It is empty for a conversion, and for what never calls back.
func (g *callGraph) target(fun ast.Expr) string {
	switch fun := ast.Unparen(fun).(type) {
	case *ast.Ident:
		if g.declared[fun.Name] {
			return fun.Name
		}
		if types.Universe.Lookup(fun.Name) != nil {
			return ""
		}
	case *ast.SelectorExpr:
		if g.standard {
			return nameOf(fun)
		}
		if pkg, ok := fun.X.(*ast.Ident); ok && g.inert[pkg.Name] {
			return ""
		}
	case *ast.IndexExpr:
		return g.target(fun.X)
	case *ast.IndexListExpr:
		return g.target(fun.X)
	case *ast.StarExpr:
		if g.standard {
			return ""
		}
		return g.target(fun.X)
	case *ast.ArrayType, *ast.MapType, *ast.ChanType, *ast.FuncType, *ast.InterfaceType, *ast.StructType:
		return ""
	}
	return elsewhere
}

func nameOf(e ast.Expr) string {
	switch e := ast.Unparen(e).(type) {
	case *ast.Ident:
		return e.Name
	case *ast.SelectorExpr:
		return "." + e.Sel.Name
	case *ast.IndexExpr:
		return nameOf(e.X)
	case *ast.IndexListExpr:
		return nameOf(e.X)
	}
	return ""
}

// search returns the earliest name, of those whose cycle is still open, that name can reach.
func (g *callGraph) search(name string) (earliest int) {
	earliest = len(g.order) + 1
	g.order[name] = earliest
	base := len(g.stack)
	g.stack = append(g.stack, name)
	for _, body := range g.bodies[name] {
		for _, callee := range g.calls[body] {
			if g.order[callee] == 0 {
				earliest = min(earliest, g.search(callee))
			} else if g.cycle[callee] == 0 {
				earliest = min(earliest, g.order[callee])
			}
		}
	}
	if earliest == g.order[name] {
		for _, member := range g.stack[base:] {
			g.cycle[member] = earliest
		}
		g.stack = g.stack[:base]
	}
	return earliest
}
