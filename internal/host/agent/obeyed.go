package agent

import (
	"bytes"
	"context"
	"time"

	"reprise.dev/reprise/internal/store/api"
)

const (
	// obeyedLife outlasts any fault, which a host goes on suffering if its agent dies.
	obeyedLife = 36 * time.Hour
	// longestRetry is the most between two tries to post to recorders that refuse, as those from before 0.8 do.
	longestRetry = time.Minute
)

// An obeyedPoster keeps on the recorders' boards what its host obeys. It is for one goroutine.
type obeyedPoster struct {
	values chan []byte
	last   []byte
}

// keepObeyed returns a poster for a key, and the task that posts for it. That repeats the latest value to each new board.
func (a *agent) keepObeyed(key string) (*obeyedPoster, func(context.Context)) {
	p := &obeyedPoster{values: make(chan []byte, 1)}
	return p, func(ctx context.Context) {
		notice := &api.Notice{Key: key + a.Host}
		for backoff := time.Second; ctx.Err() == nil; {
			newBoard, wait := a.newBoard.Next(), obeyedLife/4
			if notice.Value != nil {
				now := a.clock.Now()
				notice = &api.Notice{Key: notice.Key, Value: notice.Value, Posted: max(now, notice.Posted+1), Expires: now + obeyedLife.Microseconds()}
				if a.cluster.Post(ctx, notice) == nil {
					backoff = time.Second
				} else {
					wait, backoff = backoff, min(2*backoff, longestRetry)
				}
			}
			select {
			case value := <-p.values:
				notice = &api.Notice{Key: notice.Key, Value: value, Posted: notice.Posted}
			case <-newBoard:
			case <-time.After(wait):
			case <-ctx.Done():
			}
		}
	}
}

// set never waits. It replaces a value that has yet to be posted.
func (p *obeyedPoster) set(obeyed any) {
	value := encode(obeyed)
	if bytes.Equal(value, p.last) {
		return
	}
	select {
	case <-p.values:
	default:
	}
	p.last = value
	p.values <- value
}
