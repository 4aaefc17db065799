package main

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"reprise.dev/reprise/test/programs"
)

// A suite is a package in test whose tests start fleets. Each of its tests is a job.
type suite struct {
	name string
	tags string
	only []string // if not empty, the tests that belong to this tier
	// tiny lists the tests that run again, on a reprise whose thresholds are shrunk. See package threshold.
	tiny []string
	// allTiny runs every test so, and in no other way.
	allTiny bool
}

const tinyPrefix = "tiny-"

func (s suite) dir() string { return filepath.Join("test", s.name) }

// declares reports whether the suite's source has a test, so that choosing one builds no other suite.
func (s suite) declares(test string) bool {
	files, _ := filepath.Glob(filepath.Join(s.dir(), "*_test.go")) // the pattern is good
	return slices.ContainsFunc(files, func(file string) bool {
		source, _ := os.ReadFile(file) // the build will say if it cannot be read
		return strings.Contains(string(source), "\nfunc "+test+"(")
	})
}

// build makes the suite's test binary and its programs under a folder that has reprise, and returns its tests.
func (s suite) build(ctx context.Context, folder string, cores []int) ([]job, result) {
	own := filepath.Join(folder, s.name)
	binary, env := own+".test", []string{programs.Variable + "=" + own}
	// Listing the tests runs TestMain, which builds the programs.
	script := `mkdir "$1"; ln "$1/../reprise" "$1"; go test -c -trimpath -tags "$2" -o "$1.test"; "$1.test" -test.list ^Test`
	if s.allTiny || len(s.tiny) > 0 {
		script += `; cp -al "$1" "$1.tiny"; rm "$1.tiny/reprise"; go -C ../.. build -trimpath -buildvcs=false -tags tiny -o "$1.tiny/reprise" ./cmd/reprise`
	}
	r := job{name: "build-" + s.name, dir: s.dir(), env: env, command: []string{"sh", "-ec", script, "sh", own, s.tags}}.run(ctx, cores)
	if r.err != nil {
		return nil, r
	}
	var listed []string
	for line := range strings.Lines(string(r.output)) {
		if strings.HasPrefix(line, "Test") {
			listed = append(listed, strings.TrimSpace(line))
		}
	}
	r.output = nil
	for _, test := range s.only {
		if !slices.Contains(listed, test) {
			r.err = errNoSuch(test)
		}
	}
	var jobs []job
	for _, test := range listed {
		name := s.name + "/" + test
		command := []string{binary, "-test.run=^" + test + "$", "-test.timeout=20m", "-test.parallel=2", "-test.paniconexit0"}
		j := job{name: name, cores: cmp.Or(coresOf[name], usualCores), dir: s.dir(), command: command, env: env, offline: true}
		if !s.allTiny && (len(s.only) == 0 || slices.Contains(s.only, test)) {
			jobs = append(jobs, j)
		}
		if s.allTiny || slices.Contains(s.tiny, test) {
			j.name, j.env = tinyPrefix+name, []string{programs.Variable + "=" + own + ".tiny"}
			jobs = append(jobs, j)
		}
	}
	return jobs, r
}
