package recorder

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// DefaultRunDir returns a RunDir for the recorder of a data folder, under a folder such as /dev/shm. It returns ""
// unless that is in memory, and no other user could have written a note there.
func DefaultRunDir(shared, dataDir string) string {
	var fs unix.Statfs_t
	data, err := filepath.Abs(dataDir)
	if err != nil || unix.Statfs(shared, &fs) != nil || fs.Type != unix.TMPFS_MAGIC {
		return ""
	}
	own := filepath.Join(shared, fmt.Sprint("recorders-of-reprise-", os.Geteuid()))
	_ = os.Mkdir(own, 0o700) // whatever is there is checked next
	var stat unix.Stat_t
	if unix.Lstat(own, &stat) != nil || stat.Mode != unix.S_IFDIR|0o700 || int(stat.Uid) != os.Geteuid() {
		return ""
	}
	dir := filepath.Join(own, fmt.Sprintf("%.8x", sha256.Sum256([]byte(data))))
	if os.MkdirAll(dir, 0o700) != nil {
		return ""
	}
	return dir
}
