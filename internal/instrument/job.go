package instrument

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A job is one build. It gives each program the largest plan that its own packages allow.
type job struct {
	Builder
	verb      string
	line      commandLine
	env       goEnv
	theirs    map[string]string // the user's overlay
	packages  []listed
	obstacles []obstacle
}

// errNewObstacle says that an attempt has added to the job's obstacles.
var errNewObstacle = errors.New("the plan will not do")

func (j *job) run(ctx context.Context) error {
	for {
		exact, libraryOnly := j.split()
		if len(libraryOnly) > 0 && j.line.level == levelExact {
			return fmt.Errorf("-level=exact: %s cannot be recorded exactly, because %s", libraryOnly[0].ImportPath, j.reasons(libraryOnly[0]))
		}
		err := j.attempt(ctx, false, exact, len(libraryOnly) > 0)
		if err == nil {
			err = j.attempt(ctx, true, libraryOnly, len(exact) > 0)
		}
		if err == nil {
			j.explain(exact, libraryOnly)
		}
		if !errors.Is(err, errNewObstacle) {
			return err
		}
	}
}

// split divides the packages on the command line by the kind of build that they get.
func (j *job) split() (exact, libraryOnly []listed) {
	named := slices.DeleteFunc(slices.Clone(j.packages), func(p listed) bool { return p.DepOnly })
	if len(named) == 0 { // the go command will say why
		named = []listed{{ImportPath: "the program"}}
	}
	for _, p := range named {
		if j.reasons(p) == "" {
			exact = append(exact, p)
		} else {
			libraryOnly = append(libraryOnly, p)
		}
	}
	return exact, libraryOnly
}

// reasons says why a package needs a library-only build, if it does.
func (j *job) reasons(p listed) string {
	var all []string
	for _, o := range j.obstacles {
		if o.Hooks == "" && (o.Package == "" || strings.HasPrefix(o.Package, addedPrefix) || p.uses(o.Package)) {
			all = append(all, o.Reason)
		}
	}
	return strings.Join(all, ", and ")
}

// attempt builds some packages with one plan. If others get another, the go command is told of only these.
func (j *job) attempt(ctx context.Context, libraryOnly bool, packages []listed, hasOthers bool) error {
	line, hasOutput := j.line, j.line.value("o", commandLine{}) != ""
	if len(packages) == 0 || hasOthers && hasOutput && !slices.ContainsFunc(packages, listed.isMain) {
		return nil
	}
	if hasOthers {
		if err := line.narrow(packages); err != nil {
			return err
		}
	}
	p := plan{LibraryOnly: libraryOnly, Unhooked: slices.Sorted(maps.Keys(j.unhooked()))}
	edited, misfit := standardFiles(j.env, p, j.theirs)
	switch {
	case misfit == nil:
		return j.runGo(ctx, line, p, edited)
	case !libraryOnly:
		return j.add(obstacle{Reason: fmt.Sprintf("the edits do not fit this copy of %s (%v)", j.env.GOVERSION, misfit)})
	case p.hooks(standardHooks):
		return j.add(obstacle{Hooks: standardHooks, Reason: misfit.Error()})
	}
	return fmt.Errorf("this copy of %s is not supported; build with an unpatched release, or a newer reprise: %w", j.env.GOVERSION, misfit)
}

// narrow has a command line that names several packages name only some, and treat their output as it would have.
func (l *commandLine) narrow(packages []listed) error {
	output := l.value("o", commandLine{})
	l.packages = nil
	if output == "" {
		l.packages = []string{"-o", os.DevNull}
	} else if !strings.HasSuffix(output, "/") && output != os.DevNull {
		if !filepath.IsAbs(output) {
			output = filepath.Join(l.dir, output)
		}
		if info, err := os.Stat(output); err != nil || !info.IsDir() {
			return fmt.Errorf("cannot write multiple packages to non-directory %s", output)
		}
	}
	for _, p := range packages {
		l.packages = append(l.packages, p.ImportPath)
	}
	return nil
}

// unhooked has the reason for each set of hooks that is left out.
func (j *job) unhooked() map[string]string {
	reasons := map[string]string{}
	for _, o := range j.obstacles {
		if o.Hooks != "" {
			reasons[o.Hooks] = o.Reason
		}
	}
	return reasons
}

// add returns errNewObstacle if any of some obstacles changes the plans, and otherwise nil.
func (j *job) add(found ...obstacle) (err error) {
	for _, o := range found {
		if !slices.ContainsFunc(j.obstacles, func(old obstacle) bool { return old.Hooks == o.Hooks && old.Package == o.Package }) {
			j.obstacles, err = append(j.obstacles, o), errNewObstacle
		}
	}
	return err
}

func (j *job) runGo(ctx context.Context, line commandLine, p plan, edited fileSet) error {
	files, err := shimFiles(p)
	if err != nil {
		return err
	}
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return !isStandard(name) })
	maps.Copy(files, edited)
	root, overlay, err := prepareGoroot(j.env, files, j.theirs)
	if err != nil {
		return err
	}
	encodedPlan, err := json.Marshal(p)
	if err != nil {
		return err
	}
	obstacles, err := os.MkdirTemp("", "reprise-build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(obstacles)

	flags := []string{j.verb, "-overlay=" + overlay, "-toolexec=" + quote(j.Tool)}
	cmd := j.command(ctx, line.dir, filepath.Join(j.env.GOROOT, "bin", "go"), append(flags, line.without("overlay")...)...)
	cmd.Env = append(cmd.Env, "GOROOT="+root, "GOTOOLCHAIN=local", envMirror+"="+root, envGoroot+"="+j.env.GOROOT,
		envOverlay+"="+overlay, envPlan+"="+string(encodedPlan), envObstacles+"="+obstacles)
	if !p.LibraryOnly {
		cmd.Env = append(cmd.Env, "CGO_ENABLED=0")
	}
	cmd.Stdout, cmd.Stderr = j.Stdout, j.Stderr
	failure := cmd.Run()
	if failure == nil {
		return nil
	}
	found, err := readObstacles(obstacles)
	if err := errors.Join(err, j.add(found...)); err != nil {
		return err
	}
	return fmt.Errorf("go %s: %w", j.verb, failure)
}

// explain says what each program will lack.
func (j *job) explain(exact, libraryOnly []listed) {
	lines := caveats(j.packages, exact)
	unhooked := j.unhooked()
	for _, module := range slices.Sorted(maps.Keys(unhooked)) {
		lines = append(lines, withoutHooks(module, unhooked[module]))
	}
	for _, p := range libraryOnly {
		if !p.isMain() {
			continue
		}
		line := fmt.Sprintf("%s has a library-only build, because %s. It is recorded at the messages level: "+
			"the messages and output of its Go code can be searched and traced, but it cannot be replayed.", p.ImportPath, j.reasons(p))
		if p.uses("plugin") {
			line += " It loads only plugins that this release of reprise has built, with `reprise build -buildmode=plugin`."
		} else if strings.Contains(line, usesCgo) {
			line += " If it works without cgo, build it with CGO_ENABLED=0."
		}
		lines = append(lines, line)
	}
	for _, line := range lines {
		fmt.Fprintln(j.Stderr, "reprise:", line)
	}
}
