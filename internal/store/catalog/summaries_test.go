package catalog

import (
	"net/http"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestListingHasWhatItsSenderLacks(t *testing.T) {
	recordertest.InVirtualTime(t, testListingHasWhatItsSenderLacks)
}

func testListingHasWhatItsSenderLacks(t *testing.T) {
	f := recordertest.Start(t, "us")
	cluster := f.DialPrivileged().Cluster("us")
	c, err := Open(f.Config)
	must.Do(t, err)
	defer c.Close()
	for i, holder := range cluster.Recorders { // repair takes half a second to spread each
		text := (&format.Summary{Host: "h", Cluster: "us", Time: int64(i + 1)}).Encode()
		item, err := cluster.Wrap(client.Item{ID: format.Sum(text), Topic: client.TopicSummaries, Time: int64(i + 1), Summary: text})
		must.Do(t, err)
		_, err = holder.Put(t.Context(), &api.PutRequest{Items: []*api.Item{item}})
		must.Do(t, err)
		v := &view{manifests: []seal.Manifest{{Stored: map[string]int64{"h": 9}}}, failures: []error{nil}, copies: []Copied{{}}, unsure: []bool{false}}
		c.listed = seal.Stretch{}
		for _, listing := range []string{"first", "repeated"} {
			if all, err := c.summaries(t.Context(), v, 1, 9); err != nil || len(all) != i+1 {
				t.Fatalf("the %s listing of %d summaries has %d: %v", listing, i+1, len(all), err)
			}
		}
	}
}

type blackHole struct{}

func (blackHole) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestClusterThatFallsSilentIsGivenUpOn(t *testing.T) {
	t.Parallel()
	f := recordertest.New(t, "us")
	f.Config.Network = blackHole{}
	c, err := Open(f.Config)
	must.Do(t, err)
	defer c.Close()
	v := &view{manifests: []seal.Manifest{{Stored: map[string]int64{"h": 9}}}, failures: []error{nil}, copies: []Copied{{}}, unsure: []bool{false}}
	_, err = c.summaries(t.Context(), v, 1, 9)
	must.Do(t, err)
	if got, want := v.failures[0], errSilent(c.fleet.Clusters[0], reachTimeout); got == nil || got.Error() != want.Error() {
		t.Errorf("the cluster failed with %v", got)
	}
}
