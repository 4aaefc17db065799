// Package fleet tests whole fleets from outside, as an operator would: through the reprise
// binary, signals and files. With -artifacts, each test's folder is kept.
package fleet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/test/harness"
)

// binaries is the folder of programs that TestMain builds.
var binaries string

func program(name string) string { return filepath.Join(binaries, name) }

func TestMain(m *testing.M) {
	var err error
	if binaries, err = os.MkdirTemp("", "reprise-fleet-"); err == nil {
		defer os.RemoveAll(binaries)
		err = build()
	}
	if err != nil {
		panic(err)
	}
	// The S3 server's only account, for it and for everything that calls it.
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "ROOT_ACCESS_KEY", "ROOT_SECRET_KEY"} {
		if err := os.Setenv(name, "larkspur"); err != nil {
			panic(err)
		}
	}
	// A fleet stops with this process, even if that is killed.
	if err := os.Setenv("REPRISE_OWNER", fmt.Sprint(os.Getpid())); err != nil {
		panic(err)
	}
	m.Run()
}

func build() error {
	const root, larkspur = "../..", "../../examples/larkspur"
	reprise := program("reprise")
	return harness.Build(context.Background(), [][]string{
		{root, "go", "build", "-trimpath", "-o", reprise, "./cmd/reprise"},
		{root, "go", "build", "-o", program("demo"), "./examples/demo"},
		{root + "/tools/s3", "go", "build", "-o", binaries + "/", "github.com/versity/versitygw/cmd/versitygw"},
		{larkspur, "go", "build", "-o", binaries + "/", "./cmd/larkspur-load", "./cmd/larkspur-topology"},
		{larkspur, reprise, "build", "-level=exact", "-o", program("larkspur"), "./cmd/larkspur"},
		{larkspur, reprise, "build", "-level=exact", "-o", program("larkspur-v2"), "-ldflags", "-X main.version=v2", "./cmd/larkspur"},
		{".", reprise, "build", "-level=exact", "-o", program("peer"), "./peer"},
		{".", "go", "build", "-o", program("peer-stock"), "./peer"},
		{".", reprise, "build", "-level=exact", "-o", program("gossip"), "./gossip"},
		{".", reprise, "build", "-level=exact", "-o", program("routes"), "./routes"},
		{".", reprise, "build", "-level=exact", "-o", program("witness"), "./witness"},
		{".", reprise, "build", "-level=exact", "-o", program("victim"), "./victim"},
		{".", reprise, "build", "-level=exact", "-o", program("eventloop"), "./eventloop"},
		{".", reprise, "build", "-level=exact", "-o", program("sharedport"), "./sharedport"},
		{"../conformance/programs", reprise, "build", "-level=exact", "-o", program("voter"), "./voter"},
	}...)
}

func (f *fleet) build(dir, name string, flags ...string) string {
	cmd := exec.Command(program("reprise"), "build", "-level=exact", "-o", f.path(name))
	cmd.Args = append(append(cmd.Args, flags...), "./"+name)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		f.Fatalf("%v\n%s", err, out)
	}
	return f.path(name)
}
