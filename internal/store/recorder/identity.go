package recorder

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
)

// callerMemory is how long a cluster that the config lacks is known after its recorders' last call.
const callerMemory = time.Minute

// An identity is the fleet and the cluster that a recorder belongs to. Rosters and manifests only
// grow, so one that came from elsewhere could never be taken back.
type identity struct {
	disk.Owner
	name      string
	recipient string   // the fingerprint of data.recipient, if the recorder was given that file
	members   []string // the cluster's recorders
	clusters  []string // the config's, and their groups

	mu      sync.Mutex
	callers map[string]time.Time // by cluster, when one of its recorders last called
}

func newIdentity(cfg *config.Config, name string, cluster *client.Cluster) (*identity, error) {
	fleet, err := cfg.Keys.Fleet()
	if err != nil {
		return nil, err
	}
	id := &identity{Owner: disk.Owner{Fleet: fleet, Cluster: cluster.Name}, name: name, members: cluster.Names(), callers: map[string]time.Time{}}
	if id.recipient, err = cfg.Keys.RecipientFingerprint(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, c := range cfg.Clusters {
		for _, g := range c.AllGroups() {
			id.clusters = append(id.clusters, g.Name)
		}
	}
	return id, nil
}

// checkCall fails if a call was meant for another recorder, or comes from a node that would do harm
// with the keys or the config that it has.
func (id *identity) checkCall(role config.Role, path string, e client.Envelope) error {
	switch {
	case e.Cluster == "" && path == api.RecorderPostProcedure: // the board is the whole fleet's
		return nil
	case e.Cluster == "":
		return errors.New("the call does not name its fleet and cluster; run this version of Reprise on every node")
	case e.Cluster != id.Cluster || e.Recorder != id.name:
		return fmt.Errorf("the call is for recorder %s of cluster %s, and reached %s of cluster %s; correct its address, or its 'via', in the caller's config",
			e.Recorder, e.Cluster, id.name, id.Cluster)
	case e.Fleet != id.Fleet && e.Fleet != "": // `reprise fault` has no fleet.key
		return fmt.Errorf("the caller is of fleet %s, and this recorder of fleet %s; give every node the same fleet.key", e.Fleet, id.Fleet)
	case countsCopies(path) && changes(e.Members, id.members) > 1:
		return fmt.Errorf("the caller's config lists the recorders %v, and this recorder's %v; restart the one that is behind with the current config", e.Members, id.members)
	case e.Recipient != "" && id.recipient != "" && e.Recipient != id.recipient:
		return fmt.Errorf("the agent's data.recipient is %s, and the fleet's is %s; copy it from the fleet's keys", e.Recipient, id.recipient)
	}
	id.mu.Lock()
	defer id.mu.Unlock()
	if role == config.RoleRecorder && e.From != "" {
		id.callers[e.From] = time.Now()
	}
	if role != config.RoleClient && role != config.RoleWorker {
		return nil
	}
	// A client judges and pins only the clusters that it lists, and so does a recorder that is asked for a seal.
	maps.DeleteFunc(id.callers, func(_ string, at time.Time) bool { return time.Since(at) > callerMemory })
	for _, cluster := range e.Clusters {
		if path == api.RecorderSealProcedure && !slices.Contains(id.clusters, cluster) {
			return fmt.Errorf("the caller knows of a cluster %s, or a group of that name, which this recorder's config lacks; give every node the same config", cluster)
		}
	}
	for _, cluster := range slices.Concat(id.clusters, slices.Sorted(maps.Keys(id.callers))) {
		if !slices.Contains(e.Clusters, cluster) {
			return fmt.Errorf("the fleet has a cluster %s, or a group of that name, and the caller's config lists only %v; use the fleet's current config", cluster, e.Clusters)
		}
	}
	return nil
}

// countsCopies reports whether a caller counts the answers to a call towards a quorum.
func countsCopies(path string) bool {
	return path == api.RecorderPutProcedure || path == api.RecorderHasProcedure || path == api.RecorderListProcedure
}

// claimDisk fails if the disk is another cluster's or another fleet's, and otherwise marks it as this one's.
func (r *recorder) claimDisk() error {
	refuse := func(found string) error {
		return fmt.Errorf("%s holds the data of %s, and recorder %s is of %v; start it on its own folder, or on an empty one", r.Dir, found, r.Name, r.identity.Owner)
	}
	owner, err := r.disk.Owner()
	if err != nil {
		return err
	}
	if owner != (disk.Owner{}) && owner != r.identity.Owner && r.disk.Bytes() > 0 {
		return refuse(owner.String())
	}
	if err := r.checkAuthorities(); err != nil {
		return err
	}
	// The mark is missing from a folder that 0.1 wrote, or of which only the packs were restored.
	last, err := r.disk.List(&api.ListRequest{Topic: client.TopicManifests, To: math.MaxInt64, Last: 1})
	if err != nil {
		return err
	}
	for _, l := range last.Labels {
		m, err := seal.ParseManifest(l.Summary)
		if err == nil && m.Cluster != r.cluster.Name {
			return refuse("cluster " + m.Cluster)
		}
		if err == nil && r.cluster.Verify(&api.Item{Label: l}) != nil {
			return refuse("a fleet with other keys")
		}
	}
	if owner == r.identity.Owner {
		return nil
	}
	return r.disk.SetOwner(r.identity.Owner)
}

// checkAuthorities fails if ca.crt has lost an authority under which this disk's cuts or audit log were signed.
// Those would count as forged: no reader would list them, and no new recorder would copy them.
func (r *recorder) checkAuthorities() error {
	for _, topic := range []string{client.TopicManifests, client.TopicAudit} {
		for _, last := range []int32{0, 1} { // the earliest, and the latest
			page, err := r.disk.List(&api.ListRequest{Topic: topic, To: math.MaxInt64, Last: last})
			if err != nil {
				return err
			}
			if len(page.Labels) == 0 {
				continue
			}
			if err := r.cluster.Verify(&api.Item{Label: page.Labels[0]}); errors.Is(err, client.ErrOtherAuthority) {
				return fmt.Errorf("%s holds this fleet's data, and must be kept: %w", r.Dir, err)
			}
		}
	}
	return nil
}
