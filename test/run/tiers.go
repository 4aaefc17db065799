package main

import (
	"fmt"
	"math/rand/v2"
	"os"
)

var tiers = map[string]func() plan{"check": check, "test": test, "full": full, "soak": soak}

// eachModule runs a command in every module of the project's own code. Test programs and pinned tools are not among them.
func eachModule(command string) string {
	return `failed=0
for module in $(find . -name go.mod -not -path '*/testdata/*' -not -path './tools/*' | sort); do
	(cd "$(dirname "$module")" && ` + command + `) || failed=1
done
exit $failed`
}

// unitTests runs the tests of all packages but those that match a pattern, and those that have steps of their own.
func unitTests(except string) string {
	return eachModule(`packages=$(go list ./... | grep -Ev '/test/(simulation|conformance|fleet|verdicts|releases)$|/promises$|` + except + `' || true) &&
		{ test -z "$packages" || go test -timeout 30m $packages; }`)
}

// Tests that are run only on request must still compile.
const everyTag = "root,knownissues,knownfaults,planted,measure"

var (
	vet  = step{"vet", eachModule("go vet -unsafeptr=false -tags " + everyTag + " ./...")}
	lint = step{"lint", "make -s lint"}

	// The race detector needs cgo. It cannot run the shim, whose memory is not Go's.
	race = step{"race", `if ! command -v "$(go env CC)" >/dev/null; then echo "not run: there is no C compiler"; exit; fi
CGO_ENABLED=1 go test -race -timeout 30m ./internal/connlimit ./internal/metrics ./internal/parallel ./internal/window/... \
	./internal/host/spool ./internal/store/client ./internal/store/disk ./internal/store/pack ./internal/store/archive ./internal/store/retention`}
)

// The simulation has its own clock, so it can give way to all other steps.
func simulation(flags string) step {
	return step{"simulation", "nice -n 19 go test -timeout 80m ./test/simulation " + flags}
}

// The steps from here on build what they test, which Go's test cache cannot see, so they pass -count 1.
// With no package named, go test writes each failure to the step's file as it happens.

func conformance(name, flags string) step {
	return step{name, "go -C test/conformance test -timeout 40m -count 1 -parallel $((CORES / 2 + 2)) " + flags}
}

var (
	// The example's own tests demand that a steady load meets no timeout, so no compiler may share their cores.
	larkspur   = step{"larkspur", "go -C examples/larkspur test -timeout 30m"}
	releases   = step{"releases", "go test -timeout 30m -count 1 ./test/releases"}
	kubernetes = step{"kubernetes", `if [ "$(id -u)" != 0 ]; then echo "not run: it needs root"; exit; fi
go -C test/kubernetes test -timeout 30m -count 1 -v -tags root`}
	verdicts = step{"verdicts", "go test -timeout 30m -count 1 -parallel $((CORES / 16 + 1)) ./test/verdicts"}
)

func fleets(name, flags string) step {
	return step{name, "go -C test/fleet test -timeout 60m -count 1 -parallel $((CORES / 5 + 1)) " + flags}
}

func promises(name, flags string) step {
	return step{name, "go -C test/promises test -timeout 0 -count 1 -parallel $((CORES / 8 + 1)) " + flags}
}

// asRoot adds the tests that make namespaces or change users.
func asRoot() string {
	if os.Geteuid() != 0 {
		fmt.Println("The tests that need root are left out.")
		return ""
	}
	return "-tags root"
}

// check leaves out the packages whose tests build services, or run nodes for many seconds.
func check() plan {
	const slow = `/test/deploy$|/larkspur|/bench|/internal/(cli|web|instrument|replay|query/(inspect|export)|host/agent|store/(catalog|recorder))$`
	return plan{{{vet}, {{"short", unitTests(slow)}}}}
}

// test needs only Go and make.
func test() plan {
	return plan{
		{{{"unit", unitTests(`/test/deploy$|/larkspur$`)}}, {conformance("conformance", "")}, {vet, lint, race, releases}, {simulation("")}},
		{{larkspur, fleets("fleet", "-run "+named(fewFleets...))}},
	}
}

