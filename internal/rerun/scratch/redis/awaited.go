package redis

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

var blockingPops = []string{"blpop", "brpop", "bzpopmin", "bzpopmax", "blmpop", "bzmpop", "blmove", "brpoplpush"}

// Awaited is for engine.Waiting. A worker makes the same pop again and again. The answer must name one of that pop's keys, or else have
// been too long in coming for any other command. If two kinds of pop fit, it is not known which was made.
func (*Engine) Awaited(answer []byte, waited int64, later [][]byte) (request []byte, timeout int64) {
	const long = 20_000 // µs
	v := parse(answer)
	for _, b := range later {
		args := arguments(b)
		if len(args) < 3 || !slices.Contains(blockingPops, args[0]) || bytes.Equal(b, request) {
			continue
		}
		moves := args[0] == "blmove" || args[0] == "brpoplpush"
		namesKey := len(v.Items) > 1 && slices.Contains(args[1:], string(v.Items[0].Text))
		hasRunOut := v.Kind == '_' && blockingTimeout(args).Microseconds() > 0
		if !namesKey && (waited < long || !hasRunOut && (!moves || v.Kind != '$')) {
			continue
		}
		if request != nil {
			return nil, 0
		}
		if request = b; hasRunOut {
			timeout = blockingTimeout(args).Microseconds()
		}
	}
	return request, timeout
}

// timeoutIn returns which of a blocking command's arguments is its timeout, and the unit of that.
func timeoutIn(args []string) (at int, unit time.Duration) {
	block := slices.IndexFunc(args[:len(args)-1], func(arg string) bool { return strings.EqualFold(arg, "block") })
	switch {
	case strings.HasPrefix(args[0], "xread") && block > 0:
		return block + 1, time.Millisecond
	case strings.HasSuffix(args[0], "mpop") && len(args) > 1:
		return 1, time.Second
	}
	return len(args) - 1, time.Second
}

// blockingTimeout is how long a command may block, or 0 if it may for ever or does not.
func blockingTimeout(args []string) time.Duration {
	at, unit := timeoutIn(args)
	timeout, _ := time.ParseDuration(args[at] + unit.String()[1:]) // the server refuses what is not a number
	return timeout
}

// waitingAsLongAs returns a blocking command with a longer timeout, if its twin was served after its own had passed. The real server
// looks for timeouts only ten times a second when it is idle, and first serves the write that wakes it. A copy is punctual.
func waitingAsLongAs(twin *engine.Request, request []byte) []byte {
	const mostLate, margin = 110 * time.Millisecond, 2 * time.Millisecond
	args := arguments(request)
	timeout, took := blockingTimeout(args), time.Duration(twin.Answered-twin.Sent)*time.Microsecond
	if timeout <= 0 || twin.Unanswered || parse(twin.Answer).Kind == '_' || took+margin < timeout {
		return request
	}
	at, unit := timeoutIn(args)
	longer := (min(took, timeout+mostLate) + margin).Round(time.Millisecond)
	args[at] = strconv.FormatFloat(float64(longer)/float64(unit), 'f', -1, 64)
	return encode(args...)
}
