package rerun

import (
	"fmt"
	"os"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestAMemoKeepsWhatIsInUseAndAFewMore(t *testing.T) {
	m, computed := &Memo{Dir: t.TempDir()}, 0
	use := func(key int) (string, func()) {
		dir, release, err := remember(m, "images", fmt.Sprint(key), func(dir string) (string, error) {
			computed++
			return dir, os.Mkdir(dir, 0o700)
		})
		must.Do(t, err)
		return dir, release
	}
	held, _ := use(0)
	for _, key := range []int{1, 2, 1, 3, 4, 1, 5} {
		_, release := use(key)
		release()
	}
	must.Get(os.Stat(held))
	if kept := must.Get(os.ReadDir(m.Dir)); len(kept) != 1+spareResults || computed != 6 {
		t.Errorf("it computed %d results, and keeps %v", computed, kept)
	}
}
