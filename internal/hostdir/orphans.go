package hostdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"reprise.dev/reprise/internal/format"
)

// An orphan is a process whose ring was deleted under it. It goes on recording where no agent can
// read, and goes on talking to others, so while one lives its host can promise nothing.

// ErrDeleted says that the folder is no longer the one that was opened.
var ErrDeleted = errors.New("the host folder was deleted; start the agent again, and then the host's services")

// intact fails if the host's page is gone. Rings that the agent never saw may have gone with it.
func (d *Dir) intact() error {
	now, err := os.Stat(d.file(hostFile))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(now, d.pageFile) {
		return ErrDeleted
	}
	return err
}

// claimOf returns a host's abi.Host Claim. Anyone may read it, so it is a hash.
func claimOf(c Config) int64 { return int64(HostID(fmt.Sprint(c.Secret, " ", c.Name)) >> 2) }

// Orphan returns the pid of one of the host's orphans, as that process knows it, or 0 if there is none.
func (d *Dir) Orphan() (pid int, err error) {
	// The kernel's list comes a page at a time, and skips an entry if another goes meanwhile.
	const looks = 3
	for range looks {
		claims, err := d.claims()
		// A ring that gets its name during one listing may be in it under neither.
		for i := 0; i < 2 && err == nil && len(claims) > 0; i++ {
			var entries []os.DirEntry
			entries, err = os.ReadDir(d.file(processesFolder))
			for _, e := range entries {
				var id format.ProcessID
				if name, isRing := strings.CutSuffix(e.Name(), ringSuffix); isRing && id.UnmarshalText([]byte(strings.TrimPrefix(name, "."))) == nil {
					claims = slices.DeleteFunc(claims, func(length int64) bool { return uint32(length) == uint32(id) })
				}
			}
		}
		if err != nil {
			return 0, err
		}
		if len(claims) > 0 {
			return int(slices.Min(claims) >> 32), nil
		}
	}
	return 0, nil
}

// claims returns the length of each claim of this host's. The kernel shows locks of that sort to
// every user, and in every namespace, as "1: OFDLCK ADVISORY READ -1 DEVICE:INODE FIRST LAST".
func (d *Dir) claims() (lengths []int64, err error) {
	locks, err := os.ReadFile(d.locks)
	claim := atomic.LoadInt64(&d.host.Claim)
	first := fmt.Sprintf(" %d ", claim)
	for line := range strings.Lines(string(locks)) {
		_, text, _ := strings.Cut(line, first)
		if last, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64); err == nil {
			lengths = append(lengths, last-claim+1)
		}
	}
	return lengths, ignoreMissing(err) // some sandboxes have no such list
}
