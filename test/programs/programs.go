// Package programs builds the programs that a package's tests run.
//
// Under test/run each test is a process of its own. They share one folder, which the first process fills.
// Under a plain go test the folder is temporary.
package programs

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// Variable names the shared folder. A program that is already there is not built again.
const Variable = "REPRISE_TEST_PROGRAMS"

// A Program is a file to build.
type Program struct {
	name, dir string
	args      []string
	recorded  bool
}

// Stock is a program that go build makes in a folder, with some arguments.
func Stock(name, dir string, args ...string) Program { return Program{name, dir, args, false} }

// Recorded is one that reprise build makes. The build fails if it cannot be recorded exactly.
func Recorded(name, dir string, args ...string) Program { return Program{name, dir, args, true} }

// Reprise is the reprise binary of the repository at root.
func Reprise(root string) Program { return Stock("reprise", root, "./cmd/reprise") }

// Build builds a program into a folder, unless it is there. A recorded one needs Reprise to be there.
func (p Program) Build(ctx context.Context, folder string) error {
	path := filepath.Join(folder, p.name)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	command := []string{"go", "build"}
	if p.recorded {
		command = []string{filepath.Join(folder, "reprise"), "build", "-level=exact"}
	}
	// With -trimpath, the build cache serves every checkout.
	return harness.Build(ctx, slices.Concat([]string{p.dir}, command, []string{"-trimpath", "-buildvcs=false", "-o", path}, p.args))
}

// With calls run with a folder that holds reprise and some other programs. It is for the TestMain of a package
// in test, and panics if a build fails.
func With(all []Program, run func(folder string)) {
	folder := os.Getenv(Variable)
	if folder == "" {
		var err error
		if folder, err = os.MkdirTemp("", "reprise-programs-"); err != nil {
			panic(err)
		}
		defer os.RemoveAll(folder)
	}
	if err := buildAll(context.Background(), folder, all); err != nil {
		panic(err)
	}
	run(folder)
}

func buildAll(ctx context.Context, folder string, all []Program) error {
	if err := Reprise("../..").Build(ctx, folder); err != nil {
		return err
	}
	// The first recorded program is built before the others, or each would compile the edited standard library.
	if first := slices.IndexFunc(all, func(p Program) bool { return p.recorded }); first >= 0 {
		if err := all[first].Build(ctx, folder); err != nil {
			return err
		}
	}
	var builds errgroup.Group
	for _, p := range all {
		builds.Go(func() error { return p.Build(ctx, folder) })
	}
	return builds.Wait()
}
