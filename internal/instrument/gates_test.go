package instrument

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A stretch may use these symbols of the runtime. They are constant, or change only while there is no stretch.
// It may also write to its own slot in repriseOffload.
var sharedWithStretches = regexp.MustCompile(`^(type:|go:|\$f|gclocals|internal/|[^.]*$|runtime\..*(stmp_|jump\d|·f$)|runtime\.(` + strings.Join(strings.Fields(`
	writeBarrier itabTable repriseOffload repriseAlone repriseOn repriseStreams repriseRuntimeEnd
	zerobase zeroVal staticuint64s hashkey aeskeysched useAeshash firstmoduledata memmoveBits x86\w+ \w+Type \w+Error oneptrmask
	inf modulesSlice cgoAlwaysFalse aixStaticDataBase`), "|") + `)$)`)

// An offloaded goroutine must come to a gate before it touches what the serial thread uses. This follows the compiled
// runtime from each entry and each return, as a stretch would run it, and looks for an M, an atomic, a system call or a variable.
func TestEveryEntryToTheRuntimeIsGated(t *testing.T) {
	for _, toolchain := range toolchains {
		t.Run(toolchain, func(t *testing.T) {
			t.Parallel()
			dir, env := tree(t, map[string]string{"go.mod": goMod}), "GOTOOLCHAIN="+toolchain
			run(t, dir, "env", env, "go", "version") // the first use of a toolchain says that it is downloading
			archive, err := goWithShim(t, dir, []string{env, "CGO_ENABLED=0"}, "list", "-export", "-f={{.Export}}", "runtime")
			if err != nil {
				t.Fatalf("%v\n%s", err, archive)
			}
			w := walk{functions: parseObjdump(disassemble(t, env, strings.TrimSpace(archive))), returns: map[string]bool{}}
			w.gateField = w.functions["runtime.repriseGate"][0].field()
			entries := runtimeEntries(t, strings.TrimSpace(run(t, dir, "env", env, "go", "env", "GOROOT")), w.functions)
			for _, name := range entries {
				w.call([]string{name})
			}
			w.followReturns()
			for _, finding := range w.findings {
				t.Error(finding)
			}
			if len(entries) < 500 || w.returns["runtime.chansend1"] || !w.returns["runtime.growslice"] {
				t.Errorf("there are %d entries, and either a send passes its gate or an append cannot, so the code was not followed", len(entries))
			}
			if w.call([]string{"runtime.chansend"}); len(w.findings) == 0 {
				t.Error("found nothing in a function that needs a gate and has none")
			}
		})
	}
}

// disassemble returns what objdump says of each object in an archive.
func disassemble(t *testing.T, env, archive string) (text string) {
	t.Helper()
	dir := t.TempDir()
	run(t, dir, "go", "tool", "pack", "x", archive)
	for member := range strings.FieldsSeq(run(t, dir, "go", "tool", "pack", "t", archive)) {
		if member != "__.PKGDEF" {
			text += run(t, dir, "env", env, "go", "tool", "objdump", member)
		}
	}
	return text
}

// runtimeEntries lists the functions that are exported, linked to by name, or called by the compiler or a signal handler.
func runtimeEntries(t *testing.T, goroot string, functions map[string][]instruction) (entries []string) {
	t.Helper()
	named := map[string]bool{}
	for _, name := range strings.Fields("goexit sigpanic0 morestack morestack_noctxt repriseSYSCALL repriseCPUID repriseXGETBV repriseRDTSC repriseRDTSCP") {
		named[name] = true
	}
	for files, pattern := range map[string]string{
		goroot + "/src/runtime/*.go":                                       `(?m)^//go:linkname\w* (\w+)`,
		"../shim/guest/runtime/*.go":                                       `(?m)^//go:linkname (\w+)`,
		goroot + "/src/cmd/compile/internal/*/*.go":                        `(?:LookupRuntime\w*|mkcall\w*)\("(\w+)"`,
		goroot + "/src/cmd/compile/internal/typecheck/_builtin/runtime.go": `(?m)^func (\w+)`,
	} {
		names, _ := filepath.Glob(files) // the patterns are sound
		if len(names) == 0 {
			t.Fatalf("there is no %s", files)
		}
		for _, name := range names {
			src, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			for _, m := range regexp.MustCompile(pattern).FindAllSubmatch(src, -1) {
				named[string(m[1])] = true
			}
		}
	}
	exported := regexp.MustCompile(`^([A-Z]\w*|(\(\*)?[A-Z]\w*\)?\.[A-Z]\w*|mallocgc\w+SC\d+)$`)
	pushed := regexp.MustCompile(`^[\w/]+\.\w+$`) // it is defined here, under another package's name
	for _, symbol := range slices.Sorted(maps.Keys(functions)) {
		name, own := strings.CutPrefix(strings.TrimSuffix(symbol, ".abi0"), "runtime.")
		if own && (named[name] || exported.MatchString(name)) && !notEntries.MatchString(name) || !own && pushed.MatchString(name) {
			entries = append(entries, symbol)
		}
	}
	return entries
}

// These are no entries. The first are for cgo, and the compiler calls the others only after printlock.
var notEntries = regexp.MustCompile(`^(cgo.*|print(hex|pointer|uintptr|unlock))$`)

type instruction struct{ line, address, op, operands, symbol string }

// field is the offset in an instruction's first operand, with its parenthesis.
func (in instruction) field() string { return in.operands[:strings.Index(in.operands, "(")+1] }

