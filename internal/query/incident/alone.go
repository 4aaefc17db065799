package incident

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// A fix may well refuse the loser of a race. A build that refuses it for some other reason has no race either, and still has the bug.
// Invariant: a request that was served in the baseline, and now is not, must be served once its rivals are left out.

// replyGist returns the status and the body of a reply, without what may differ between two runs.
func replyGist(status int, body []byte) string {
	return fmt.Sprint(status, " ", string(madeUp.ReplaceAll(body, nil)))
}

func (r *run) gist(request int) string {
	if r.Replies[request] == nil {
		return ""
	}
	return replyGist(r.status(request), r.Replies[request].Body)
}

func (r Request) recordedGist() string {
	reply, _ := parse(r.Reply)
	return replyGist(statusOf(r.Reply), reply.Body)
}

// isNewlyRefused reports whether a run turns away a request that the baseline served. A refusal may have a status of 200:
// it is then a new reply, where a rival still gets the one that both had.
func (inc *Incident) isNewlyRefused(r *run, i int) bool {
	request, was := inc.Requests[i], inc.Baseline.Statuses[i]
	if request.IsExtra || was == 0 || was >= http.StatusBadRequest || r.Replies[i] == nil {
		return false
	}
	if r.status(i) >= http.StatusBadRequest {
		return true
	}
	for j, rival := range inc.Requests {
		if j != i && !rival.IsExtra && rival.recordedGist() == request.recordedGist() && r.gist(j) == rival.recordedGist() && r.gist(i) != r.gist(j) {
			return true
		}
	}
	return false
}

// rivalsOf returns the sets of other requests that may be why one is refused: each by itself, those like it or beside it, and all.
func (inc *Incident) rivalsOf(i int) (sets [][]int) {
	routeOf := func(r Request) string { return r.Text[:strings.IndexAny(r.Text+"\n", "?\n")] }
	var near, all []int
	for j, other := range inc.Requests {
		if j == i || other.IsExtra {
			continue
		}
		all, sets = append(all, j), append(sets, []int{j})
		if routeOf(other) == routeOf(inc.Requests[i]) || inc.thinkingTime(min(i, j), max(i, j)) < 0 {
			near = append(near, j)
		}
	}
	for _, set := range [][]int{all, near} {
		if len(set) > 1 && !slices.ContainsFunc(sets, func(other []int) bool { return slices.Equal(set, other) }) {
			sets = slices.Insert(sets, 0, set)
		}
	}
	return sets
}

// refusedAlone describes a request that a run refuses, and that the builds refuse without its rivals too. It may return "".
func (p *player) refusedAlone(ctx context.Context, r *run) (string, error) {
	for i, request := range p.Requests {
		if !p.isNewlyRefused(r, i) {
			continue
		}
		isServed, err := p.isServedAlone(ctx, r, i)
		if err != nil {
			return "", err
		}
		if !isServed {
			line, _, _ := strings.Cut(request.Text, "\n")
			return fmt.Sprintf("%.100s now gets %.100q, with or without its rivals, so the symptom may only be hidden", line, strings.TrimSpace(r.gist(i))), nil
		}
	}
	return "", nil
}

// isServedAlone reports whether leaving out some rivals has a request served that a run has refused.
func (p *player) isServedAlone(ctx context.Context, refusing *run, i int) (bool, error) {
	for _, rivals := range p.rivalsOf(i) {
		fewer, incident, place := *p, *p.Incident, 0
		fewer.Incident, incident.Requests = &incident, nil
		for j, request := range p.Requests {
			if j == i {
				place = len(incident.Requests)
			}
			if !slices.Contains(rivals, j) {
				incident.Requests = append(incident.Requests, request)
			}
		}
		r, err := fewer.playOnce(ctx, Timing{Gaps: 1}, refusing.starts)
		if err != nil {
			return false, err
		}
		if status := r.status(place); status != 0 && status < http.StatusBadRequest && r.gist(place) != refusing.gist(i) {
			return true, nil
		}
	}
	return false, nil
}
