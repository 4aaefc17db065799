package recorder_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// A page of a listing is ended by the size of its summaries. With enough of anything else in their
// labels, it would be too large for every reader.
func TestALabelCarriesNothingThatItsMACDoesNotCover(t *testing.T) {
	recordertest.InVirtualTime(t, testALabelCarriesNothingThatItsMACDoesNotCover)
}

func testALabelCarriesNothingThatItsMACDoesNotCover(t *testing.T) {
	agent := startOne(t).Dial(config.RoleAgent).Cluster("us")
	ballast := make([]byte, 1<<20)
	unknown := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), ballast)
	put := func(add func(*api.Item)) error {
		it := must.Get(agent.Wrap(client.Note(client.TopicSummaries, 1, (&format.Summary{Host: "host", Cluster: "us", Time: 1}).Encode())))
		add(it)
		return agent.PutWrapped(t.Context(), it)
	}
	for what, add := range map[string]func(*api.Item){
		"a signature":                   func(it *api.Item) { it.Label.Signature = ballast },
		"a signer":                      func(it *api.Item) { it.Label.Signer = [][]byte{ballast} },
		"an unknown field of the label": func(it *api.Item) { it.Label.ProtoReflect().SetUnknown(unknown) },
		"an unknown field of the item":  func(it *api.Item) { it.ProtoReflect().SetUnknown(unknown) },
	} {
		if err := put(add); !errors.Is(err, client.ErrRefused) {
			t.Errorf("%s: %v", what, err)
		}
	}
	must.Do(t, put(func(*api.Item) {}))
}

func TestAHostCannotSayWhereItsNoticeCameFrom(t *testing.T) {
	t.Parallel()
	agent := startOne(t).Dial(config.RoleAgent).Cluster("us")
	must.Do(t, agent.Post(t.Context(), &api.Notice{Key: "listeners/host", Value: []byte("{}"), Expires: math.MaxInt64, From: "192.0.2.7"}))
	notices := slices.DeleteFunc(must.Get(agent.Notices(t.Context())), func(n *api.Notice) bool { return n.Key == "pinned/us" })
	if len(notices) != 1 || !strings.HasPrefix(notices[0].From, "127.") {
		t.Errorf("the board has %v", notices)
	}
}
