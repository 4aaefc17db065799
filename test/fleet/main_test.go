// Package fleet tests whole fleets from outside, as an operator would: through the reprise
// binary, signals and files. With -artifacts, each test's folder is kept.
package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/test/programs"
)

// binaries is the folder of programs that TestMain builds.
var binaries string

func program(name string) string { return filepath.Join(binaries, name) }

const larkspurSource = "../../examples/larkspur"

var fleetPrograms = []programs.Program{
	programs.Stock("demo", "../../examples/demo", "."),
	programs.Stock("versitygw", "../../tools/s3", "github.com/versity/versitygw/cmd/versitygw"),
	programs.Stock("larkspur-load", larkspurSource, "./cmd/larkspur-load"),
	programs.Stock("larkspur-topology", larkspurSource, "./cmd/larkspur-topology"),
	programs.Stock("peer-stock", ".", "./peer"),
	programs.Recorded("larkspur", larkspurSource, "./cmd/larkspur"),
	programs.Recorded("larkspur-v2", larkspurSource, "-ldflags=-X main.version=v2", "./cmd/larkspur"),
	programs.Recorded("peer", ".", "./peer"),
	programs.Recorded("job", ".", "./job"),
	programs.Stock("job-stock", ".", "./job"),
	programs.Recorded("job-messages", ".", "-level=messages", "./job"),
	programs.Recorded("gossip", ".", "./gossip"),
	programs.Recorded("routes", ".", "./routes"),
	programs.Recorded("segments", ".", "./segments"),
	programs.Recorded("witness", ".", "./witness"),
	programs.Recorded("victim", ".", "./victim"),
	programs.Recorded("eventloop", ".", "./eventloop"),
	programs.Recorded("sharedport", ".", "./sharedport"),
	programs.Recorded("voter", "../conformance/programs", "./voter"),
}

func TestMain(m *testing.M) {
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
	programs.With(fleetPrograms, func(folder string) {
		binaries = folder
		m.Run()
	})
}

// build builds a program for one test, which under test/run has few cores and cannot download a module.
func (f *fleet) build(dir, name string, flags ...string) string {
	cmd := exec.Command(program("reprise"), "build", "-level=exact", "-trimpath", "-o", f.path(name))
	cmd.Args = append(append(cmd.Args, flags...), "./"+name)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		f.Fatalf("%v\n%s", err, out)
	}
	return f.path(name)
}
