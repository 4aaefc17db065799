package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/board"
)

// admitMode checks an operator's order, and logs it. The order may be meant to end harm to a service,
// so neither a stalled disk nor a lost quorum holds it up.
func (r *recorder) admitMode(ctx context.Context, n *api.Notice) error {
	var o mode.Order
	if err := json.Unmarshal(n.Value, &o); err != nil {
		return fmt.Errorf("the order cannot be read: %w", err)
	}
	if err := o.Check(); err != nil {
		return err
	}
	if n.Key != board.Modes+o.Key() || n.Posted != o.Given || o.Given > r.clock.Wall()+farAhead.Microseconds() {
		return errors.New("the order's key or time would keep a later one from replacing it")
	}
	defer time.AfterFunc(2*auditTimeout, func() { r.post(n) }).Stop()
	if err := r.logHere(ctx, deedOf(ctx, audit.Mode, o.String())); err != nil {
		r.Log.Error("a mode was set, and the audit log does not say so", "who", callerOf(ctx).Name, "error", err)
	}
	return nil
}
