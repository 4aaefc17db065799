package instrument

import (
	"debug/elf"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var uncheckedLinks = regexp.MustCompile(`^--?checklinkname=(?i:0|f|false)$`)

// link runs the linker. In an exact build it then checks and changes the output.
func (t *toolRun) link() error {
	if os.Getenv("GOROOT") != "" { // -trimpath empties it
		if err := os.Setenv("GOROOT", os.Getenv(envGoroot)); err != nil {
			return err
		}
	}
	if t.LibraryOnly {
		return t.linkWithC()
	}
	if slices.ContainsFunc(t.args, uncheckedLinks.MatchString) {
		t.args = slices.Insert(t.args, 1, "-X=runtime.repriseUncheckedLinks=true")
	}
	complaint, err := try(t.args)
	if strings.Contains(complaint, "nosplit stack") || strings.Contains(complaint, "runtime.reprise") {
		return obstacle{Package: t.importPath(), Reason: "it does not link with the runtime's edits (" + firstLine(complaint) + ")"}.report()
	}
	fmt.Fprint(os.Stderr, complaint)
	if err != nil {
		return err
	}
	switch reason, err := needsLoader(t.flag("-o")); {
	case err != nil:
		return err
	case reason != "":
		return obstacle{Package: t.importPath(), Reason: reason}.report()
	}
	return bindGoroutineLocals(t.flag("-o"))
}

//go:embed wrappers.c.txt
var wrappers []byte

// linkWithC links a library-only build. If Go's linker hands it to C's, that also wraps the functions by which C code
// installs a seccomp filter, opens a file or connects. A toolchain that cannot do so links it as it is.
func (t *toolRun) linkWithC() error {
	mode, flags := "exe", ""
	for i, arg := range t.args {
		name, value, joined := strings.Cut(strings.TrimLeft(arg, "-"), "=")
		if !joined && i+1 < len(t.args) {
			value = t.args[i+1]
		}
		switch name {
		case "buildmode":
			mode = value
		case "extldflags":
			flags = value
		}
	}
	source := filepath.Join(filepath.Dir(t.flag("-o")), "reprise_wrappers.c")
	if mode != "exe" && mode != "pie" || strings.Contains(source, "'") || os.WriteFile(source, wrappers, 0o600) != nil {
		return t.exec()
	}
	// Go's linker tries flags out on an empty program, and would pass those that begin with -Wl to it.
	// Debug information would name the temporary folder.
	flags += " -fPIC -g0 '" + source + "'"
	for function := range strings.FieldsSeq("syscall prctl seccomp_load open open64 fopen fopen64 connect") {
		flags += " -Xlinker --wrap=" + function
	}
	printed, err := try(slices.Insert(slices.Clone(t.args), len(t.args)-1, "-extldflags="+flags))
	if err != nil {
		return t.exec()
	}
	fmt.Fprint(os.Stderr, printed)
	return nil
}

// needsLoader returns a reason if a program needs the dynamic loader. Code that the loader brings in makes its own
// system calls and keeps its own memory, so it cannot be replayed.
func needsLoader(program string) (reason string, err error) {
	f, err := elf.Open(program)
	if err != nil {
		return "", err
	}
	defer f.Close()
	if !slices.ContainsFunc(f.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP || p.Type == elf.PT_DYNAMIC }) {
		return "", nil
	}
	libraries, err := f.ImportedLibraries()
	reason = "it needs the dynamic loader"
	if len(libraries) > 0 {
		reason += " for " + strings.Join(libraries, ", ")
	}
	return reason, err
}
