package agent

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/spool"
)

// A renaming has the new names of the chunks that 0.1 left in the spool, by their old ones.
//
// 0.1 named a chunk by its plain bytes. Recorders cannot check such a name, and so refuse it. The chunk is shipped under
// the hash of its encrypted bytes, and its summaries are changed to match. A chunk can leave the spool
// before its summaries do, so the pairs are also kept in a file, one after the other.
type renaming map[format.Hash]format.Hash

// loadRenaming must be called before anything is shipped.
func (a *agent) loadRenaming() error {
	const size = len(format.Hash{})
	path := filepath.Join(a.Dir, "renamed")
	var pairs []byte
	f, err := a.FS.Open(path)
	if err == nil {
		pairs, err = io.ReadAll(f)
		_ = f.Close() // it was only read
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	pairs = pairs[:len(pairs)-len(pairs)%(2*size)] // a chunk whose pair is damaged is reported as lost
	a.renamed = renaming{}
	for pair := range slices.Chunk(pairs, 2*size) {
		a.renamed[format.Hash(pair[:size])] = format.Hash(pair[size:])
	}
	noted := len(pairs)
	for _, e := range a.spool.Queued(spool.Pieces) {
		if e.NewID != nil && a.renamed[e.ID] != *e.NewID {
			a.renamed[e.ID] = *e.NewID
			pairs = append(append(pairs, e.ID[:]...), e.NewID[:]...)
		}
	}
	if len(pairs) == noted {
		return nil
	}
	return a.writeFile(path, string(pairs))
}

// apply changes the names in a summary, in those fields that 0.1 had.
func (r renaming) apply(s *format.Summary) {
	rename := func(name *format.Hash) {
		if renamed, ok := r[*name]; ok {
			*name = renamed
		}
	}
	rename(&s.Log)
	for _, report := range s.Reports {
		for _, image := range report.Images {
			for i := range image.Pieces {
				rename(&image.Pieces[i])
			}
			for i := range image.Binary {
				rename(&image.Binary[i])
			}
		}
	}
}
