package instrument

import (
	"debug/elf"
	"fmt"
	"os"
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
		return t.exec()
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
