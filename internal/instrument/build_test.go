package instrument

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The test binary serves as its own -toolexec program.
const asTool = "-as-tool"

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == asTool {
		if err := RunTool(os.Args[2:]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	m.Run()
}

// toolchains has one of each supported release.
var toolchains = []string{"local", "go1.27.3"}

// goWithShim runs a go command in dir, and returns all that it printed.
func goWithShim(t *testing.T, dir string, env []string, verb string, args ...string) (string, error) {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	b := Builder{Tool: []string{self, asTool}, Stdout: &out, Stderr: &out}
	b.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CGO_ENABLED=") })
	b.Env = append(b.Env, env...)
	err = b.run(t.Context(), verb, append([]string{"-C", dir}, args...))
	return out.String(), err
}

// buildAndRun builds the program in dir, and returns what it prints when not recorded.
func buildAndRun(t *testing.T, dir string, env []string, flags ...string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "program")
	if out, err := goWithShim(t, dir, env, "build", append(flags, "-level=exact", "-o", program, ".")...); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return run(t, dir, program)
}

func run(t *testing.T, dir string, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, out)
	}
	return string(out)
}

// tree writes files to a new folder, whose name has a space in it to try our quoting.
func tree(t *testing.T, files map[string]string) string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "a service")
	for name, text := range files {
		if err := writeFile(filepath.Join(dir, name), []byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func hashOfTree(t *testing.T, dir string) string {
	t.Helper()
	files := fileSet{}
	err := filepath.WalkDir(dir, func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			files[name], err = os.ReadFile(name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files.hash()
}

const (
	goMod = "module service\n\ngo 1.26\n"
	hello = "package main\n\nfunc main() { print(\"hello\") }\n"
)

// whereAmI prints its own call stack, which passes through each kind of file that a build
// changes: ticked, ticked in the standard library, edited, and assembly.
var whereAmI = map[string]string{
	"go.mod": goMod,
	"main.go": "\uFEFF" + `//go:build go1.21

package main

import (
	"fmt"
	"runtime"
	"sort"
)

func identify(then func()) (vendor uint32)

func main() {
	var loops []func() int
	for i := 0; i < 2; i++ {
		loops = append(loops, func() int { return i })
	}
	fmt.Println("this file's loops are still Go 1.21's:", loops[0]())
	sort.Slice(loops, func(int, int) bool { fmt.Println(identify(printStack)); return true })
}

func printStack() {
	for i := 0; ; i++ {
		_, file, line, ok := runtime.Caller(i)
		if !ok {
			return
		}
		fmt.Println(file, line)
	}
}
`,
	"identify_amd64.s": `//go:build gc

#include "funcdata.h"

TEXT ·identify(SB), $8-12
	GO_ARGS
	NO_LOCAL_POINTERS
	XORL AX, AX
	CPUID
	MOVL BX, vendor+8(FP)
	MOVQ then+0(FP), DX
	CALL (DX)
	RET
`,
}

func TestPositionsAndMeaningAreThoseOfGoBuild(t *testing.T) {
	for _, toolchain := range toolchains {
		for _, trim := range []string{"-trimpath=false", "-trimpath=true"} {
			t.Run(toolchain+trim, func(t *testing.T) {
				t.Parallel()
				dir, env := tree(t, whereAmI), "GOTOOLCHAIN="+toolchain
				before := hashOfTree(t, dir)
				got := buildAndRun(t, dir, []string{env}, trim)
				if hashOfTree(t, dir) != before {
					t.Error("the build changed the service's folder")
				}
				run(t, dir, "env", env, "go", "build", trim, "-o", "stock", ".")
				if want := run(t, dir, "./stock"); got != want {
					t.Errorf("got\n%s\nwant\n%s", got, want)
				}
			})
		}
	}
}

func TestOnlyWhatChangedIsRebuilt(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{"go.mod": goMod, "main.go": hello})
	buildAndRun(t, dir, nil)
	if err := writeFile(filepath.Join(dir, "main.go"), []byte(hello+"// more\n")); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"service\n", ""} {
		if compiled, err := goWithShim(t, dir, nil, "build", "-v", "."); err != nil || compiled != want {
			t.Errorf("compiled %q, %v; want %q", compiled, err, want)
		}
	}
	// What was cached must not leak into a stock build.
	run(t, dir, "go", "build", "-o", "stock", ".")
	if strings.Contains(run(t, dir, "go", "tool", "nm", "stock"), "reprise") {
		t.Error("a stock build holds some of the shim")
	}
}

// A module is changed wherever it lives. This one counts its own ticks.
func TestModulesAnywhere(t *testing.T) {
	files := map[string]string{
		"service/go.mod":  goMod + "require example.com/lib v1.0.0\n",
		"service/main.go": "package main\n\nimport \"example.com/lib\"\n\nfunc main() { usual, tight := lib.Ticks(); print(usual, \" \", tight) }\n",
		"lib/go.mod":      "module example.com/lib\n\ngo 1.26\n",
		"lib/lib.go": `package lib

func nothing() {}

func Ticks() (usual, tight int64) {
	defer func() { _repriseFuel = 0 }()
	_repriseFuel = 100
	for range 7 {
		nothing()
	}
	for range 5 {
		tight = _repriseFirstTurns - _repriseTurns
	}
	return 100 - _repriseFuel, tight
}
`,
	}
	const replace = "go mod edit -replace example.com/lib=../lib"
	for name, setup := range map[string]string{
		"replaced":  replace,
		"vendored":  replace + " && go mod vendor && rm -r ../lib",
		"workspace": "go mod edit -droprequire example.com/lib && cd .. && go work init service lib",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(tree(t, files), "service")
			run(t, dir, "sh", "-c", setup)
			if got := buildAndRun(t, dir, nil); got != "7 5" {
				t.Errorf("a loop of 7 and a tight loop of 5 ticked %q times", got)
			}
		})
	}
}

