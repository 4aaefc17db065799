package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/store/api"
)

// CheckKeys fails if every recorder of the cluster shows that the caller's keys can never work: they have
// another authority, or refuse its certificate. It asks until then, or until one accepts the call or ctx ends.
//
// Anyone at a recorder's address can show another authority, so that counts only against keys that were never proven.
func (c *Cluster) CheckKeys(ctx context.Context, proven bool) (accepted bool, _ error) {
	for refusals := map[*Recorder]error{}; ; {
		for _, r := range c.Recorders {
			_, err := r.Clock(ctx, &api.ClockRequest{})
			switch {
			case err == nil:
				return true, nil
			case !proven && errors.As(err, new(x509.UnknownAuthorityError)):
				refusals[r] = fmt.Errorf("the recorders of cluster %s are of another fleet than these keys; correct the keys, or the addresses in the config: %w", c.Name, err)
			case connect.CodeOf(err) == connect.CodePermissionDenied:
				refusals[r] = fmt.Errorf("cluster %s %w: %w", c.Name, ErrRefused, err)
			}
			if len(refusals) == len(c.Recorders) {
				return false, refusals[r]
			}
		}
		if !Sleep(ctx, time.Second) {
			return false, nil
		}
	}
}
