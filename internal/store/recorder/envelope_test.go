package recorder

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
)

// An operator's own authority lists no fingerprints, so only the recorders can tell that a key is wrong.
func TestEnvelopesAreChecked(t *testing.T) {
	id := &identity{Owner: disk.Owner{Fleet: "f", Cluster: "us"}, name: "us-1", recipient: "r", clusters: []string{"us"}, callers: map[string]time.Time{}}
	for _, c := range []struct {
		name   string
		role   config.Role
		change func(*client.Envelope)
		served bool
	}{
		{"an agent", config.RoleAgent, func(*client.Envelope) {}, true},
		{"a client", config.RoleClient, func(*client.Envelope) {}, true},
		{"no envelope", config.RoleAgent, func(e *client.Envelope) { *e = client.Envelope{} }, false},
		{"another fleet.key", config.RoleAgent, func(e *client.Envelope) { e.Fleet = "g" }, false},
		{"another data.recipient", config.RoleAgent, func(e *client.Envelope) { e.Recipient = "s" }, false},
		{"a call for a peer", config.RoleRecorder, func(e *client.Envelope) { e.Recorder = "us-2" }, false},
		{"a new cluster's recorder", config.RoleRecorder, func(e *client.Envelope) { e.From = "eu" }, true},
		{"a client that lacks that cluster", config.RoleClient, func(*client.Envelope) {}, false},
		{"a client that has it", config.RoleClient, func(e *client.Envelope) { e.Clusters = []string{"us", "eu"} }, true},
	} {
		e := client.Envelope{Fleet: "f", Cluster: "us", Recorder: "us-1", From: "us", Clusters: []string{"us"}, Recipient: "r"}
		c.change(&e)
		if err := id.checkCall(c.role, api.RecorderClockProcedure, e); (err == nil) != c.served {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}
