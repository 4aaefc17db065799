package window

import "testing"

// StoredTables returns a window's list of segments, and the table of the first.
func StoredTables(t testing.TB, w *Window) (list, table []byte) {
	table, err := w.Chunk(w.Processes[0].Segments[0].table)
	if err != nil {
		t.Fatal(err)
	}
	return w.encodeList(), table
}

// ParseTables decodes them as if they were w's.
func ParseTables(w *Window, list, table []byte) {
	m := &Manifest{From: w.From, To: w.To, Processes: []*Process{{}, {}}}
	if m.parseList(list) == nil && m.validate() == nil {
		_, _ = parseTable(m.Processes[0].Segments[0], table)
	}
}

// OnSync has a function told of each path that is synced, until the test ends.
func OnSync(t testing.TB, told func(path string)) {
	real := syncPath
	t.Cleanup(func() { syncPath = real })
	syncPath = func(path string) error {
		told(path)
		return real(path)
	}
}
