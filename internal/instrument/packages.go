package instrument

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
)

// A listed is one package, as go list describes it.
type listed struct {
	ImportPath, Name string
	DepOnly          bool
	Deps, CgoFiles   []string
}

func (p listed) uses(pkg string) bool { return p.ImportPath == pkg || slices.Contains(p.Deps, pkg) }

func (p listed) isMain() bool { return p.Name == "main" }

// list returns the packages that go build would compile. If they cannot be listed there are none, and the build says what is wrong.
func (b Builder) list(ctx context.Context, line commandLine) (all []listed) {
	args := []string{"list", "-e", "-deps", "-json=ImportPath,Name,DepOnly,Deps,CgoFiles", "-pgo=off"}
	out, _ := b.command(ctx, line.dir, "go", append(args, line.without("o", "json", "n", "x", "pgo")...)...).Output()
	for decoder := json.NewDecoder(bytes.NewReader(out)); ; {
		var p listed
		if decoder.Decode(&p) != nil {
			return all
		}
		all = append(all, p)
	}
}

// pureGoFallbacks are the standard packages that have a complete implementation without cgo, and how that differs.
var pureGoFallbacks = map[string]string{
	"net":     "names are looked up by Go's own resolver, and not by the C library's NSS modules",
	"os/user": "users and groups come from /etc/passwd and /etc/group alone",
}

// cgoObstacles returns an obstacle for each package that uses cgo. Some build without it and then fail, or behave otherwise,
// so only those in pureGoFallbacks are taken not to need it.
func cgoObstacles(all []listed, tags []string) (found []obstacle) {
	for _, p := range all {
		switch pkg := p.ImportPath; {
		case len(p.CgoFiles) == 0, pkg == "runtime/cgo": // that is there only because another package is
		case pureGoFallbacks[pkg] == "", pkg == "net" && slices.Contains(tags, "netcgo"):
			found = append(found, obstacle{Package: pkg, Reason: pkg + usesCgo})
		}
	}
	return found
}

const usesCgo = " uses cgo"

// codeGenerators are the packages that are known to run machine code which they make at run time, and how to avoid that.
var codeGenerators = []struct{ pkg, library, remedy string }{
	{"github.com/bytedance/sonic/loader", "github.com/bytedance/sonic", "use encoding/json, or leave out the build tag that chooses sonic"},
	{"github.com/cloudwego/frugal/internal/jit/loader", "github.com/cloudwego/frugal", "use a version of it that has no JIT"},
	{"github.com/tetratelabs/wazero/internal/engine/wazevo", "github.com/tetratelabs/wazero", "use wazero.NewRuntimeConfigInterpreter"},
}

// caveats says what an exact build of some programs does otherwise than go build, and what will keep them from being exact.
func caveats(all, programs []listed) (lines []string) {
	used := func(pkg string) bool {
		return slices.ContainsFunc(programs, func(p listed) bool { return p.uses(pkg) })
	}
	for _, p := range all {
		if difference := pureGoFallbacks[p.ImportPath]; difference != "" && len(p.CgoFiles) > 0 && used(p.ImportPath) {
			lines = append(lines, "building without cgo, as CGO_ENABLED=0 does: "+difference)
		}
	}
	for _, g := range codeGenerators {
		if used(g.pkg) {
			lines = append(lines, fmt.Sprintf("%s generates machine code at run time. From when it does, the process is recorded "+
				"at the messages level, and cannot be replayed. For exact recording, %s.", g.library, g.remedy))
		}
	}
	return lines
}
