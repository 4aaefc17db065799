package seal

import (
	"encoding/json"
	"fmt"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/roster"
)

// A Manifest is one cluster's account of a cut. Each says all that earlier ones did, so a reader
// needs only the latest, and its size depends on the number of hosts and not on uptime.
//
// Manifests state facts that stay true. So any recorder may publish one at any time, and two that
// do so at once do no harm.
type Manifest struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	// Roster is closed through the cut.
	Roster roster.Roster `json:"roster"`
	// Stored holds, for each host, the Time of a summary that is on a quorum. A host ships in
	// order, so its earlier summaries are too, and all the chunks that they name.
	Stored map[string]int64 `json:"stored"`
}

// Merge returns all that either of a cluster's manifests says.
func (m Manifest) Merge(other Manifest) Manifest {
	stored := map[string]int64{}
	for _, from := range []map[string]int64{m.Stored, other.Stored} {
		for host, t := range from {
			stored[host] = max(stored[host], t)
		}
	}
	m.Roster, m.Stored = m.Roster.Merge(other.Roster), stored
	return m
}

// Settled is the latest time that the cluster, and each of its hosts that is not fenced, has
// accounted for, if only by saying that it is lost.
func (m Manifest) Settled() int64 {
	t := m.Roster.Through
	for _, member := range m.Roster.Members {
		if member.Until == 0 {
			t = min(t, m.Heard(member))
		}
	}
	return t
}

// Heard is the time up to which a member has accounted for itself.
func (m Manifest) Heard(member roster.Member) int64 { return max(m.Stored[member.Host], member.Since) }

// Encode returns the stored form. Equal manifests have equal forms.
func (m Manifest) Encode() []byte {
	m.Version = format.Version
	b, err := json.Marshal(m)
	if err != nil {
		panic(err) // strings and integers always encode
	}
	return b
}

// ParseManifest is the inverse of Encode.
func ParseManifest(b []byte) (Manifest, error) {
	var m Manifest
	if err := json.Unmarshal(b, &m); err != nil {
		return Manifest{}, fmt.Errorf("%w manifest: %v", format.ErrMalformed, err)
	}
	if m.Version != format.Version {
		return Manifest{}, fmt.Errorf("manifest of version %d: %w", m.Version, format.ErrVersion)
	}
	return m.Merge(Manifest{}), nil
}
