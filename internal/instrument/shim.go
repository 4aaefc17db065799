package instrument

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/shim"
)

// The shim's packages have one import path in this module, and another in a service.
const (
	shimPrefix  = "reprise.dev/reprise/internal/shim/"
	addedPrefix = "internal/reprise/"
)

// A fileSet is the contents of files, by their paths.
type fileSet map[string][]byte

// Guests are kept out of ordinary builds by a tag. Swapping it for one that always holds leaves the service's own tags alone.
var (
	guestTag       = regexp.MustCompile(`(?m)^(//go:build .*)\breprise\b`)
	libraryOnlyTag = regexp.MustCompile(`(?m)^(//go:build .*)\brepriselibrary\b`)
)

// hookedPackage matches the standard packages whose guests are the same in both kinds of build.
var hookedPackage = regexp.MustCompile(`^(context|crypto/tls|net/.*)$`)

// admits reports whether the tag "reprise" holds for a guest file.
func (p plan) admits(file string) bool {
	if !isStandard(file) || hookedPackage.MatchString(path.Dir(file)) || file == "net/reprise_preamble.go" {
		return p.hooks(standardHooks)
	}
	return !p.LibraryOnly
}

// shimFiles returns the files that the shim adds, each under its package's import path.
func shimFiles(p plan) (fileSet, error) {
	files := fileSet{}
	err := fs.WalkDir(shim.Source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.Name() == "testdata" {
			return fs.SkipDir
		}
		isSource := slices.Contains([]string{".go", ".s", ".h"}, path.Ext(name)) && !strings.HasSuffix(name, "_test.go")
		if entry.IsDir() || !isSource || path.Dir(name) == "." {
			return nil
		}
		src, err := shim.Source.ReadFile(name)
		target, isGuest := strings.CutPrefix(name, "guest/")
		if !isGuest {
			target = addedPrefix + name
		}
		src = bytes.ReplaceAll(src, []byte(shimPrefix), []byte(addedPrefix))
		if p.admits(target) {
			src = guestTag.ReplaceAll(src, []byte("${1}gc"))
		}
		if p.LibraryOnly {
			src = libraryOnlyTag.ReplaceAll(src, []byte("${1}gc"))
		}
		files[target] = src
		return err
	})
	return files, err
}

// isStandard reports whether a file's path is in the standard library rather than in a module.
func isStandard(file string) bool {
	root, _, _ := strings.Cut(file, "/")
	return !strings.Contains(root, ".")
}

// hash returns a short name that depends on every path and every byte.
func (s fileSet) hash() string {
	h := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(s)) {
		h.Write(fmt.Appendf(nil, "%q %d\n", name, len(s[name])))
		h.Write(s[name])
	}
	return fmt.Sprintf("%.12x", h.Sum(nil))
}