// parseObjdump returns an archive's functions. Where one has a wrapper for the other calling convention, it leaves that out.
func parseObjdump(text string) map[string][]instruction {
	relocation := regexp.MustCompile(`\[\d+:\d+\]R_(?:CALL|PCREL|ADDR):([^<+\s]+)`)
	functions := map[string][]instruction{}
	for function := range strings.SplitSeq("\n"+text, "\nTEXT ") {
		head, body, _ := strings.Cut(function, "\n")
		name, file, _ := strings.Cut(head, "(SB) ")
		name, _, _ = strings.Cut(name, "<")
		if functions[name] != nil && strings.Contains(file, "<autogenerated>") {
			continue
		}
		functions[name] = nil
		for line := range strings.Lines(body) {
			columns := strings.FieldsFunc(strings.TrimSpace(line), func(r rune) bool { return r == '\t' })
			if len(columns) < 4 {
				continue
			}
			in := instruction{line: columns[0], address: columns[1]}
			in.op, in.operands, _ = strings.Cut(columns[3], " ")
			if m := relocation.FindStringSubmatch(line); m != nil {
				in.symbol = m[1]
			}
			functions[name] = append(functions[name], in)
		}
	}
	return functions
}

// A walk follows code as a stretch would run it.
type walk struct {
	functions map[string][]instruction
	gateField string
	returns   map[string]bool // for each function that has been entered: it can return without passing a gate
	findings  []string
}

// call follows the last function of a chain of calls, and reports whether it can return without passing a gate.
func (w *walk) call(chain []string) bool {
	name := chain[len(chain)-1]
	if returns, entered := w.returns[name]; entered || name == "runtime.repriseGate" {
		return returns
	}
	w.returns[name] = true // for a recursion, and for another package's function
	if w.functions[name] != nil {
		w.returns[name] = w.from(chain, 0, map[int]bool{})
	}
	return w.returns[name]
}

// These call function values that are the runtime's own, and so have no ticks; or they do so where nothing is offloaded.
var callOnlyTheRuntime = regexp.MustCompile(`^(runtime\.(` + strings.Join(strings.Fields(`
	\(\*(pageAlloc|scavengerState)\)\.\w+ cgocallback clone forEachSpecial gcDrain goroutineProfileWithLabelsSync\.func\d handoffp parsegodebug
	printOneCgoTraceback repriseStockTimeNow rt0_go runSafePointFn sighandler`), "|") + `)$)`)

// followReturns follows the code after each call that may have run a service's code, which may have been offloaded meanwhile.
func (w *walk) followReturns() {
	for _, name := range slices.Sorted(maps.Keys(w.functions)) {
		for i, in := range w.functions[name] {
			if in.op == "CALL" && (in.symbol == "" || in.symbol == "runtime.reflectcall") && !callOnlyTheRuntime.MatchString(name) {
				w.from([]string{"a return at " + in.line, name}, i+1, map[int]bool{})
			}
		}
	}
}

// from is call, beginning at an instruction.
func (w *walk) from(chain []string, i int, seen map[int]bool) (returns bool) {
	code := w.functions[chain[len(chain)-1]]
	for isAbove := false; i >= 0 && i < len(code) && !seen[i]; i++ {
		in := code[i]
		seen[i] = true
		jump := func() bool {
			if in.symbol != "" {
				return w.call(append(slices.Clip(chain), in.symbol))
			}
			return w.from(chain, slices.IndexFunc(code, func(to instruction) bool { return to.address == in.operands }), seen)
		}
		switch conditional := strings.HasPrefix(in.op, "J") && in.op != "JMP"; {
		case in.op == "RET":
			return true
		case in.op == "CALL" && in.symbol != "":
			if !jump() {
				return returns
			}
		case in.op == "JMP" && !strings.HasPrefix(in.operands, "0x") && !strings.HasSuffix(in.operands, "(SB)"): // through a table
			for j := range len(code) - 1 {
				if code[j].op == "JMP" || code[j].op == "RET" {
					w.from(chain, j+1, seen)
				}
			}
			return true
		case in.op == "JMP", conditional && isAbove && (in.op == "JA" || in.op == "JNE"):
			return jump() || returns
		case conditional && isAbove:
			isAbove = false
		case conditional:
			returns = jump() || returns
		case in.op == "CMPQ" && in.field() == w.gateField, in.op == "CMPB" && (in.symbol == "runtime.repriseOn" || in.symbol == "runtime.repriseAlone"):
			isAbove = true
		case w.functions[in.symbol] != nil: // its address is taken
			jump()
		case touchesSharedState(in):
			w.findings = append(w.findings, fmt.Sprintf("%s: %s %s %s has no gate before it in %s", in.line, in.op, in.operands, in.symbol, strings.Join(chain, ", ")))
			return returns
		}
	}
	return returns
}

func touchesSharedState(in instruction) bool {
	const threadOfGoroutine = "0x30(R14)"
	writes := in.symbol != "" && strings.HasSuffix(in.operands, "(IP)") && !strings.HasPrefix(in.op, "CMP") && !strings.HasPrefix(in.op, "TEST")
	return in.op == "LOCK" || strings.HasPrefix(in.op, "XCHG") && strings.Contains(in.operands, "(") || in.op == "SYSCALL" ||
		strings.Contains(in.operands, threadOfGoroutine) || writes || in.symbol != "" && !sharedWithStretches.MatchString(in.symbol)
}
