package archive

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

func TestAHostThatCanWriteToTheBucketForgesNothing(t *testing.T) {
	h := newHistory(t)
	h.promise("a", minute)
	h.copyUntil(func(m Mark) bool { return m.Sure["a"] == h.live.Stored["a"] })
	forge := func(key string, it client.Item) {
		object := &api.PutRequest{Items: []*api.Item{must.Get(h.fleet.Dial(config.RoleAgent).Cluster("us").Wrap(it))}}
		must.Do(t, h.copier.bucket.WriteAll(t.Context(), key, must.Get(proto.Marshal(object)), nil))
	}
	forged, log := &format.Summary{Host: "b", Cluster: "us", Since: began, Time: began + 1}, h.summaries[0].Log
	forge(minuteOf(summariesFolder, forged.Time)+"0", client.Note(client.TopicSummaries, forged.Time, forged.Encode()))
	forge(chunkKey(log), client.Item{ID: log, Body: []byte("another log")})
	packed := must.Get(h.fleet.Dial(config.RoleAgent).Cluster("us").Wrap(client.Item{ID: log, Body: []byte("log 9")})) // of the true one's size
	b := must.Get(proto.Marshal(packed))
	at := h.copier.known[log]
	must.Do(t, h.copier.bucket.WriteAll(t.Context(), packKey(at.Pack), b, nil))
	at.Digest, at.Size = digest(packed.Label), int64(len(b))
	forge(minuteOf(indexFolder, began)+"0", encodeIndex(map[client.ID]location{log: at})[0])

	found, err := h.reader.Summaries(t.Context(), began, began+minute)
	if len(found) != 1 || found[0].Time != h.summaries[0].Time || !errors.Is(err, errUnsigned) {
		t.Errorf("%d summaries are believed, with the error %v", len(found), err)
	}
	if body, err := h.reader.Chunks(began, began+minute).Get(t.Context(), log); err == nil {
		t.Errorf("the log is %q", body)
	}
}
