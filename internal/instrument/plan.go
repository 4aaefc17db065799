package instrument

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A plan says how much of the shim one run of the go command adds.
type plan struct {
	LibraryOnly bool     // the runtime is not edited, and no code is rewritten
	Unhooked    []string // the modules that get no hooks, or standardHooks
}

// standardHooks names those of the standard library, on which all others depend.
const standardHooks = "net/http"

func (p plan) hooks(module string) bool {
	return !slices.Contains(p.Unhooked, module) && !slices.Contains(p.Unhooked, standardHooks)
}

// An obstacle is what only a tool can find out: that the plan will not do. The tool leaves it in a
// folder and fails, and the Builder tries a smaller plan.
type obstacle struct {
	Hooks   string // if set, the hooks that do not compile
	Package string // otherwise the package that needs a library-only build, or "" if all do
	Reason  string // as it would follow "because"
}

// report leaves o for the Builder, and returns the tool's error.
func (o obstacle) report() error {
	f, err := os.CreateTemp(os.Getenv(envObstacles), "")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(o), f.Close()); err != nil {
		return err
	}
	return fmt.Errorf("trying again with less instrumentation, because %s", o.Reason)
}

func readObstacles(dir string) ([]obstacle, error) {
	entries, err := os.ReadDir(dir)
	all := make([]obstacle, len(entries))
	for i, e := range entries {
		err = errors.Join(err, readJSON(filepath.Join(dir, e.Name()), &all[i]))
	}
	slices.SortFunc(all, func(a, b obstacle) int { return strings.Compare(a.Reason, b.Reason) })
	return all, err
}
