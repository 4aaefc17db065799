package recorder

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

// A recorder cannot tell its own disk from a backup, whose modes may since have been undone.
//
// Invariant: a stored mode is served again only if the machine's memory says that the recorder was serving it when it
// stopped, or once the hosts' own word confirms it.

// witnessTime is how long after the first host has spoken the others have to contradict it. They all speak as soon as they see a new board.
const witnessTime = 5 * time.Second

// awakenModes posts each stored mode once it is confirmed. It returns when none is left, or ctx ends.
func (r *recorder) awakenModes(ctx context.Context, dormant map[mode.Order]*api.Notice) {
	for len(dormant) > 0 && len(r.board.Read(board.ObeyedModes)) == 0 && client.Sleep(ctx, time.Second) {
	}
	for pause := witnessTime; len(dormant) > 0 && client.Sleep(ctx, pause); pause = min(2*pause, time.Minute) {
		served := mode.Gather(r.board.Read(board.Modes))
		for _, o := range mode.Confirmed(slices.Collect(maps.Keys(dormant)), served, mode.GatherObeyed(r.board.Read(board.ObeyedModes))) {
			r.postModes(dormant[o])
			served = append(served, o)
		}
		maps.DeleteFunc(dormant, func(o mode.Order, _ *api.Notice) bool {
			return slices.ContainsFunc(served, func(later mode.Order) bool { return later.Key() == o.Key() && later.Given >= o.Given })
		})
	}
}

// postModes posts some notices of modes, and notes all that are now served.
func (r *recorder) postModes(notices ...*api.Notice) {
	r.post(notices...)
	r.noteModes()
}

func (r *recorder) modesNote() string { return filepath.Join(r.RunDir, r.Name+".modes") }

// noteModes writes the orders that are served to the machine's memory.
func (r *recorder) noteModes() {
	r.notingModes.Lock()
	defer r.notingModes.Unlock()
	text, _ := json.Marshal(mode.Gather(r.board.Read(board.Modes))) // an order on the board has been decoded
	if r.RunDir == "" && r.Note != nil {
		r.Note.modes = text
	} else if r.RunDir != "" && config.WriteFile(r.modesNote(), text) != nil {
		_ = os.Remove(r.modesNote()) // an old note could bring back an order that was undone
	}
}

// resumeModes serves the stored orders that were being served, if the recorder has merely restarted and its disk has them all.
func (r *recorder) resumeModes(dormant map[mode.Order]*api.Notice) {
	var text []byte
	if r.RunDir != "" {
		text, _ = os.ReadFile(r.modesNote()) // a note that cannot be read proves nothing
	} else if r.Note != nil {
		text = r.Note.modes
	}
	var served mode.Orders
	if !r.memory.resumed || json.Unmarshal(text, &served) != nil || slices.ContainsFunc(served, func(o mode.Order) bool { return dormant[o] == nil }) {
		served = nil
	}
	var notices []*api.Notice
	for _, o := range served {
		notices = append(notices, dormant[o])
	}
	r.postModes(notices...)
}
