package verdicts

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

// stageHandovers makes one request, named call-WAY-N., for each way of passing work that a trace may lose or misplace.
func (f *fleet) stageHandovers() {
	request := func(way string, n int) {
		f.call("GET", 7001, fmt.Sprintf("/%s?id=call-%[1]s-%d.&key=call-twice-1.", way, n))
	}
	await := func(line string) { f.eventually(line, func() bool { return f.printed(line) }) }

	f.must(exec.Command("redis-cli", "-h", f.host, "rpush", "once", "call-twice-1.").Run())
	await("FINISHED call-twice-1.")
	publisher, err := net.Dial("tcp", f.at(4222))
	f.must(err)
	defer publisher.Close()
	fmt.Fprint(publisher, "CONNECT {}\r\nPUB bridged 14\r\ncall-bridge-1.\r\n")
	await("FINISHED call-bridge-1.")
	for _, way := range []string{"later", "again", "armed", "asleep", "several", "retried", "retry", "lookalike", "registered", "pending", "stopped", "cancels"} {
		request(way, 1)
	}
	for _, way := range []string{"trip", "seat", "sorted", "script", "pull"} {
		request(way, 1)
	}
	for _, line := range []string{"FINISHED call-registered-1.", "SEATED", "POPPED", "PULLED"} {
		await(line)
	}
	for _, way := range []string{"transaction", "backlog", "oneway", "dispatcher"} {
		request(way, 1)
		request(way, 2)
	}
	var flight sync.WaitGroup
	flight.Go(func() { request("lead", 1) })
	await("MADE call-lead-1.")
	flight.Go(func() { request("follow", 1) })
	flight.Go(func() { request("locked", 1) })
	flight.Go(func() { request("locked", 2) })
	request("followed", 1)
	await("FINISHED call-later-1.")
	f.call("GET", 7000, "/open")
	flight.Wait()
	f.eventually("each record is consumed", func() bool { return f.count("FINISHED call-front-") == 6 })
	request("retry", 2) // both processes run again, so the goroutines of the requests above come to rest
}

