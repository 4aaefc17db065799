package image

import (
	"archive/tar"
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/gzip"
)

// Files maps each path in an archive to the file that it is a copy of.
type Files map[string]string

// fileTime is the time of every file in an archive, in Unix seconds. GNU tar warns of a time of 0.
const fileTime = 1_000_000_000

// Archive returns a gzipped tar archive of the files. Equal files give an equal archive.
func (f Files) Archive() ([]byte, error) {
	var out bytes.Buffer
	compressed := gzip.NewWriter(&out)
	archive := tar.NewWriter(compressed)
	for _, name := range slices.Sorted(maps.Keys(f)) {
		info, statErr := os.Stat(f[name])
		content, err := os.ReadFile(f[name])
		if err := errors.Join(statErr, err); err != nil {
			return nil, err
		}
		header := &tar.Header{Name: name, Mode: 0o644, Size: int64(len(content)), ModTime: time.Unix(fileTime, 0)}
		if info.Mode()&0o100 != 0 {
			header.Mode = 0o755
		}
		if err := archive.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := archive.Write(content); err != nil {
			return nil, err
		}
	}
	err := errors.Join(archive.Close(), compressed.Close())
	return out.Bytes(), err
}
