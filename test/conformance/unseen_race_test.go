package conformance

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// Live, this program's race decides what a late request prints. It changes no event and no checkpoint, so the rerun cannot know that.
func TestMemoryThatARaceMayHaveChangedIsAGuessUnlessNoneIsDeclared(t *testing.T) {
	plain.build(t)
	r := record(t, pace{length: time.Hour, epoch: time.Hour}, alwaysOffload)
	r.env = append(r.env, "GOMAXPROCS=4", "LATE=0s")
	program{name: "hiddenrace", from: plain, pair: true}.launch(r.stage, "")
	r.wait(0)
	w := r.finish()
	isGuess := func(flags ...string) bool {
		d := rerun(t, w, process(w, "server").Event(deliveries(t, w, "server")[1].Seq), 2*time.Second, flags...)
		must(t, os.RemoveAll(d.window.Dir()))
		return slices.ContainsFunc(d.Assumed, func(d doubt) bool { return d.Peer == "its memory" })
	}
	declaration := filepath.Join(t.TempDir(), "scratch.yaml")
	must(t, os.WriteFile(declaration, []byte("no_data_races: [plain]\n"), 0o600))
	if plain, declared := isGuess(), isGuess("--scratch", declaration); !plain || declared {
		t.Errorf("that its memory is a guess is %v, and with the declaration %v", plain, declared)
	}
}
