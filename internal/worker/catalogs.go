package worker

import (
	"time"

	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
)

// patientTimeout is how long a background task waits for a host. A whole replay has hundreds of tasks asking each
// host at once, and giving up on one costs the replay of all its peers.
const patientTimeout = 10 * time.Second

// catalogs gives each task of one command a catalog. They share their connections.
type catalogs struct {
	shared          *catalog.Shared
	prompt, patient *caches.Fleet
}

func newCatalogs(shared *catalog.Shared) *catalogs {
	c := &catalogs{shared: shared, prompt: caches.New(shared.Fleet), patient: caches.New(shared.Fleet)}
	c.patient.Timeout = patientTimeout
	return c
}

func (c *catalogs) Fleet(p task.Priority) (task.Fleet, error) {
	hosts := c.prompt
	if p != task.Interactive {
		hosts = c.patient
	}
	opened, err := c.shared.Open(hosts)
	if err != nil {
		return nil, err
	}
	return opened, nil
}
