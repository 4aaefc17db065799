package recorder

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/recorder/api"
)

// sealTimeout bounds the judging of one request. What it has stored by then stands.
const sealTimeout = 10 * time.Minute

// Seal takes nothing from the caller but which time to judge. It judges for one caller at a time,
// which bounds its memory, and goes on if that caller gives up.
func (r *recorder) Seal(ctx context.Context, request *api.SealRequest) (*api.SealResponse, error) {
	if r.Judge == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, "this recorder stores no seals")
	}
	select {
	case r.judging <- struct{}{}:
		defer func() { <-r.judging }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sealTimeout)
	defer cancel()
	go func() {
		select {
		case <-r.stopping:
			cancel()
		case <-ctx.Done():
		}
	}()
	if err := r.Judge(ctx, r.fleet, r.Config.Recording, request.From, request.To); err != nil {
		return nil, unavailable(err)
	}
	return &api.SealResponse{}, nil
}
