package simkernel

import (
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestWhetherAProxyHangsUpIsShownOrAChoice(t *testing.T) {
	for name, c := range map[string]struct {
		told, replied      int64 // in a recorded request whose client left at 1 s
		way                int
		hangsUp, isAChoice bool
	}{
		"nothing shows it":                 {0, 0, 0, true, true},
		"a control takes the other way":    {0, 0, 1, false, true},
		"a recorded server was told":       {1001 * ms, 0, 1, true, false},
		"a recorded server went on":        {0, 1500 * ms, 0, false, false},
		"it replied too soon to show that": {0, 1001 * ms, 0, true, true},
	} {
		x := proxyOf(t, 1000*ms, []func(proxiedCall){proxiedCall.serverSends, proxiedCall.serverWrites, proxiedCall.clientReads, proxiedCall.clientDecodes})
		client, server := x.server.talks[0], x.upstream[0].socket
		p := client.socket.owner
		p.leftLog, p.world.Imposed.Ways = true, map[ChoiceID]int{{Address: x.server.address}: c.way}
		x.noteHangUp("", 1000*ms, c.told, c.replied)
		client.awaited, server.inbox = &flight{socket: server, like: x.hops[0]}, nil
		client.hangUpOnProxy()
		for _, op := range p.turnEnd.deferredOps {
			op.do()
		}
		if told := slices.ContainsFunc(server.inbox, func(f *frame) bool { return f.end }); told != c.hangsUp || len(p.choices) > 0 != c.isAChoice {
			t.Errorf("%s: the server is told: %v; the choices are %v", name, told, p.choices)
		}
	}
}

func TestARetryMayGoToAnyReplicaHoweverManyRequestsOneHasHad(t *testing.T) {
	for way, want := range []string{"a", "b", "c"} {
		usual := opening(4, abi.Stream)
		w, ps := changed(lifeOf("client", "h"), lifeOf("a", "h", usual), lifeOf("b", "h", listening("127.0.0.1:2")), lifeOf("c", "h", listening("127.0.0.1:3")))
		w.Imposed.Ways = map[ChoiceID]int{{Address: "proxy", Nth: 1}: way}
		client := &talk{socket: &socket{owner: ps[0]}, with: &outsider{address: "proxy"}}
		client.with.asProxy()
		retry := passage{like: pick{server: usual}, picks: slices.Repeat([]pick{{server: usual}}, 20), isRepeated: true}
		if got := nameOf(client.pickReplica(retry, new(abi.Record))); got != want || len(ps[0].choices) != 1 || len(ps[0].choices[0].Ways) != 3 {
			t.Errorf("way %d gives it to %s, with the choices %v", way, got, ps[0].choices)
		}
	}
}

func TestANewConnectionToATranslatedAddressMayReachAnyReplica(t *testing.T) {
	const public, own, other = "10.96.0.1:80", "10.0.0.1:8080", "10.0.0.3:8080"
	for way := range 2 {
		dial, accepted := opening(4, abi.Stream), opening(4, abi.Stream)
		dial.Traits, dial.Remote, dial.Local, dial.Peer = abi.IsDialled, address(public), address("10.0.0.2:40000"), accepted
		accepted.Local, accepted.Peer = address(own), dial
		lives := []*baseline.Life{lifeOf("client", "a", dial), lifeOf("server-1", "b", listening(own), accepted), lifeOf("server-2", "c", listening(other))}
		lives[1].Process.Service, lives[2].Process.Service = "server", "server"
		w, ps := changed(lives...)
		w.Imposed.Ways = map[ChoiceID]int{{Address: public, Nth: 1}: way}
		ps[0].departs()
		if s := ps[0].dialled(10*ms, public); s.peer == nil || s.peer.owner != ps[1+way] || len(ps[0].choices) != 1 {
			t.Errorf("way %d ends in %v, with the choices %v", way, s.connectErr, ps[0].choices)
		}
	}
}

func TestARequestThatTheProxyWasNeverSeenToRouteIsAGuess(t *testing.T) {
	for request, isGuess := range map[string]bool{"GET /?id=1 HTTP/1.1\r\nHost: a": false, "GET //refunds HTTP/1.1\r\nHost: a": true, "GET / HTTP/1.1\r\nHost: b": true, "PUT / HTTP/1.1\r\nHost: a": true} {
		x := proxyOf(t, 1000*ms, []func(proxiedCall){proxiedCall.serverSends, proxiedCall.serverWrites, proxiedCall.clientReads, proxiedCall.clientDecodes})
		client, b := x.server.talks[0], []byte(request+"\r\n\r\n")
		m, _ := httpwire.ParseRequest(b)
		client.relayRequest(m, b, new(abi.Record))
		if got := slices.ContainsFunc(client.socket.owner.doubts, func(d *Doubt) bool { return strings.Contains(d.Why, "has no request for") }); got != isGuess {
			t.Errorf("%q is a guess: %v", request, got)
		}
	}
	if a, b := httpwire.WithoutIDs("/v1/orders/17"), httpwire.WithoutIDs("/v1/orders/SHP-2"); a != b || a == httpwire.WithoutIDs("/v2/orders/17") {
		t.Errorf("without their ids, two paths are %s and %s", a, b)
	}
}

func TestANewConnectionToASharedPortMayReachAnyOfItsProcesses(t *testing.T) {
	const shared = "127.0.0.1:80"
	for way := range 2 {
		w, ps := changed(lifeOf("client", "h"), lifeOf("a", "h", listening(shared)), lifeOf("b", "h", listening(shared)))
		w.Imposed.Ways = map[ChoiceID]int{{Address: shared, Nth: 1}: way}
		ps[0].departs()
		if s := ps[0].dialled(10*ms, shared); s.peer == nil || s.peer.owner != ps[1+way] || len(ps[0].choices) != 1 {
			t.Errorf("way %d ends in %v, with the choices %v", way, s.connectErr, ps[0].choices)
		}
	}
}

func TestARecordedRequestMayGoElsewhereIfItHasMovedOrItsReplicaIsBusy(t *testing.T) {
	for _, c := range []struct {
		sentAt        int64
		busy, movedTo int
		want          string
		isVaried      bool
	}{{0, 0, 2, "a", false}, {0, 1, 0, "a", true}, {50 * ms, 0, 1, "b", true}, {50 * ms, 0, 2, "c", true}} {
		usual := opening(4, abi.Stream)
		w, ps := changed(lifeOf("client", "h"), lifeOf("a", "h", usual), lifeOf("b", "h", listening("127.0.0.1:2")), lifeOf("c", "h", listening("127.0.0.1:3")))
		w.Imposed.MovedTo = c.movedTo
		client := &talk{socket: &socket{owner: ps[0]}, with: &outsider{address: "proxy"}}
		x := client.with.asProxy()
		x.loadsOf("a")[1].underWay, x.storyLeft[""] = c.busy, 1
		request := passage{like: pick{server: usual}, picks: []pick{{usual, 0}, {usual, 20 * ms}}, isRecorded: true, isOfStory: true}
		x.turns[""] = []turn{{request.picks[0], new(true)}, {request.picks[1], new(false)}}
		if got := nameOf(client.pickReplica(request, &abi.Record{Time: c.sentAt})); got != c.want || ps[0].varies != c.isVaried {
			t.Errorf("%+v: it goes to %s, and a control is asked for: %v", c, got, ps[0].varies)
		}
	}
}

// The other request is for another path, so it is not among the picks of this one's route.
func TestARequestKeepsItsReplicaOnlyWhileItKeepsItsTurn(t *testing.T) {
	for name, c := range map[string]struct {
		sentAt, otherAt             int64
		isMade, isOutside, isVaried bool
		method                      string
	}{
		"before the other":            {sentAt: 100, otherAt: 200},
		"after it":                    {sentAt: 100, otherAt: 50, isMade: true},
		"a little late":               {sentAt: 150, otherAt: 200},
		"passing it":                  {sentAt: 300, otherAt: 200, isMade: true, isVaried: true},
		"passed by it":                {sentAt: 100, otherAt: 200, isMade: true, isVaried: true},
		"while it is late":            {sentAt: 100, otherAt: 50, isVaried: true},
		"passing an outside client's": {sentAt: 300, otherAt: 200, isOutside: true, isVaried: true},
		"passing a check of health":   {sentAt: 300, otherAt: 200, isOutside: true, method: "GET /healthz"},
		"after such a one":            {sentAt: 100, otherAt: 50, isOutside: true},
		"just beside it":              {sentAt: 100, otherAt: 99},
	} {
		usual, other := opening(4, abi.Stream), opening(4, abi.Stream)
		w, ps := changed(lifeOf("client", "h"), lifeOf("a", "h", usual), lifeOf("b", "h", other, listening("127.0.0.1:2")))
		w.Tolerance = 2 * ms
		client := &talk{socket: &socket{owner: ps[0]}, with: &outsider{address: "proxy"}}
		x := client.with.asProxy()
		for server, at := range map[*baseline.Opening]int64{usual: 100, other: c.otherAt} {
			h := &hop{client: &baseline.Exchange{Asks: []abi.Record{{Time: at * ms}}}, server: &baseline.Exchange{Opening: server}, used: server == usual || c.isMade}
			x.hops, x.byAsk[h.client] = append(x.hops, h), h
		}
		if c.isOutside {
			x.hops = slices.DeleteFunc(x.hops, func(h *hop) bool { return h.server.Opening == other })
			other.Requests = []baseline.Request{{Time: c.otherAt * ms, Method: c.method}}
		}
		x.findTurns(ps)
		x.hops, x.storyLeft[""] = nil, 1
		own := pick{usual, 100 * ms}
		client.pickReplica(passage{like: own, picks: []pick{own}, isRecorded: true, isOfStory: true}, &abi.Record{Time: c.sentAt * ms})
		if ps[0].varies != c.isVaried {
			t.Errorf("%s, a control is asked for: %v", name, ps[0].varies)
		}
	}
}

func TestARequestLosesItsTurnToOneThatACanaryGot(t *testing.T) {
	for sentAt, isVaried := range map[int64]bool{150: false, 300: true} {
		usual, canary := opening(4, abi.Stream), opening(4, abi.Stream)
		w, ps := changed(lifeOf("client", "h"), lifeOf("a", "h", usual), lifeOf("b", "h", canary))
		w.Tolerance, canary.Life.Process.Service = 2*ms, "canary"
		client := &talk{socket: &socket{owner: ps[0]}, with: &outsider{address: "proxy"}}
		x := client.with.asProxy()
		picks := []pick{{usual, 100 * ms}, {canary, 200 * ms}}
		x.turns[""], x.turns["canary"], x.storyLeft[""] = []turn{{picks[0], new(true)}}, []turn{{picks[1], new(isVaried)}}, 1
		client.pickReplica(passage{like: picks[0], picks: picks, isRecorded: true, isOfStory: true}, &abi.Record{Time: sentAt * ms})
		if ps[0].varies != isVaried {
			t.Errorf("sent at %d ms, a control is asked for: %v", sentAt, ps[0].varies)
		}
	}
}
