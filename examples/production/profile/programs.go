package profile

import (
	"context"
	"path/filepath"
	"slices"

	"reprise.dev/reprise/test/harness"
)

// Programs is the absolute path of a folder that holds a reprise binary of any release, and what Build adds.
type Programs string

// A Build is one binary that plays all of Larkspur's services.
type Build string

// The builds. All but Stock are recorded.
const (
	Stock Build = "production-stock"
	V1    Build = "production-v1"
	V2    Build = "production-v2"
	Fixed Build = "production-fixed" // it books no shipment twice
)

func (p Programs) path(name string) string { return filepath.Join(string(p), name) }

// Reprise is the path of the reprise binary.
func (p Programs) Reprise() string { return p.path("reprise") }

// Path is the path of a build.
func (p Programs) Path(b Build) string { return p.path(string(b)) }

// Build builds the profile's programs from the repository at root, with the folder's reprise binary.
func (p Programs) Build(ctx context.Context, root string) error {
	plain := filepath.Join(root, "examples/larkspur")
	source := filepath.Join(plain, "production")
	recorded := []string{source, p.Reprise(), "build", "-trimpath"}
	if describes(ctx, p.Reprise(), "build", "-level") { // 0.7 has no levels
		recorded = slices.Clip(append(recorded, "-level=exact"))
	}
	return harness.Build(ctx,
		[]string{plain, "go", "build", "-trimpath", "-o", string(p), "./cmd/larkspur-load", "./cmd/larkspur-topology"},
		[]string{source, "go", "build", "-trimpath", "-o", p.Path(Stock), "."},
		append(recorded, "-o", p.Path(V1), "."),
		append(recorded, "-o", p.Path(V2), "-ldflags", "-X main.version=v2", "."),
		append(recorded, "-o", p.Path(Fixed), "-ldflags", "-X main.version=fixed", "."))
}
