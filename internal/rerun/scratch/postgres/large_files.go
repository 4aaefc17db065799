package postgres

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"reprise.dev/reprise/internal/parallel"
)

// PostgreSQL opens every file for writing, so a fork copies a table as soon as it is read. For a large one that takes a second,
// which would count as the work of one statement, and hold up the run. So those that the recording uses are copied beforehand, at once.

const listLargeFiles = `select lower(t.relname), pg_relation_filepath(c.oid)
	from pg_class c left join pg_index i on i.indexrelid = c.oid join pg_class t on t.oid = coalesce(pg_partition_root(coalesce(i.indrelid, c.oid)), i.indrelid, c.oid)
	where c.oid >= 16384 and pg_relation_size(c.oid) > 1 << 22`

// findLargeFiles notes those of such tables, and of their indexes.
func (m *image) findLargeFiles(s *server) error {
	used := map[string]bool{}
	for _, r := range m.recording.Requests {
		for _, subject := range r.Subjects {
			used[subject] = used[subject] || !r.Conn.IsOther && !r.Restored
		}
	}
	for _, database := range m.catalog.databases {
		files, err := s.query(database, listLargeFiles)
		if err != nil {
			return err
		}
		for _, file := range slices.DeleteFunc(files, func(file []string) bool { return !used[file[0]] }) {
			more, _ := fs.Glob(m.jail.Root.FS(), imageDir+"/"+file[1]+".*") // the pattern is well formed
			m.largeFiles = append(m.largeFiles, "/"+file[1])
			for _, path := range more {
				m.largeFiles = append(m.largeFiles, path[len(imageDir):])
			}
		}
	}
	return nil
}

func (m *image) copyLargeFiles(fork string) error {
	errs := make([]error, len(m.largeFiles))
	parallel.For(len(errs), func(i int) {
		f, err := m.jail.Root.OpenFile(fork+m.largeFiles[i], os.O_RDWR, 0)
		if errs[i] = err; err == nil {
			errs[i] = f.Close()
		}
	})
	return errors.Join(errs...)
}