func TestATraceHasItsWorkOrSaysWhereItStopped(t *testing.T) {
	f := newFleet(t)
	f.nginx(7200, "upstream both { server HOST:7002; server HOST:7000 backup; } "+
		"server { listen HOST:7200; location / { proxy_pass http://both; proxy_next_upstream http_503; } }")
	f.serve(f.folder(), "/usr/sbin/nats-server", "-a", f.host)
	f.awaitListener(4222)
	mute, err := net.Listen("tcp", f.at(7300))
	f.must(err)
	defer mute.Close()
	f.upDesks(map[string]string{"NATS": f.at(4222), "REDIS": f.redis(), "PROXY": f.at(7200), "ONE_WAY": f.at(7300)})
	from := time.Now()
	f.stageHandovers()
	j, in := f.newTraceJudge(f.pull("w", from, time.Now().Add(time.Second), "--partial"))

	// Each trace begins afresh, and replays only what it asks for, as in a large window.
	traceOf := func(request string) *trace.Trace {
		tracer := trace.New(in)
		tracer.SmallWindow = 0
		tree, err := tracer.Trace(t.Context(), j.events[request][0])
		f.must(err)
		return tree
	}
	made := func(request string) []string { return j.truth[[2]string{"MADE", request}] }
	consumed := func(request string, record int) string { return made(made(request)[record])[0] }
	handedOver := []string{"call-later-1.", "call-dispatcher-1.", "call-backlog-2.", "call-registered-1.", "call-trip-1."}
	seated := made(made("call-trip-1.")[0])[1]
	for _, c := range []struct {
		request, has, doubts, hasNot, missing string
	}{
		{request: "call-retry-1.", has: made("call-retry-1.")[1]},
		{request: "call-later-1.", has: made("call-later-1.")[0]},
		{request: "call-dispatcher-1.", has: made("call-dispatcher-1.")[0]},
		{request: "call-armed-1.", missing: "a timer is still set"},
		{request: "call-asleep-1.", missing: "a goroutine is still at work"},
		{request: "call-several-1.", has: consumed("call-several-1.", 1)},
		{request: "call-backlog-2.", has: consumed("call-backlog-2.", 0)},
		{request: "call-transaction-2.", doubts: consumed("call-transaction-2.", 0), hasNot: consumed("call-transaction-1.", 0)},
		{request: "call-follow-1.", doubts: made("call-lead-1.")[0]},
		{request: "call-locked-1.", doubts: made("call-lead-1.")[0]},
		{request: "call-locked-2.", doubts: made("call-lead-1.")[0]},
		{request: "call-registered-1.", has: made("call-registered-1.")[0]},
		{request: "call-cancels-1.", doubts: made("call-registered-1.")[0], hasNot: made("call-registered-1.")[0]},
		{request: "call-pending-1.", missing: "a context.AfterFunc has yet to run"},
		{request: "call-stopped-1."},
		{request: "call-trip-1.", has: consumed("call-trip-1.", 0), doubts: seated},
		{request: "call-seat-1.", hasNot: seated},
		{request: "call-sorted-1.", missing: "if the ZADD that front sent at "},
		{request: consumed("call-sorted-1.", 0), missing: "from a sorted set"},
		{request: "call-script-1.", missing: "if the EVAL that front sent at "},
		{request: "call-pull-1.", hasNot: consumed("call-pull-1.", 0)},
		{request: "call-again-1.", hasNot: made("call-twice-1.")[0], missing: "no recorded process is seen to take"},
		{request: "call-bridge-1.", has: made("call-bridge-1.")[0], missing: "does not show who produced"},
		{request: "call-lookalike-1.", has: made("call-lookalike-1.")[0], missing: "is not decoded"},
		{request: "call-oneway-1.", hasNot: made("call-oneway-2.")[0], missing: "is not decoded"},
		{request: "call-oneway-2.", has: made("call-oneway-2.")[0], missing: "is not decoded"},
	} {
		tree := traceOf(c.request)
		var shown, doubted []format.EventID
		for _, s := range tree.Spans {
			shown = append(shown, s.Events...)
		}
		for _, u := range tree.Uncertain {
			doubted = append(doubted, u.Events...)
		}
		holds := func(events []format.EventID, call string) bool {
			return slices.ContainsFunc(j.events[call], func(e format.EventID) bool { return slices.Contains(events, e) })
		}
		for _, s := range tree.Spans {
			if isOwn := c.request == "call-retry-1."; holds(s.Events, c.has) && c.has != "" && isOwn != (s.Uncertain == "") && (isOwn || slices.Contains(handedOver, c.request)) {
				t.Errorf("%s in the trace of %s rests on %q", c.has, c.request, s.Uncertain)
			}
		}
		if holds(shown, c.hasNot) {
			t.Errorf("the trace of %s has another's call: %+v", c.request, tree)
		}
		missing := fmt.Sprint(tree.Missing)
		switch {
		case strings.Contains(missing, "messages level"): // to which a starved process falls
		case c.has != "" && !holds(shown, c.has), c.doubts != "" && !holds(doubted, c.doubts):
			t.Errorf("the trace of %s lacks %s%s: %+v", c.request, c.has, c.doubts, tree)
		case !strings.Contains(missing, c.missing), c.missing == "" && len(tree.Missing) > 0 && !hasHoles(in):
			t.Errorf("the trace of %s lists %s as missing; want %q", c.request, missing, c.missing)
		}
	}

	for _, e := range j.events["call-bridge-1."] {
		tree, err := trace.New(in).Trace(t.Context(), e)
		f.must(err)
		if tree.Spans[0].Method != "MSG bridged" && len(tree.Spans) > 1 {
			t.Errorf("the bridge's publishing is taken for the cause of what it took: %+v", tree)
		}
	}

	// Neither backend has the text, and only the second one's reply reaches the caller.
	story := list[struct{ Traces []trace.Trace }](f, "history", "call-retried-1.", "--around", from.UTC().Format(time.RFC3339Nano), "--gap", "1s", "-o", "story")[0]
	for _, backend := range []string{"other", "back"} {
		if len(story.Traces) != 1 || !slices.ContainsFunc(story.Traces[0].Spans, func(s trace.Span) bool { return s.Process == backend }) {
			t.Errorf("the history lacks the proxy's call to %s: %+v", backend, story)
		}
	}
}

func hasHoles(in *inspect.Inspector) bool {
	return slices.ContainsFunc(in.Missing, func(g window.Gap) bool { return g.Level == format.LevelMissing })
}
