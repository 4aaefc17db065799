package rewrite

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A gate brings an offloaded goroutine back to the serial thread; see the runtime's reprise_offload.go.
const (
	gate       = "if getg().repriseGate != 0 { repriseGate() };"
	mallocGate = "if getg().repriseGate > repriseArmed { if x := repriseMallocInStretch(size, typ, needzero); x != nil { return x }; repriseGate() };"
)

// Every entry to the runtime gets a gate, but for those in ungatedFiles. TestEveryEntryToTheRuntimeIsGated follows
// the compiled code from every entry, and fails if it can touch shared state before a gate.
var (
	linknamed   = regexp.MustCompile(`(?m)^//go:linkname(?:std)? (\w+)`)
	mallocEntry = regexp.MustCompile(`^mallocgc(\w+(SC|Size)\d+)?$`)

	// The entries in these files touch nothing shared, or are only for the runtime's own assembly.
	ungatedFiles = regexp.MustCompile(`^(alg|string|slice|map.*|linkname_s.*|hash64|utf8|float|iface|mbarrier|malloc.*|msize|rand|runtime1|stubs|type|` +
		`mbitmap|error|signal_.*|cgo.*|sys_.*|fipsbypass|unsafe|checkptr|reprise_(offload.*|rand|sched))\.go$`)
	ungatedEntries = []string{"KeepAlive"}

	// A call of a variable may run a service's code, and so may a call of these functions, methods and fields.
	callingBack = strings.Fields("reflectcall .Error .String .Run .run .fn .call .compute set_crosscall2")

	// These get gates too. The compiler or assembly calls them, or an ungated entry does.
	alsoGated = strings.Fields(`chanrecv1 chanrecv2 chansend1 closechan chanlen chancap selectnbsend selectnbrecv selectgo block newproc
		deferproc deferprocat deferprocStack deferreturn deferrangefunc gopanic gorecover panicCheck1 panicCheck2 panicwrap sigpanic
		printlock goexit1 goschedguarded coroswitch newcoro throw fatal wbBufFlush
		bulkBarrierPreWriteSrcOnly typeBitsBulkBarrier getGCMaskOnDemand reflectOffsLock checkptrBase findObject pointerMask
		reflect_verifyNotInHeapPtr cheaprand cheaprand64 cheaprandu64 bootstrapRand ignoreSIGSYS restoreSIGSYS setTraceback addCovMeta
		moduleTypelinks cgocall repriseRunDirect repriseInstruction repriseNanotime repriseExit`)
)

// Gates returns those files of p that gain gates, and any further file that the package then needs.
func Gates(p Package) (changed map[string][]byte, declarations []byte) {
	isRuntime, isAtomic := p.Standard && p.Path == "runtime", p.Standard && p.Path == "sync/atomic"
	linked := map[string]bool{}
	if isRuntime {
		for _, src := range p.Files {
			for _, m := range linknamed.FindAllSubmatch(src, -1) {
				linked[string(m[1])] = true
			}
		}
	}
	changed = map[string][]byte{}
	for name, src := range p.Files {
		if !isRuntime && !isAtomic && !bytes.Contains(src, []byte("sync/atomic")) {
			continue
		}
		fset := token.NewFileSet()
		f, _ := parser.ParseFile(fset, name, src, parser.AllErrors) // as in Ticks
		if f == nil || !f.Package.IsValid() {
			continue
		}
		var inserts map[token.Pos]string
		if isRuntime {
			inserts = runtimeGates(f, filepath.Base(name), linked)
		} else {
			inserts = atomicGates(f, isAtomic)
		}
		if len(inserts) > 0 {
			changed[name] = insert(src, fset.File(f.Package), inserts)
		}
	}
	if isAtomic {
		declarations = atomicWrappers()
	}
	return changed, declarations
}

func insert(src []byte, file *token.File, inserts map[token.Pos]string) (out []byte) {
	done := 0
	for _, place := range slices.Sorted(maps.Keys(inserts)) {
		at := file.Offset(place)
		out = append(append(out, src[done:at]...), inserts[place]...)
		done = at
	}
	return append(out, src[done:]...)
}

