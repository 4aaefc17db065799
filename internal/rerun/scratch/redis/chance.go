package redis

import (
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A copy cannot pick what the real server would have picked at random, or list a set in the order of its hashes, or tell of its memory.
// Such an answer is a guess wherever the command runs: by itself, in a pipeline, between MULTI and EXEC, or in a script.

var (
	random  = []string{"spop", "srandmember", "hrandfield", "zrandmember", "randomkey"}
	hashed  = []string{"smembers", "sinter", "sunion", "sdiff", "keys", "scan", "sscan"}
	private = []string{"info", "config", "object", "memory", "debug", "lastsave", "slowlog", "pubsub", "role"}
	chancy  = slices.Concat(random, hashed, private)
)

// picks reports whether a command is one of those, or runs a script that is not seen to avoid them.
func (m *image) picks(args []string) bool {
	if !isScript(args[0]) {
		return slices.Contains(chancy, args[0])
	}
	source := m.sourceOf(args)
	isComputed := func(call []string) bool { return call[1] == "" }
	return strings.Contains(source, "random") || m.calls(args, chancy) || slices.ContainsFunc(scriptCommand.FindAllStringSubmatch(source, -1), isComputed)
}

// notePicked notes the keys in which a recorded request may have left a pick that its answer does not show.
func (m *image) notePicked(r *engine.Request) {
	if d := detailOf(r); d.picks && (isScript(r.Statement) || r.Statement == "exec" && slices.ContainsFunc(outcomes(r), func(o outcome) bool { return o.picks && isScript(o.args[0]) })) {
		for _, subject := range r.Changes {
			m.picked[subject] = r.Text
		}
	}
}

// DoubtAnswer is for engine.Image.
func (m *image) DoubtAnswer(r *engine.Request, answer []byte) *engine.Doubt {
	d, said := detailOf(r), parse(answer)
	switch {
	case !d.picks, d.queued, r.Statement == "exec" && said.Kind == '_':
		return nil
	case slices.Contains(hashed, r.Statement) && !strings.HasSuffix(r.Statement, "scan") && len(said.Items) < 2:
		return nil
	case slices.Contains(random, r.Statement) && strings.ContainsRune("_*~", rune(said.Kind)) && len(said.Items) == 0:
		return nil
	}
	return &engine.Doubt{Why: "the store picks it at random, lists it in an order of its own, or tells of its own state", Remedy: engine.ApplyLive}
}
