package archive

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

func TestSigningLeavesADamagedObjectAsItIs(t *testing.T) {
	h := newHistory(t)
	var object api.PutRequest
	for _, text := range []string{"one summary", "another"} {
		object.Items = append(object.Items, must.Get(h.copier.cluster.Wrap(client.Note(client.TopicSummaries, began, []byte(text)))))
	}
	whole, prefix := must.Get(proto.Marshal(&object)), minuteOf(summariesFolder, began)
	damaged := map[string][]byte{prefix + "cut": whole[:len(whole)-1], prefix + "flipped": bytes.Replace(whole, []byte("another"), []byte("anothes"), 1)}
	must.Do(t, h.copier.upload(t.Context(), prefix+"whole", whole))
	for key, b := range damaged {
		must.Do(t, h.copier.upload(t.Context(), key, b))
	}

	done := must.Get(h.copier.SignOld(t.Context()))
	if done.Signed != 1 || !slices.Equal(done.Unreadable, []string{prefix + "cut", prefix + "flipped"}) {
		t.Errorf("signing gave %+v", done)
	}
	if items, err := h.reader.read(t.Context(), prefix+"whole"); len(items) != 2 || err != nil {
		t.Errorf("the signed object has %d items, with the error %v", len(items), err)
	}
	for key, b := range damaged {
		if !bytes.Equal(must.Get(h.copier.bucket.ReadAll(t.Context(), key)), b) {
			t.Errorf("%s was changed", key)
		}
	}
}