// fewFleets go from recording, through faults, to a replay and a rerun.
var fewFleets = []string{"TestADelayDoubleBooksLiveAsInARerun", "TestWhyAgreesWithTheServicesOwnVectorClocks", "TestSealIsRememberedAcrossACutLink"}

// loadedFleets demand an exact window or a verdict of services that must work off a backlog. A service that
// is short of CPU then rightly leaves exact recording, so no other test's replay may share their cores. The longest come first.
var loadedFleets = []string{
	"TestStormLosesNothing", "TestThePageLeadsFromAShipmentToItsCause", "TestRecordersComeAndGoUnderLoad", "TestRerunAcrossKillsAndACut",
	"TestPausedProcessHoldsNothingUp", "TestARerunCrossesRealProxies", "TestPeerKilledBehindACutCausesNoStorm", "TestCutLinkLosesNothing",
	"TestARerunOfAnOverloadSaysSo",
}

// full has everything that test has, and what needs root or the programs that .ci/run installs.
func full() plan {
	// These need the machine to themselves. The storm demands exact time at ten times its usual load.
	const large, storm = "TestLargeFleetReplaysAcrossKillsAndADeploy", "TestStorm"
	useOtherPrograms()
	root := asRoot()
	return plan{
		{
			{conformance("conformance", root), conformance("conformance-next", "-go go1.27.3 -grpc v1.81.1")},
			{{"unit", unitTests("/larkspur$")}},
			{vet, lint, race, releases},
			{simulation("-seeds 2048")},
		},
		{
			{fleets("fleet", root+" -skip "+named(append(loadedFleets, large)...))},
		},
		onOwnCores(allowedCores(), loadedFleets, root),
		{
			{promises("promises", root+" -skip "+named(storm))},
			{verdicts, {"demo", "make -s demo ARGS=-page=false"}},
		},
		{{larkspur, fleets("large-fleet", root+" -run "+named(large)), promises("storm", "-run "+named(storm))}},
		{{kubernetes}},
	}
}

// soak looks for new bugs, so its seeds are fresh. It also checks that the tests can see planted ones.
func soak() plan {
	useOtherPrograms()
	seed := 10_000 + rand.IntN(900_000) // the simulation keeps those from a million up for its other modes
	fmt.Println("The seeds begin at", seed)
	return plan{{{
		simulation(fmt.Sprintf("-count 1 -first %d -seeds 3000 -astray 1000 -changing 300", seed)),
		conformance("racy-programs", "-run TestSoak -rounds 1000"),
		conformance("offloaded-programs", "-run 'TestSoak|TestExact|TestOutgrowing' -rounds 1000 -timeout 0 -record=--offload=always"),
		conformance("library-only-programs", "-run 'TestLibraryOnlyPrograms|OnARM64' -library-only -arm64"),
		promises("long-promises", fmt.Sprintf("-long 10m -seed %d", seed)),
		promises("crowded-promises", fmt.Sprintf("-parallel $((CORES / 6 + 1)) -seed %d", seed)),
		fleets("runbook", "-run TestTheRunbook -runbook"),
		{"known-issues", "go run ./test/known"},
		promises("known-faults", "-tags knownfaults -run Known"),
		{"planted-in-simulation", "go test -timeout 0 -count 1 -tags planted -run Planted ./test/simulation"},
		promises("planted-in-promises", "-tags planted -run Planted"),
		{"store-races", "go test -timeout 0 -count 1 -v ./test/verdicts -run AgreeWithLive -truth ."},
		{"scoped-reruns", "go test -timeout 0 -count 1 -v ./test/verdicts -run InALargeFleet -large"},
		{"paused-rerun", "go test -timeout 0 -count 1 -v ./test/verdicts -run LongPaused -large"},
		{"ground-truth", "go test -timeout 0 -count 1 -v -tags measure -parallel 3 ./test/verdicts -run 'ClassicBugs|HeldBackBugs|PageOnOtherSystems'"},
	}}}
}

// useOtherPrograms turns on the tests that package needs would skip.
func useOtherPrograms() {
	_ = os.Setenv("REPRISE_TEST_FULL", "1") // it fails only for a malformed name
}
