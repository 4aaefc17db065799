package redis

import (
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/test/needs"
)

// The commands come from the installed server's own list, so a release that adds one is tested too.
func TestEachCommandThatTheServerSaysMayVaryIsDoubtedOrFollowed(t *testing.T) {
	needs.Programs(t)
	m, err := new(Engine).newImage(t.Context(), new(engine.Recording), engine.State{})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if err := m.startReference(t.Context()); err != nil {
		t.Fatal(err)
	}
	listed, err := m.reference.admin.call("command", "list")
	if err != nil || len(listed.Items) < 200 {
		t.Fatal("the server lists too few commands:", err)
	}
	for _, name := range texts(listed) {
		info, err := m.reference.admin.call("command", "info", name)
		if err != nil {
			t.Fatal(err)
		}
		const arity, flags, tips = 1, 2, 7
		about := info.Items[0].Items
		args := strings.Split(name, "|")
		for least := strings.TrimPrefix(string(about[arity].Text), "-"); len(args) < int(least[0]-'0'); {
			args = append(args, "1")
		}
		r := &engine.Request{Conn: new(engine.Conn), Bytes: encode(args...)}
		m.newDecoder(r.Conn, nil).decode(r)
		if r.Unsupported != "" || r.Fixed {
			continue
		}
		if slices.Contains(texts(about[flags]), "write") && len(r.Changes) == 0 {
			t.Errorf("%s writes, and is taken for a read", name)
		}
		if slices.Contains(texts(about[tips]), "nondeterministic_output") && !r.Timed && m.DoubtAnswer(r, encode("a", "b")) == nil {
			t.Errorf("the answer to %s may vary, and is believed", name)
		}
	}
}
