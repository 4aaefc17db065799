// Package instrument is `reprise build`: go build, with the shim added and no file of the
// service, of its modules or of Go itself changed on disk.
//
// The standard library is changed through an overlay, since the go command must see the new
// packages and imports. All else is changed on its way to the compiler and the assembler, by
// way of -toolexec, since an overlay cannot reach the module cache.
//
// A program that cannot take all of that gets a smaller plan: a library without its hooks, or
// a library-only build, which has no edits of the runtime and no rewritten code.
package instrument

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/version"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// releases are the releases of Go that the runtime's edits are known to fit.
var releases = []string{"go1.26", "go1.27"}

// oldestRelease is the first that can have a library-only build.
const oldestRelease = "go1.24"

// A Builder runs the go command with the shim in place.
type Builder struct {
	Tool           []string // a command that passes its further arguments to RunTool
	Env            []string
	Stdout, Stderr io.Writer
}

// Build is go build.
func (b Builder) Build(ctx context.Context, args []string) error { return b.run(ctx, "build", args) }

func (b Builder) run(ctx context.Context, verb string, args []string) error {
	line := parseCommandLine(args)
	env, err := b.goEnv(ctx, line.dir)
	if err != nil {
		return err
	}
	defaults := parseCommandLine(strings.Fields(env.GOFLAGS))
	if err := errors.Join(env.check(), line.check(defaults)); err != nil {
		return err
	}
	theirs, err := readOverlay(line.dir, line.value("overlay", defaults))
	if err != nil {
		return err
	}
	j := job{Builder: b, verb: verb, line: line, env: env, theirs: theirs, packages: b.list(ctx, line)}
	if reason := cmp.Or(line.needsLibraryOnly(defaults), env.needsLibraryOnly()); reason != "" {
		j.obstacles = []obstacle{{Reason: reason}}
	}
	j.obstacles = append(j.obstacles, cgoObstacles(j.packages, line.tags(defaults))...)
	return j.run(ctx)
}

func (b Builder) command(ctx context.Context, dir, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Env = dir, slices.Clone(b.Env)
	return cmd
}

// A goEnv describes the toolchain that the go command chooses for the service.
type goEnv struct {
	GOROOT, GOVERSION, GOOS, GOARCH, GOAMD64, GOFLAGS string
}

func (b Builder) goEnv(ctx context.Context, dir string) (env goEnv, err error) {
	cmd := b.command(ctx, dir, "go", "env", "-json", "GOROOT", "GOVERSION", "GOOS", "GOARCH", "GOAMD64", "GOFLAGS")
	cmd.Stderr = b.Stderr
	out, err := cmd.Output()
	if err != nil {
		return env, fmt.Errorf("building needs a working go command: %w", err)
	}
	return env, json.Unmarshal(out, &env)
}

// release returns the likes of "go1.26".
func (e goEnv) release() string {
	name, _, _ := strings.Cut(e.GOVERSION, " ") // experiments may follow
	return version.Lang(name)
}

func (e goEnv) check() error {
	switch {
	case version.Compare(e.release(), oldestRelease) < 0:
		return fmt.Errorf("%s is not supported; build with %s or later (GOTOOLCHAIN chooses)", e.GOVERSION, oldestRelease)
	case e.GOOS != "linux" || e.GOARCH != "amd64" && e.GOARCH != "arm64":
		return fmt.Errorf("%s/%s is not supported; build for linux/amd64 or linux/arm64", e.GOOS, e.GOARCH)
	}
	return nil
}

// needsLibraryOnly returns a reason if the toolchain or the target rules out an exact build.
func (e goEnv) needsLibraryOnly() string {
	switch {
	case e.GOARCH != "amd64":
		return "exact recording needs amd64, and this is for " + e.GOARCH
	case !slices.Contains(releases, e.release()):
		return fmt.Sprintf("exact recording needs %s, and this is %s", strings.Join(releases, " or "), e.GOVERSION)
	case e.GOAMD64 == "v4":
		return "GOAMD64=v4 needs AVX-512, which is hidden so that a recording replays on any server"
	}
	return ""
}

// quote joins words as the go command splits them, which knows quotes but no escapes.
func quote(words []string) string {
	var quoted []string
	for _, w := range words {
		mark := `'`
		if strings.Contains(w, mark) {
			mark = `"`
		}
		quoted = append(quoted, mark+w+mark)
	}
	return strings.Join(quoted, " ")
}

// writeFile writes a file, and the folders above it.
func writeFile(name string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	return os.WriteFile(name, data, 0o666)
}
