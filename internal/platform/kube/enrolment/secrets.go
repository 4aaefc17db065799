package enrolment

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/platform/kube/api"
)

// The Secret reprise-keys holds a whole folder of keys, and no pod mounts it. Each later generation of certificates is
// in reprise-keys-N. None of these is ever changed. From them comes a Secret reprise-HOLDER for each holder.

// Generations says which certificates are in use. They are numbered from 1.
type Generations struct {
	Trusted int `json:"trusted"` // every node accepts those up to this one
	Used    int `json:"used"`    // and presents those of this one
}

// Secrets keeps a fleet's keys in a namespace.
type Secrets struct {
	API       *api.Client
	Namespace string
	// Copied says that another cluster makes the keys. Ones that were made here would found a second fleet.
	Copied bool
}

const recordersSecret = "reprise-" + string(config.RoleRecorder)

// Update makes the generations that do not exist yet, and gives each holder its keys. Repeating it changes nothing.
func (s Secrets) Update(ctx context.Context, g Generations) error {
	if g.Used < 1 || g.Used > g.Trusted {
		return fmt.Errorf("generation %d cannot be used while generations 1 to %d are trusted", g.Used, g.Trusted)
	}
	running, err := s.read(ctx, recordersSecret)
	if err != nil {
		return err
	}
	first, err := s.readOrMake(ctx, "reprise-keys", func() (config.Bundle, error) {
		if running != nil {
			return nil, errors.New("the Secret reprise-keys is gone, and new keys could read nothing that is recorded; restore it from your copy")
		}
		return config.NewBundle(nil)
	})
	if err != nil {
		return err
	}
	used, authorities := first, bytes.Clone(first.Authorities())
	for n := 2; n <= g.Trusted; n++ {
		later, err := s.readOrMake(ctx, fmt.Sprint("reprise-keys-", n), func() (config.Bundle, error) { return first.Recertified(nil) })
		if err != nil {
			return err
		}
		authorities = fmt.Appendf(authorities, "\n%s", later.Authorities())
		if n == g.Used {
			used = later
		}
	}
	switch {
	case running == nil:
	case !bytes.HasPrefix(authorities, running.Authorities()):
		return errors.New("that would drop an authority which stored recordings are signed under; keep keys.trusted and the Secrets reprise-keys* as they were")
	case !bytes.Contains(running.Authorities(), used.Authorities()):
		return fmt.Errorf("the running nodes do not trust generation %d; raise keys.trusted in one upgrade, and keys.used in the next", g.Used)
	}
	parts, err := used.Trusting(authorities).Split()
	if err != nil {
		return err
	}
	for holder, part := range parts {
		err := s.API.Patch(ctx, s.path()+"/reprise-"+holder, api.Map{"data": part})
		if errors.Is(err, api.ErrNotFound) {
			err = s.create(ctx, api.Map{"name": "reprise-" + holder}, part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s Secrets) path() string { return api.InNamespace(s.Namespace, "secrets") }

// read returns nil if there is no such Secret.
func (s Secrets) read(ctx context.Context, name string) (config.Bundle, error) {
	var secret struct{ Data config.Bundle }
	if err := s.API.Get(ctx, s.path()+"/"+name, &secret); !errors.Is(err, api.ErrNotFound) {
		return secret.Data, err
	}
	return nil, nil
}

func (s Secrets) create(ctx context.Context, metadata api.Map, b config.Bundle) error {
	return s.API.Create(ctx, s.path(), api.Map{"metadata": metadata, "data": b}, nil)
}

func (s Secrets) readOrMake(ctx context.Context, name string, generate func() (config.Bundle, error)) (config.Bundle, error) {
	b, err := s.read(ctx, name)
	if b != nil || err != nil {
		return b, err
	}
	if s.Copied {
		return nil, fmt.Errorf("there is no Secret %s; copy it from the fleet's first cluster, as docs/kubernetes.md shows", name)
	}
	if b, err = generate(); err != nil {
		return nil, err
	}
	return b, s.create(ctx, api.Map{"name": name, "labels": api.Map{"reprise.dev/keys": "true"}}, b)
}
