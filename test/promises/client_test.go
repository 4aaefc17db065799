package promises

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/promises/fact"
)

// usualRate is in requests a second. Each makes up to three hops and fourteen facts.
const usualRate = 30

var usualProtocols = []string{"http", "grpc", "grpc", "tcp", "udp"}

// A call is what the client sent, and what it got back.
type call struct {
	id        string
	padding   string
	datagrams bool // some hop is by UDP
	due, done time.Time
	trail     []fact.Fact
	err       error
}

// A client is outside the recording. It sends each request when it is due, whatever has become of
// the earlier ones, and counts latency from then.
type client struct {
	rate atomic.Int64
	stop func()

	mu    sync.Mutex
	calls []call
}

// A requestKey names a client's request by the witness that it was sent to, and its id.
type requestKey struct {
	witness netip.AddrPort
	id      string
}

// An exchange is when a client began to send a request, and when it had the answer, if it ever did.
type exchange struct{ sent, answered time.Time }

// exchangeOf returns the client's side of the request that a fact is about. It is zero if no client sent it.
func (f *fleet) exchangeOf(said fact.Fact) exchange {
	stored, _ := f.exchanges.Load(requestKey{f.address(said.Name), said.Message})
	found, _ := stored.(exchange)
	return found
}

// load starts a client that sends requests along random routes among some witnesses.
func (f *fleet) load(witnesses []string, protocols ...string) *client {
	if protocols == nil {
		protocols = usualProtocols
	}
	c, dice := &client{}, f.dice("load")
	c.rate.Store(usualRate)
	web := &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 8}}
	c.stop = background(func(stopped <-chan struct{}) {
		var waiting sync.WaitGroup
		defer web.CloseIdleConnections()
		defer waiting.Wait()
		for n, due := 0, now(); sleep(due.Sub(now()), stopped); n++ {
			request := fact.Message{ID: fmt.Sprint("request-", n, "."), Padding: strings.Repeat(fmt.Sprint(dice.Uint32()), 1<<dice.IntN(11))}
			for i := range 2 + dice.IntN(3) {
				witness, via := pick(dice, witnesses), pick(dice, protocols)
				if i == 0 {
					via = "http" // the client itself calls the first
				}
				request.Route = append(request.Route, f.hop(witness, via))
			}
			made := call{id: request.ID, padding: request.Padding, due: due}
			made.datagrams = slices.ContainsFunc(request.Route[1:], func(h fact.Hop) bool { return h.Via == "udp" })
			waiting.Go(func() {
				key, sent := requestKey{request.Route[0].Witness, request.ID}, now()
				f.exchanges.Store(key, exchange{sent: sent})
				made.trail, made.err = post(web, request)
				made.done = now()
				if made.trail != nil {
					f.exchanges.Store(key, exchange{sent: sent, answered: made.done})
				}
				c.mu.Lock()
				defer c.mu.Unlock()
				c.calls = append(c.calls, made)
			})
			due = due.Add(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(c.rate.Load())))
		}
	})
	f.Cleanup(c.stop)
	return c
}

// post hands a request to the first witness on its route.
func post(web *http.Client, request fact.Message) ([]fact.Fact, error) {
	url := "http://" + request.Route[0].Witness.String()
	request.Route = request.Route[1:]
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	response, err := web.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer fact.Message
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return nil, err
	}
	if answer.Failed != "" {
		err = errors.New(answer.Failed)
	} else if request.Rounds > 0 && answer.Result != fact.Toil(request.ID, request.Rounds) {
		err = fmt.Errorf("%s was answered wrongly", request.ID)
	}
	return answer.Trail, err
}

// between returns the finished calls that were due in a span.
func (c *client) between(s span) []call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.calls), func(made call) bool { return !s.holds(made.due) })
}

// latencies describes how long some calls took.
func latencies(calls []call) string {
	var took []time.Duration
	for _, c := range calls {
		took = append(took, c.done.Sub(c.due))
	}
	if slices.Sort(took); took == nil {
		return "no calls"
	}
	return fmt.Sprintf("%d calls, p50 %v, p99 %v, max %v", len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
}