func TestTheUsersOverlayIsKept(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{
		"go.mod": goMod, "main.go": hello,
		"other.txt":    strings.Replace(hello, "hello", "overlaid", 1),
		"overlay.json": `{"Replace": {"main.go": "other.txt"}}`,
	})
	if got := buildAndRun(t, dir, nil, "-overlay", "overlay.json"); got != "overlaid" {
		t.Errorf("got %q", got)
	}
}

func TestBuildForADebugger(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{"go.mod": goMod, "main.go": strings.Replace(hello, "\n", "\nimport _ \"net/http\"", 1)})
	if got := buildAndRun(t, dir, nil, "-gcflags=all=-N -l"); got != "hello" {
		t.Errorf("got %q", got)
	}
}

func TestAProgramInFIPSModePassesItsIntegrityCheck(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{"go.mod": goMod, "main.go": "//go:debug fips140=on\n" + strings.Replace(hello, "\n", "\nimport _ \"crypto/sha256\"", 1)})
	if got := buildAndRun(t, dir, nil); got != "hello" {
		t.Errorf("got %q", got)
	}
}

func TestRefusals(t *testing.T) {
	files := map[string]string{"go.mod": goMod, "main.go": hello, "patched.json": replacing(t, "syscall/syscall_linux.go", "main.go")}
	for _, c := range []struct{ env, args, want string }{
		{args: "-race", want: "-race is not supported"},
		{args: "--msan=true", want: "-msan is not supported"},
		{args: "-tags x -asan", want: "-asan is not supported"},
		{env: "GOFLAGS=-race", want: "-race is not supported"},
		{args: "-buildmode c-shared", want: "-buildmode=c-shared is not supported"},
		{args: "-compiler=gccgo", want: "-compiler=gccgo is not supported"},
		{args: "-toolexec=time", want: "-toolexec is not supported"},
		{args: "-level=some", want: "-level=some is not a level"},
		{args: "-level exact -buildmode=pie", want: "service cannot be recorded exactly, because -buildmode=pie"},
		{env: "GOOS=darwin", want: "darwin/amd64 is not supported"},
		{env: "GOARCH=riscv64", want: "linux/riscv64 is not supported"},
		{args: "-overlay=patched.json", want: "build with an unpatched release"},
	} {
		t.Run(c.env+c.args, func(t *testing.T) {
			t.Parallel()
			args := append([]string{"-o", os.DevNull}, strings.Fields(c.args)...)
			out, err := goWithShim(t, tree(t, files), strings.Fields(c.env), "build", args...)
			if err == nil || !strings.Contains(out+err.Error(), c.want) {
				t.Errorf("got %v\n%s\nwant %q", err, out, c.want)
			}
		})
	}
}

