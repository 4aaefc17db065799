package instrument

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/instrument/edits"
)

// An overlay is the file that go's -overlay flag names.
type overlay struct{ Replace map[string]string }

// readOverlay reads the user's own overlay, if any, and makes its paths absolute.
func readOverlay(dir, name string) (map[string]string, error) {
	replace := map[string]string{}
	if name == "" {
		return replace, nil
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	absolute := func(p string) string {
		if p == "" || filepath.IsAbs(p) { // "" deletes a file
			return p
		}
		return filepath.Join(dir, p)
	}
	data, err := os.ReadFile(absolute(name))
	if err != nil {
		return nil, fmt.Errorf("-overlay: %w", err)
	}
	var o overlay
	if err := json.Unmarshal(data, &o); err != nil {
		return nil, fmt.Errorf("-overlay: %s: %w", name, err)
	}
	for from, to := range o.Replace {
		replace[absolute(from)] = absolute(to)
	}
	return replace, nil
}

// prepareGoroot returns the GOROOT to build with, and the overlay that puts the shim into it.
// Both are kept in the user's cache folder, are named by their contents and never change.
func prepareGoroot(env goEnv, files fileSet, userOverlay map[string]string) (root, overlayFile string, err error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", "", err
	}
	cache = filepath.Join(cache, "reprise", "build")
	root, err = mirror(cache, env.GOROOT, files)
	if err != nil {
		return "", "", err
	}

	key := maps.Clone(files)
	key["the rest"] = fmt.Append(nil, root, userOverlay)
	dir := filepath.Join(cache, "overlay-"+key.hash())
	return root, filepath.Join(dir, "overlay.json"), createOnce(dir, func(draft string) error {
		o := overlay{Replace: map[string]string{}}
		for from, to := range userOverlay {
			if rest, ok := strings.CutPrefix(from, env.GOROOT+"/"); ok {
				from = filepath.Join(root, rest)
			}
			o.Replace[from] = to
		}
		for name, data := range files {
			o.Replace[filepath.Join(root, "src", name)] = filepath.Join(dir, name)
			if err := writeFile(filepath.Join(draft, name), data); err != nil {
				return err
			}
		}
		data, err := json.Marshal(o)
		if err != nil {
			return err
		}
		return writeFile(filepath.Join(draft, "overlay.json"), data)
	})
}

// standardFiles returns the files of the standard library that are edited. It fails if an edit does not fit.
func standardFiles(env goEnv, p plan, userOverlay map[string]string) (fileSet, error) {
	all := edits.Exact()
	if p.LibraryOnly {
		all = edits.LibraryOnly()
	}
	if p.hooks(standardHooks) {
		all = append(all, edits.Hooks()...)
	}
	all = slices.DeleteFunc(all, func(e edits.Edit) bool { return !e.Include(env.release()) })
	return applyAll(all, func(file string) []byte {
		name := filepath.Join(env.GOROOT, "src", file)
		src, _ := os.ReadFile(cmp.Or(userOverlay[name], name)) // an edit fails on a file that is missing
		return src
	})
}

// mirror returns a GOROOT made of links to the real one, plus a folder for each package
// that the shim adds. An overlay alone will not do: it may not touch a toolchain that lives in
// the module cache, and the assembler is run in a package's folder, which must therefore exist.
// Before Go 1.26 it must also hold a Go file, though that may be one which is ignored.
func mirror(cache, goroot string, files fileSet) (string, error) {
	// The path is in Go's cache keys, so it must not depend on what the shim's files hold.
	folders := fileSet{}
	for name := range files {
		if strings.HasPrefix(name, addedPrefix) {
			folders[path.Join("src", path.Dir(name), "_placeholder.go")] = nil
		}
	}
	links := fileSet{}
	for _, dir := range []string{".", "src", "src/internal"} {
		entries, err := os.ReadDir(filepath.Join(goroot, dir))
		if err != nil {
			return "", err
		}
		for _, e := range entries {
			if name := path.Join(dir, e.Name()); name != "src" && name != "src/internal" {
				links[name] = []byte(filepath.Join(goroot, name))
			}
		}
	}
	root := filepath.Join(cache, "goroot-"+folders.hash()[:8]+links.hash())
	return root, createOnce(root, func(draft string) error {
		for name := range folders {
			if err := writeFile(filepath.Join(draft, name), nil); err != nil {
				return err
			}
		}
		for name, target := range links {
			if err := os.Symlink(string(target), filepath.Join(draft, name)); err != nil {
				return err
			}
		}
		return nil
	})
}

// createOnce makes the folder dir unless it exists. Builds may race to do so, or be killed on
// the way, so it is filled under another name.
func createOnce(dir string, fill func(draft string) error) error {
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o777); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), ".draft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := fill(draft); err != nil {
		return err
	}
	if err := os.Rename(draft, dir); err != nil && !os.IsExist(err) {
		return err
	}
	return nil
}
