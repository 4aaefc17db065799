package simulation

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
)

var (
	seeds    = flag.Int("seeds", 256, "how many seeds TestSeeds runs")
	first    = flag.Int("first", 1, "the first of them")
	astray   = flag.Int("astray", 32, "how many seeds TestAHostGoesAstray runs")
	changing = flag.Int("changing", 36, "how many seeds TestTheFleetChanges runs")
	outside  = flag.Int("outside", 32, "how many seeds TestCausesPassThroughTheOutside runs")
	sharded  = flag.Int("sharded", 24, "how many seeds TestHostsAreShardedOverGroups runs")
	listed   = flag.Int("listed", 32, "how many seeds TestSealedTimeHasEveryListedLife runs")
	jobs     = flag.Int("jobs", runtime.NumCPU(), "how many seeds run at once")
	seed     = flag.Int("seed", 0, "the seed whose story TestStory tells")
)

// These seeds once showed a bug, and are in every run. A seed's run changes with
// the code, so each bug is also among those that are planted.
var kept = map[int]string{
	25:   "a process that was killed in a hole ran on in sealed time",
	45:   "a damaged index that was thrown away came back with each crash",
	90:   "a read from a hole took back a seal",
	143:  "a host that had only just joined made a hole",
	280:  "a chunk was given up on the word of a rolled-back recorder",
	468:  "an end was invented from a rolled-back spool",
	2212: "the same, since the seeds have shifted",
	3028: "a damaged index hung the simulation",
	3450: "a damaged index made the simulation run away",

	400811: "a pull stopped reading before the summary that named a sender, and took back a seal",
	402144: "a partial window did not own up to a host that joined a fenced cluster",
}

func TestSeeds(t *testing.T) {
	all := slices.Sorted(maps.Keys(kept))
	for seed := *first; seed < *first+*seeds; seed++ {
		if kept[seed] == "" {
			all = append(all, seed)
		}
	}
	runSeeds(t, all)
}

// hasHung is set once a seed has timed out. What hangs one mostly hangs all, for minutes each, so runSeeds starts no more.
var hasHung atomic.Bool

func runSeeds(t *testing.T, all []int) map[string]int {
	if hasHung.Load() {
		t.Fatal("not run, since a seed of an earlier test hung")
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	counts := map[string]int{}
	runEach(ctx, build(t), all, func(seed int, output string, err error) {
		if err != nil && strings.Contains(output, "panic: test timed out") {
			hasHung.Store(true)
			stop()
		}
		if err != nil {
			t.Errorf("seed %d, %v: %s\nto see its story: go test ./test/simulation -run Story -v -seed %d", seed, err, complaint(output), seed)
		}
		for _, count := range countLine.FindAllStringSubmatch(output, -1) {
			n, _ := strconv.Atoi(count[1])
			counts[count[2]] += n
		}
	})
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[what], what)
	}
	if counts["events verified"] == 0 {
		t.Error("no event was verified")
	}
	return counts
}

// A seed tells one story, to the microsecond.
func TestStory(t *testing.T) {
	var stories []string
	runEach(t.Context(), build(t), []int{*seed, *seed}, func(_ int, output string, err error) {
		if stories = append(stories, output); err != nil {
			t.Error(complaint(output))
		}
	})
	t.Log("\n" + stories[0])
	if diff := cmp.Diff(stories[0], stories[1]); diff != "" {
		t.Errorf("two runs differ:\n%s", diff)
	}
}

// This seed allocates several times the memory limit.
func TestALongRunIsCollectedOnlyAtFixedTimes(t *testing.T) {
	runEach(t.Context(), build(t), []int{3701423}, func(_ int, output string, err error) {
		if err != nil || !strings.Contains(output, "count 0 "+unplanned) {
			t.Errorf("%v: %s", err, complaint(output))
		}
	})
}

// What is stored decides where a flipped bit lands, so it must not depend on when a seed is run.
func TestKeysDoNotDependOnTheDate(t *testing.T) {
	first, second := generateKeys(t, 1), generateKeys(t, 1)
	text, err := os.ReadFile(filepath.Join(string(first), "recorder.crt"))
	must(t, err)
	again, err := os.ReadFile(filepath.Join(string(second), "recorder.crt"))
	must(t, err)
	block, _ := pem.Decode(text)
	certificate, err := x509.ParseCertificate(block.Bytes)
	must(t, err)
	if !bytes.Equal(text, again) || certificate.NotBefore.Year() > 2000 {
		t.Errorf("the certificate is from %v, and the same twice: %v", certificate.NotBefore, bytes.Equal(text, again))
	}
}