// replacing returns an overlay that puts a file in the place of one of the standard library.
func replacing(t *testing.T, standard, by string) string {
	return fmt.Sprintf(`{"Replace": {%q: %q}}`, filepath.Join(strings.TrimSpace(run(t, ".", "go", "env", "GOROOT")), "src", standard), by)
}

func TestTheBuildSaysWhatLosesTheCLibrary(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{"go.mod": goMod, "main.go": "package main\n\nimport (_ \"net\"; _ \"os/user\")\n\nfunc main() {}\n"})
	out, err := goWithShim(t, dir, []string{"CGO_ENABLED=1"}, "build", "-o", os.DevNull)
	if err != nil || !strings.Contains(out, "Go's own resolver") || !strings.Contains(out, "/etc/passwd") {
		t.Errorf("with cgo on, got %v and %q", err, out)
	}
	if out, err := goWithShim(t, dir, []string{"CGO_ENABLED=0"}, "build", "-o", os.DevNull); err != nil || out != "" {
		t.Errorf("with cgo off, got %v and %q", err, out)
	}
}

// Guests compile only inside their hosts, so an ordinary go vet never sees them.
func TestGuestsAreVetted(t *testing.T) {
	files, err := shimFiles(plan{})
	if err != nil {
		t.Fatal(err)
	}
	packages := map[string]bool{}
	for name := range files {
		if isStandard(name) && !strings.HasPrefix(name, addedPrefix) {
			packages[path.Dir(name)] = true
		}
	}
	for _, c := range [][2]string{{toolchains[0], levelExact}, {toolchains[1], levelExact}, {toolchains[1], levelMessages}} {
		toolchain, level := c[0], c[1]
		t.Run(toolchain+"-"+level, func(t *testing.T) {
			t.Parallel()
			// The runtime makes pointers out of numbers, and Go vets it without that check too.
			args := slices.Concat([]string{"-unsafeptr=false", "-level=" + level}, slices.Sorted(maps.Keys(packages)))
			if toolchain == "local" {
				args = slices.DeleteFunc(args, func(p string) bool { return p == "net/http/internal/http2" })
			}
			dir := tree(t, map[string]string{"go.mod": goMod})
			if out, err := goWithShim(t, dir, []string{"GOTOOLCHAIN=" + toolchain}, "vet", args...); err != nil || strings.Contains(out, "without hooks") {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}

func TestALibraryWhoseHooksDoNotCompileIsBuiltWithoutThem(t *testing.T) {
	t.Parallel()
	const module = "github.com/nats-io/nats.go"
	dir := tree(t, map[string]string{
		"go.mod":      goMod + "require " + module + " v1.0.0\nreplace " + module + " => ./nats\n",
		"main.go":     "package main\n\nimport _ \"" + module + "\"\n\nfunc main() {}\n",
		"nats/go.mod": "module " + module + "\n",
		"nats/nats.go": `package nats

type Msg struct{ Topic string }

type writer interface{ appendBufs(...[]byte) error }

func publish(nc struct{ bw writer }, subj string, mh, hdr, data, _CRLF_BYTES_ []byte) {
	if err := nc.bw.appendBufs(mh, hdr, data, _CRLF_BYTES_); err != nil {
	}
}

func receive(m *Msg, mf func(*Msg) *Msg, mcb func(*Msg)) {
	if mf != nil {
		if m = mf(m); m != nil {
			mcb(m)
		}
	}
}
`,
	})
	out, err := goWithShim(t, dir, nil, "build", "-o", "program")
	if err != nil || !strings.Contains(out, module+" is built without hooks") {
		t.Errorf("%v\n%s", err, out)
	}
}
