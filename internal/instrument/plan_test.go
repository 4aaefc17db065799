package instrument

import (
	"cmp"
	"debug/elf"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/test/needs"
)

func isLibraryOnly(t *testing.T, program string) bool {
	t.Helper()
	f, err := elf.Open(program)
	must.Do(t, err)
	defer f.Close()
	if IsStock(must.Get(os.ReadFile(program))) {
		t.Fatalf("%s has no shim", program)
	}
	return IsLibraryOnly(f)
}

func importing(pkg string) string { return strings.Replace(hello, "\n", "\nimport _ \""+pkg+"\"", 1) }

// The go command allows this directive anywhere, and purego uses it to call C without cgo.
const needingTheLoader = hello + "\n//go:cgo_import_dynamic _ _ \"libc.so.6\"\n"

func TestWhatCannotBeExactGetsALibraryOnlyBuild(t *testing.T) {
	proc := must.Get(os.ReadFile(filepath.Join(strings.TrimSpace(run(t, ".", "go", "env", "GOROOT")), "src/runtime/proc.go")))
	files := map[string]string{
		"go.mod":  goMod,
		"main.go": hello,

		"c/main.go":        "package main\n\n// char *hello() { return \"hello\"; }\nimport \"C\"\n\nfunc main() { print(C.GoString(C.hello())) }\n",
		"optional/c.go":    "package main\n\nimport \"C\"\n",
		"optional/main.go": hello,
		"boring/main.go":   "package main\n\nimport \"crypto/boring\"\n\nfunc main() { print(boring.Enabled()) }\n",
		"plugin/main.go":   importing("plugin"),
		"net/main.go":      importing("net"),
		"loader/main.go":   needingTheLoader,

		// Ticks add a variable of this name.
		"clash/main.go": hello + "\nvar _repriseFuel string\n\nfunc init() {\n\tfor _repriseFuel != \"\" {\n\t}\n}\n",

		"proc.txt":     strings.Replace(string(proc), "\tif haveSysmon {", "\tif (haveSysmon) {", 1),
		"patched.json": replacing(t, "runtime/proc.go", "proc.txt"),
	}
	const withC = "CGO_ENABLED=1"
	for _, c := range []struct{ env, args, reason, prints string }{
		{env: withC, args: "./c", reason: "service/c uses cgo"},
		{env: withC, args: "./optional", reason: "service/optional uses cgo"},
		{env: withC + " GOEXPERIMENT=boringcrypto", args: "./boring", reason: "crypto/internal/boring uses cgo", prints: "true"},
		{env: withC, args: "./plugin", reason: "plugin uses cgo"},
		{env: withC, args: "-tags netcgo ./net", reason: "net uses cgo"},
		{env: withC, args: "-ldflags=-linkmode=external", reason: "-linkmode=external"},
		{args: "./loader", reason: "it needs the dynamic loader for libc.so.6"},
		{args: "./clash", reason: "service/clash does not compile with Reprise's changes"},
		{args: "-buildmode=pie", reason: "-buildmode=pie"},
		{args: "-overlay=patched.json", reason: "the edits do not fit this copy of go1."},
	} {
		t.Run(c.args, func(t *testing.T) {
			t.Parallel()
			if c.env != "" {
				needs.Programs(t)
			}
			dir := tree(t, files)
			out, err := goWithShim(t, dir, strings.Fields(c.env), "build", strings.Fields("-o program "+c.args)...)
			if err != nil || !strings.Contains(out, "has a library-only build, because "+c.reason) || strings.Contains(out, "without hooks") {
				t.Fatalf("got %v\n%s\nwant %q", err, out, c.reason)
			}
			if got := run(t, dir, "./program"); got != cmp.Or(c.prints, "hello") || !isLibraryOnly(t, filepath.Join(dir, "program")) {
				t.Errorf("it printed %q, or its build is not library-only", got)
			}
		})
	}
}

func TestToolchainsAndTargets(t *testing.T) {
	const refused, exact = "refused", ""
	for env, want := range map[goEnv]string{
		{GOVERSION: "go1.23.12"}:                 refused,
		{GOVERSION: "go1.24.0"}:                  "this is go1.24.0",
		{GOVERSION: "go1.26.1 X:nogreenteagc"}:   exact,
		{GOVERSION: "go1.27rc1"}:                 exact,
		{GOVERSION: "go1.28.0"}:                  "this is go1.28.0",
		{GOVERSION: "go1.26.1", GOAMD64: "v4"}:   "GOAMD64=v4",
		{GOVERSION: "go1.26.1", GOARCH: "arm64"}: "this is for arm64",
	} {
		env.GOOS, env.GOARCH = "linux", cmp.Or(env.GOARCH, "amd64")
		got := env.needsLibraryOnly()
		if env.check() != nil {
			got = refused
		}
		if !strings.Contains(got, want) || want == exact && got != exact {
			t.Errorf("%+v: got %q, want %q", env, got, want)
		}
	}
}

func TestOnlyTheProgramThatNeedsItIsLibraryOnly(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{"go.mod": goMod, "cmd/plain/main.go": hello, "cmd/loader/main.go": needingTheLoader, "lib/lib.go": "package lib\n"})
	before := hashOfTree(t, dir)
	if out, err := goWithShim(t, dir, nil, "build", "./..."); err != nil || hashOfTree(t, dir) != before {
		t.Fatalf("with no -o, the build left a file or failed: %v\n%s", err, out)
	}
	if out, err := goWithShim(t, dir, nil, "build", "-o", "bin/", "./..."); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if isLibraryOnly(t, filepath.Join(dir, "bin/plain")) || !isLibraryOnly(t, filepath.Join(dir, "bin/loader")) {
		t.Error("a program has the other's kind of build")
	}
}

func TestTheServicesOwnErrorIsNotBlamedOnTheShim(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{"go.mod": goMod, "main.go": "package main\n\nfunc main() {\n\tfor {\n\t\tmissing()\n\t}\n}\n"})
	if out, err := goWithShim(t, dir, nil, "build"); err == nil || out != "# service\n./main.go:5:3: undefined: missing\n" {
		t.Errorf("got %v and %q", err, out)
	}
}

// This version has the place of every hook, and lacks a field that they use.
func TestThePlanLeavesOutHooksThatDoNotCompile(t *testing.T) {
	t.Parallel()
	const module = "github.com/nats-io/nats.go"
	dir := tree(t, map[string]string{
		"go.mod":      goMod + "require " + module + " v1.0.0\nreplace " + module + " => ./nats\n",
		"main.go":     importing(module),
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
	if err != nil || !strings.Contains(out, module+" is built without hooks") || isLibraryOnly(t, filepath.Join(dir, "program")) {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestTheBuildNamesALibraryThatGeneratesCode(t *testing.T) {
	t.Parallel()
	const module = "github.com/bytedance/sonic/loader"
	dir := tree(t, map[string]string{
		"go.mod":           goMod + "require " + module + " v0.1.0\nreplace " + module + " => ./loader\n",
		"main.go":          importing(module),
		"loader/go.mod":    "module " + module + "\n",
		"loader/loader.go": "package loader\n",
	})
	if out, err := goWithShim(t, dir, nil, "build"); err != nil || !strings.Contains(out, "github.com/bytedance/sonic generates machine code") {
		t.Errorf("%v\n%s", err, out)
	}
}
