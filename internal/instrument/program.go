package instrument

import (
	"bytes"
	"debug/buildinfo"
	"debug/elf"
	"slices"
)

// IsStock reports whether an executable is a Go program that was built without the shim.
func IsStock(program []byte) bool {
	f, notELF := elf.NewFile(bytes.NewReader(program))
	_, err := buildinfo.Read(bytes.NewReader(program))
	return err == nil && notELF == nil && !hasFunction(f, "runtime.repriseAsk")
}

// IsLibraryOnly reports whether an executable has a library-only build.
func IsLibraryOnly(f *elf.File) bool { return hasFunction(f, "runtime.repriseRelay") }

// hasFunction looks where even a stripped program names its functions. Any string elsewhere might be the program's own.
func hasFunction(f *elf.File, name string) bool {
	sections := []string{".gopclntab", ".data.rel.ro.gopclntab", ".data.rel.ro"} // the last two are for -buildmode=pie before Go 1.26
	i := slices.IndexFunc(sections, func(s string) bool { return f.Section(s) != nil })
	if i < 0 {
		return false
	}
	table, _ := f.Section(sections[i]).Data() // one that cannot be read names nothing
	return bytes.Contains(table, []byte(name))
}
