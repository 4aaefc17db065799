// Package needs marks the tests that plain `make test` leaves out, since it may rely only on Go and make.
package needs

import (
	"os"
	"path/filepath"
	"testing"
)

// Programs is for a test that runs a program which .ci/run installs, such as Chromium or PostgreSQL.
// It skips the test unless REPRISE_TEST_FULL is set. If that is set, a missing program is a failure.
func Programs(t testing.TB) {
	t.Helper()
	if os.Getenv("REPRISE_TEST_FULL") == "" {
		t.Skip("it needs the programs that .ci/run installs; set REPRISE_TEST_FULL=1 to run it")
	}
}

// OlderGo returns the folder of the go command for each older release that .ci/run has installed, such as "go1.24".
func OlderGo() map[string]string {
	folders := map[string]string{}
	for _, prefix := range filepath.SplitList(os.Getenv("REPRISE_TEST_OLDER_GO")) {
		folders[filepath.Base(prefix)] = filepath.Join(prefix, "bin")
	}
	return folders
}

// MongoDB is the folder in which .ci/run installs mongod.
const MongoDB = "/opt/mongodb/bin"