func runtimeGates(f *ast.File, file string, linked map[string]bool) map[token.Pos]string {
	inserts := map[token.Pos]string{}
	for _, decl := range f.Decls {
		fn, ok := decl.(*ast.FuncDecl)
		if !ok || fn.Body == nil {
			continue
		}
		name, plain := fn.Name.Name, fn.Recv == nil
		isEntry := plain && linked[name] || fn.Name.IsExported() && (plain || isExportedType(fn.Recv.List[0].Type))
		switch {
		case plain && mallocEntry.MatchString(name):
			inserts[fn.Body.Lbrace+1] = mallocGate
		case plain && slices.Contains(alsoGated, name), isEntry && !ungatedFiles.MatchString(file) && !slices.Contains(ungatedEntries, name):
			inserts[fn.Body.Lbrace+1] = gate
		}
	}
	for n := range ast.Preorder(f) {
		var statements []ast.Stmt
		switch n := n.(type) {
		case *ast.BlockStmt:
			statements = n.List
		case *ast.CaseClause:
			statements = n.Body
		}
		for _, s := range statements {
			if mayCallBack(s) {
				inserts[s.End()] = ";" + gate
			}
		}
	}
	return inserts
}

// mayCallBack reports whether a statement of the runtime may run a service's code, as for a deferred call or a finalizer.
// That code may be offloaded, so its return is an entry too.
func mayCallBack(s ast.Stmt) bool {
	var call *ast.CallExpr
	switch s := s.(type) {
	case *ast.ExprStmt:
		call, _ = s.X.(*ast.CallExpr)
	case *ast.AssignStmt:
		call, _ = s.Rhs[0].(*ast.CallExpr)
	}
	if call == nil {
		return false
	}
	fun := ast.Unparen(call.Fun)
	if pointer, ok := fun.(*ast.StarExpr); ok {
		fun = pointer.X
	}
	name, ok := fun.(*ast.Ident)
	return ok && name.Obj != nil && name.Obj.Kind == ast.Var || slices.Contains(callingBack, nameOf(fun))
}

func isExportedType(e ast.Expr) bool {
	if pointer, ok := e.(*ast.StarExpr); ok {
		e = pointer.X
	}
	return token.IsExported(nameOf(e))
}

// wrapperPrefix begins the name of each function of package atomic that has a gate.
const wrapperPrefix = "Reprise"

var atomicName = regexp.MustCompile(`^(Load|Store|Add|Swap|CompareAndSwap|And|Or)(Int32|Int64|Uint32|Uint64|Uintptr|Pointer)$`)

// atomicGates renames the uses of package atomic's functions. If own is set, f is part of that package.
func atomicGates(f *ast.File, own bool) map[token.Pos]string {
	imported := map[string]bool{".": own}
	for _, spec := range f.Imports {
		if strings.Trim(spec.Path.Value, "\"`") != "sync/atomic" {
			continue
		}
		if spec.Name == nil {
			imported["atomic"] = true
		} else {
			imported[spec.Name.Name] = true
		}
	}
	inserts := map[token.Pos]string{}
	for n := range ast.Preorder(f) {
		if n, ok := n.(*ast.SelectorExpr); ok && atomicName.MatchString(n.Sel.Name) {
			if pkg, ok := n.X.(*ast.Ident); ok && imported[pkg.Name] && pkg.Obj == nil {
				inserts[n.Sel.Pos()] = wrapperPrefix
			}
		}
	}
	for _, name := range f.Unresolved { //nolint:staticcheck // only local names can hide an import's, and the parser resolves those
		if imported["."] && atomicName.MatchString(name.Name) {
			inserts[name.Pos()] = wrapperPrefix
		}
	}
	return inserts
}

// atomicWrappers is the file that declares those functions.
func atomicWrappers() []byte {
	src := []byte("//line sync/atomic/reprise_gates.go:1\npackage atomic\n\nimport \"unsafe\"\n")
	for _, suffix := range []string{"Int32", "Int64", "Uint32", "Uint64", "Uintptr", "Pointer"} {
		typ, ops := strings.ToLower(suffix), []string{"Load", "Store", "Swap", "CompareAndSwap", "Add", "And", "Or"}
		if suffix == "Pointer" {
			typ, ops = "unsafe.Pointer", ops[:4]
		}
		for _, op := range ops {
			form := "(p *T, v T) T { GATE; return F(p, v) }"
			switch op {
			case "Load":
				form = "(p *T) T { GATE; return F(p) }"
			case "Store":
				form = "(p *T, v T) { GATE; F(p, v) }"
			case "CompareAndSwap":
				form = "(p *T, old, v T) bool { GATE; return F(p, old, v) }"
			}
			words := strings.NewReplacer("GATE", "if repriseGated != 0 { repriseGate() }", "T", typ, "F", op+suffix)
			src = fmt.Appendf(src, "\n//go:nosplit\nfunc %s%s%s%s\n", wrapperPrefix, op, suffix, words.Replace(form))
		}
	}
	return src
}