var countLine = regexp.MustCompile(`(?m)^count (\d+) (.*)$`)

const endOfStory = "the end\n"

// complaint returns what a run said after its story, or all that it said if it crashed.
func complaint(output string) string {
	if _, after, found := strings.Cut(output, endOfStory); found {
		return after
	}
	return output
}

// envSeed makes the program run one seed, in place of its tests.
const envSeed = "REPRISE_SIMULATION_SEED"

// runEach runs each seed in a process of its own, so that it owes nothing to the seeds before it,
// and a panic names its seed. It reports on one at a time.
func runEach(ctx context.Context, program string, seeds []int, report func(seed int, output string, err error)) {
	var reporting sync.Mutex
	var running errgroup.Group
	running.SetLimit(*jobs)
	for _, seed := range seeds {
		if ctx.Err() != nil {
			break // those that have begun are not killed, or they would leave their folders behind
		}
		running.Go(func() error {
			c := exec.Command(program, "-test.timeout=5m")
			// Only collectGarbage starts the collector, which would otherwise reorder the goroutines.
			// The limit is met only by a run that has run away.
			c.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=1536MiB", fmt.Sprint(envSeed, "=", seed))
			output, err := c.CombinedOutput()
			reporting.Lock()
			defer reporting.Unlock()
			if ctx.Err() == nil {
				report(seed, string(output), err)
			}
			return nil
		})
	}
	_ = running.Wait()
}

func TestMain(m *testing.M) {
	if seed, err := strconv.ParseUint(os.Getenv(envSeed), 10, 64); err == nil {
		everything := func(string, string) (bool, error) { return true, nil }
		testing.Main(everything, []testing.InternalTest{{Name: "Run", F: func(t *testing.T) { run(t, seed) }}}, nil, nil)
	}
	m.Run()
}

// generateKeys also fixes all later randomness.
func generateKeys(t *testing.T, seed uint64) config.Keys {
	cryptotest.SetGlobalRandom(t, seed)
	keys := config.Keys(t.TempDir())
	// Recorders store their certificates with what they sign, so those must not bear the real date.
	synctest.Test(t, func(t *testing.T) { must(t, keys.Generate()) })
	return keys
}

// unplanned counts the collections that the runtime began by itself. A run that has one may not repeat.
const unplanned = "unplanned garbage collections"

// collectGarbage runs the collector at fixed simulated times, while every other goroutine waits for a later one.
func collectGarbage(ctx context.Context) {
	for sleep(ctx, 4*time.Second+time.Nanosecond) {
		runtime.GC()
	}
}

// run runs one seed, and prints its story.
func run(t *testing.T, seed uint64) {
	keys := generateKeys(t, seed)
	// The compressors make their channels when first used, and those must not belong to the bubble.
	_, err := format.CutBinary(strings.NewReader("warm"), func([]byte) (format.Hash, error) { return format.Hash{}, nil })
	must(t, err)
	_, err = format.ParseSummary(new(format.Summary).Encode())
	must(t, err)

	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		w := newWorld(ctx, t, seed, keys)
		w.start()
		w.tasks.Go(w.rage)
		w.tasks.Go(func() { collectGarbage(ctx) })
		if w.change != nil {
			w.tasks.Go(w.makeChange)
		}
		err := w.operate()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		w.locked(func() {
			w.counts[unplanned] = int(memory.NumGC - memory.NumForcedGC)
			fmt.Print(strings.ReplaceAll(w.story.String(), w.folder, ""), endOfStory)
			if err != nil {
				fmt.Println(err)
				t.Fail()
				return
			}
			for _, what := range slices.Sorted(maps.Keys(w.counts)) {
				fmt.Println("count", w.counts[what], what)
			}
		})
		end()
		w.tasks.Wait()
		time.Sleep(time.Minute) // for the calls that were given up
	})
}
