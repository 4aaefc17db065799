package rewrite

import "go/ast"

// A callGraph is who may call whom within a package, judged by name alone. Functions are
// known as "f". Methods, and fields that hold functions, are known as ".f" whatever their type,
// which is what finds recursion through an interface.
type callGraph struct {
	calls  map[*ast.BlockStmt][]string // a name for each call in a function's body
	bodies map[string][]*ast.BlockStmt

	// The state of Tarjan's search for cycles.
	order map[string]int
	stack []string
	cycle map[string]int // the same for names that can reach each other; never 0
}

// branchingRecursion returns the bodies of functions that have two or more calls which may lead
// back to them. With only one, a recursion runs no longer than its stack is deep; and leaving
// those alone spares the many methods that merely forward to another of the same name.
func branchingRecursion(files []*ast.File) map[*ast.BlockStmt]bool {
	g := callGraph{
		calls: map[*ast.BlockStmt][]string{}, bodies: map[string][]*ast.BlockStmt{},
		order: map[string]int{}, cycle: map[string]int{},
	}
	for _, f := range files {
		for n := range ast.Preorder(f) {
			g.define(n)
		}
	}
	found := map[*ast.BlockStmt]bool{}
	for name, bodies := range g.bodies {
		if g.order[name] == 0 {
			g.search(name)
		}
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

// define adds the functions, if any, that n gives a name to.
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
	}
}

func (g *callGraph) add(name string, body *ast.BlockStmt) {
	if body == nil || name == "" {
		return
	}
	g.bodies[name] = append(g.bodies[name], body)
	for n := range ast.Preorder(body) {
		if call, ok := n.(*ast.CallExpr); ok {
			g.calls[body] = append(g.calls[body], nameOf(call.Fun))
		}
	}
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
