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
	vet  = step("vet", eachModule("go vet -unsafeptr=false -tags "+everyTag+" ./..."))
	lint = step("lint", "make -s lint")

	// The race detector needs cgo. It cannot run the shim, whose memory is not Go's.
	race = step("race", `if ! command -v "$(go env CC)" >/dev/null; then echo "not run: there is no C compiler"; exit; fi
CGO_ENABLED=1 go test -race -timeout 30m ./internal/connlimit ./internal/metrics ./internal/parallel ./internal/window/... \
	./internal/host/spool ./internal/store/client ./internal/store/disk ./internal/store/pack ./internal/store/archive ./internal/store/retention`)
)

func simulation(flags string) job {
	return step("simulation", "go test -timeout 80m ./test/simulation "+flags)
}

// The steps from here on build what they test, which Go's test cache cannot see, so they pass -count 1.

func conformance(name, flags string) job {
	return step(name, "go -C test/conformance test -timeout 40m -count 1 -parallel $((CORES / 3 + 2)) "+flags)
}

// conformanceParts divides conformance in two. A rerun repeats the stalls of its recording, so the tests of
// reruns have cores of their own. The others wait for conditions, and can give way to any other job.
func conformanceParts(name, flags string) (reruns, rest job) {
	return conformance(name+"/reruns", flags+" -run Rerun").on(4), conformance(name+"/rest", flags+" -skip Rerun")
}

var (
	// The example's own tests demand that a steady load meets no timeout.
	larkspur   = step("larkspur", "go -C examples/larkspur test -timeout 30m").on(4)
	demo       = step("demo", "make -s demo ARGS=-page=false").on(4)
	releases   = step("releases", "go test -timeout 30m -count 1 ./test/releases")
	kubernetes = step("kubernetes", `if [ "$(id -u)" != 0 ]; then echo "not run: it needs root"; exit; fi
go -C test/kubernetes test -timeout 30m -count 1 -v -tags root`).on(4)
)

// unitCores is reserved for the unit tests, since some of them run nodes in real time.
const unitCores = 8

// rootTag adds the tests that make namespaces or change users.
func rootTag() string {
	if os.Geteuid() != 0 {
		fmt.Println("The tests that need root are left out.")
		return ""
	}
	return "root"
}

// check leaves out the packages whose tests build services, or run nodes for many seconds.
func check() plan {
	const slow = `/test/deploy$|/larkspur|/bench|/internal/(cli|web|instrument|replay|query/(inspect|export|incident)|host/agent|store/(catalog|recorder))$`
	return plan{queued: []job{step("short", unitTests(slow)).on(everyCore)}, beside: []lane{{vet}}}
}

// test needs only Go and make.
func test() plan {
	// These go from recording, through faults, to a replay and a rerun.
	few := []string{"TestADelayDoubleBooksLiveAsInARerun", "TestWhyAgreesWithTheServicesOwnVectorClocks", "TestSealIsRememberedAcrossACutLink"}
	reruns, rest := conformanceParts("conformance", "")
	return plan{
		suites: []suite{{name: "fleet", only: few}},
		queued: []job{step("unit", unitTests(`/test/deploy$|/larkspur$`)).on(2 * unitCores), larkspur, reruns},
		beside: []lane{{rest}, {vet, lint, race, releases, simulation("")}},
	}
}

// full has everything that test has, and what needs root or the programs that .ci/run installs.
func full() plan {
	useOtherPrograms()
	root := rootTag()
	reruns, rest := conformanceParts("conformance", "-tags="+root)
	nextReruns, nextRest := conformanceParts("conformance-next", "-go go1.27.3 -grpc v1.81.1")
	return plan{
		suites: []suite{
			{name: "fleet", tags: root, tiny: []string{
				"TestAHistoryFetchesOnlyItsStoryWhateverBecomesOfTheCaches", "TestAHistoryOnWorkersIsTheLocalOneAndOutlivesThem",
				"TestALostHostCostsOnlyThoseThatNeedIt", "TestAnOpenedWindowAnswersAsAPulledOne", "TestSealIsRememberedAcrossACutLink",
				"TestEveryWayOfAskingGivesOneAnswerThroughTrouble",
			}},
			{name: "promises", tags: root, tiny: []string{"TestHarshStorm", "TestLostCluster", "TestQuestions"}},
			{name: "verdicts", tags: root, tiny: []string{"TestAVerdictIsTheLiveOutcomeOrInconclusive", "TestExplainFindsARaceAndATimeout"}},
		},
		queued: []job{step("unit", unitTests("/larkspur$")).on(unitCores), larkspur, demo, kubernetes, reruns, nextReruns},
		beside: []lane{
			{rest, nextRest},
			{vet, lint, race, releases},
			{simulation("-seeds 2048 -jobs $((CORES / 4 + 1))")},
		},
	}
}

// soak looks for new bugs, so its seeds are fresh. It also checks that the tests can see planted ones.
func soak() plan {
	useOtherPrograms()
	seed := 10_000 + rand.IntN(900_000) // the simulation keeps those from a million up for its other modes
	fmt.Println("The seeds begin at", seed)
	promises := func(name, flags string) job {
		return step(name, "go -C test/promises test -timeout 0 -count 1 -parallel $((CORES / 8 + 1)) "+flags)
	}
	steps := []job{
		simulation(fmt.Sprintf("-count 1 -first %d -seeds 3000 -astray 1000 -changing 300", seed)),
		conformance("racy-programs", "-run TestSoak -rounds 1000"),
		conformance("offloaded-programs", "-run 'TestSoak|TestExact|TestOutgrowing' -rounds 1000 -timeout 0 -record=--offload=always"),
		conformance("library-only-programs", "-run 'TestLibraryOnlyPrograms|OnARM64' -library-only -arm64"),
		promises("long-promises", fmt.Sprintf("-long 10m -seed %d", seed)),
		promises("crowded-promises", fmt.Sprintf("-parallel $((CORES / 6 + 1)) -seed %d", seed)),
		step("runbook", "go -C test/fleet test -timeout 60m -count 1 -run TestTheRunbook -runbook"),
		step("three-clusters", "go -C test/kubernetes test -timeout 60m -count 1 -v -tags root -run ThreeClusters -three-clusters"),
		step("known-issues", "go run ./test/known"),
		promises("known-faults", "-tags knownfaults -run Known"),
		step("planted-in-simulation", "go test -timeout 0 -count 1 -tags planted -run Planted ./test/simulation"),
		promises("planted-in-promises", "-tags planted -run Planted"),
		step("store-races", "go test -timeout 0 -count 1 -v ./test/verdicts -run AgreeWithLive -truth ."),
		step("scoped-reruns", "go test -timeout 0 -count 1 -v ./test/verdicts -run InALargeFleet -large"),
		step("paused-rerun", "go test -timeout 0 -count 1 -v ./test/verdicts -run LongPaused -large"),
		step("ground-truth", "go test -timeout 0 -count 1 -v -tags measure -parallel 3 ./test/verdicts -run 'ClassicBugs|HeldBackBugs|PageOnOtherSystems'"),
	}
	root := rootTag()
	p := plan{suites: []suite{{name: "fleet", tags: root, allTiny: true}, {name: "promises", tags: root, allTiny: true}, {name: "verdicts", tags: root, allTiny: true}}}
	for _, s := range steps {
		p.queued = append(p.queued, s.on(everyCore))
	}
	return p
}

// useOtherPrograms turns on the tests that package needs would skip.
func useOtherPrograms() {
	_ = os.Setenv("REPRISE_TEST_FULL", "1") // it fails only for a malformed name
}
