package recorder

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/disk"
)

type peerHolding struct {
	api.RecorderClient
	id api.ID
}

func (p peerHolding) Has(_ context.Context, request *api.HasRequest) (*api.HasResponse, error) {
	answer := new(api.HasResponse)
	for _, id := range request.Ids {
		answer.Has = append(answer.Has, api.ID(id) == p.id)
	}
	return answer, nil
}

func TestASavedItemIsWantedOnlyIfAPeerHoldsIt(t *testing.T) {
	held, never := api.ID{1}, api.ID{2}
	r := &recorder{
		disk:    must.Get(disk.Open(vfs.Default, t.TempDir(), slog.New(slog.DiscardHandler))),
		cluster: new(client.Cluster), peers: []*client.Recorder{{RecorderClient: peerHolding{id: held}}},
	}
	defer r.disk.Close()
	must.Get(r.Has(t.Context(), &api.HasRequest{Ids: [][]byte{never[:], held[:]}, Saved: true}))
	r.wantReported(t.Context())
	if wanted := must.Get(r.disk.Wanted(10)); !slices.Equal(wanted, []api.ID{held}) {
		t.Errorf("it wants %x", wanted)
	}
}
