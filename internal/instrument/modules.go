package instrument

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/instrument/edits"
)

// hookModule returns the files of a module's package that edits change, and those that join it.
//
// A library's packages are compiled one at a time, and their hooks call each other. So each tries the edits of them
// all, on the module's folder, and they come to the same decision.
func (t *toolRun) hookModule(pkg string, files fileSet) (changed, guests fileSet, err error) {
	changed, guests = fileSet{}, fileSet{}
	i := slices.IndexFunc(edits.Libraries, func(l edits.Library) bool { return strings.HasPrefix(pkg+"/", l.Module+"/") })
	if i < 0 || len(files) == 0 || !t.hooks(edits.Libraries[i].Module) {
		return changed, guests, nil
	}
	library := edits.Libraries[i]
	inputs := map[string]string{}
	for name := range files {
		inputs[path.Join(pkg, filepath.Base(name))] = name
	}
	root := strings.TrimSuffix(filepath.Dir(slices.Min(slices.Collect(maps.Keys(files)))), strings.TrimPrefix(pkg, library.Module))
	source := func(file string) []byte {
		if name, isInput := inputs[file]; isInput {
			return files[name]
		}
		src, _ := os.ReadFile(root + strings.TrimPrefix(file, library.Module)) // an edit fails on a file that is missing
		return src
	}
	all, omitted := library.Hooks(source)
	if !slices.ContainsFunc(all, func(e edits.Edit) bool { return path.Dir(e.File) == pkg }) {
		return changed, guests, nil
	}
	// From Go 1.27 on, build constraints replace x/net's HTTP/2 with that of net/http, which has its own hooks.
	if slices.ContainsFunc(all, func(e edits.Edit) bool {
		return path.Dir(e.File) == pkg && inputs[e.File] == "" && source(e.File) != nil
	}) {
		return changed, guests, nil
	}

	edited, err := applyAll(all, source)
	if err != nil {
		_, err = fmt.Fprintln(os.Stderr, "reprise:", withoutHooks(library.Module, err.Error()))
		return changed, guests, err
	}
	for file, src := range edited {
		if name, isInput := inputs[file]; isInput {
			changed[name] = src
		}
	}
	t.hooked = library.Module
	guests, err = shimFiles(t.plan)
	maps.DeleteFunc(guests, func(name string, _ []byte) bool { return path.Dir(name) != pkg || slices.Contains(omitted, name) })
	return changed, guests, err
}

// withoutHooks says what is missing if a module, or the standard library, is built without its hooks.
func withoutHooks(module, cause string) string {
	library := edits.Library{Module: "Go", Known: oldestRelease + " to " + releases[len(releases)-1], Loss: "HTTP and gRPC calls, which TLS hides,"}
	if i := slices.IndexFunc(edits.Libraries, func(l edits.Library) bool { return l.Module == module }); i >= 0 {
		library = edits.Libraries[i]
	}
	return fmt.Sprintf("this version of %s is built without hooks, which are known to fit %s. It is recorded as usual, but %s "+
		"show only as reads and writes, no fault can pick one, and their handlers may see a Reprise-Tag header. The cause: %s",
		library.Module, library.Known, library.Loss, cause)
}

func applyAll(all []edits.Edit, source edits.Source) (edited fileSet, err error) {
	edited = fileSet{}
	for _, e := range all {
		if edited[e.File] == nil {
			edited[e.File] = source(e.File)
		}
		if edited[e.File], err = e.Apply(edited[e.File]); err != nil {
			return nil, err
		}
	}
	return edited, nil
}
