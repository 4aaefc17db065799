package recorder_test

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

func startOne(t *testing.T) *recordertest.Fleet {
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	return f
}

// A disk keeps the first of two items with one id.
func TestNobodyCanTakeTheIDOfAnothersItem(t *testing.T) {
	recordertest.InVirtualTime(t, testNobodyCanTakeTheIDOfAnothersItem)
}

func testNobodyCanTakeTheIDOfAnothersItem(t *testing.T) {
	f := startOne(t)
	agent, reader := f.Dial(config.RoleAgent).Cluster("us"), f.Dial(config.RoleClient).Cluster("us")
	entry := audit.Entry{Deed: audit.Deed{Who: "client", Action: audit.Pull}, Time: 1}.Item()
	binary := must.Get(agent.WrapChunk(must.Get(f.Config.Keys.HashKey()), []byte("a binary that is yet to be deployed")))
	for what, err := range map[string]error{
		"an audit entry as a seal":  reader.Put(t.Context(), client.Note(client.TopicSeals, 1, entry.Summary)),
		"an audit entry as a pin":   reader.Put(t.Context(), client.Note(retention.TopicPins, 1, entry.Summary)),
		"an audit entry as a chunk": agent.Put(t.Context(), client.Item{ID: entry.ID, Body: entry.Summary}),
		"a false chunk":             agent.Put(t.Context(), client.Item{ID: client.ID(binary.Label.Id), Body: []byte("something else")}),
	} {
		if !errors.Is(err, client.ErrRefused) {
			t.Errorf("%s: %v", what, err)
		}
	}
	must.Do(t, agent.PutWrapped(t.Context(), binary))
}

func TestWhatWouldMisleadReadersIsRefused(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatWouldMisleadReadersIsRefused)
}

func testWhatWouldMisleadReadersIsRefused(t *testing.T) {
	f := startOne(t)
	agent, reader := f.Dial(config.RoleAgent).Cluster("us"), f.Dial(config.RoleClient).Cluster("us")
	pin := func(turn int64) error {
		return reader.Put(t.Context(), client.Note(retention.TopicPins, turn, fmt.Appendf(nil, `{"name":"p","from":1,"to":2,"state":"held","turn":%d}`, turn)))
	}
	summary := func(cluster string, at int64) error {
		return agent.Put(t.Context(), client.Note(client.TopicSummaries, at, (&format.Summary{Host: "host", Cluster: cluster, Time: 1}).Encode()))
	}
	for what, err := range map[string]error{
		"a malformed pin":              reader.Put(t.Context(), client.Note(retention.TopicPins, 1, []byte("x"))),
		"a pin that none could remove": pin(math.MaxInt64),
		"another cluster's summary":    summary("eu", 1),
		"a summary at another time":    summary("us", 2),
	} {
		if !errors.Is(err, client.ErrRefused) {
			t.Errorf("%s: %v", what, err)
		}
	}
	must.Do(t, errors.Join(pin(1), summary("us", 1)))
}

func TestCallsAreLimitedInSize(t *testing.T) {
	t.Parallel()
	f := startOne(t)
	agent := f.Dial(config.RoleAgent).Cluster("us")
	post := func(size int) error {
		return agent.Post(t.Context(), &api.Notice{Key: "listeners/host", Value: make([]byte, size), Posted: int64(size), Expires: math.MaxInt64})
	}
	must.Do(t, post(100<<10))
	_, report := agent.Report(t.Context(), &api.AgentHealth{Host: "host", Problem: string(make([]byte, 1<<20))})
	if post(300<<10) == nil || post(1<<20) == nil || report == nil {
		t.Error("a host can put as much as it likes in every reader's answer")
	}
	_, err := agent.Recorders[0].Put(t.Context(), &api.PutRequest{Items: slices.Repeat([]*api.Item{{}}, 1<<19)})
	if wantError(t, "half a million empty items", err, "too many fields"); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("the code is %v", connect.CodeOf(err))
	}
}

func TestAHostsIdleConnectionsAreBounded(t *testing.T) {
	t.Parallel()
	f := startOne(t)
	dialer := tls.Dialer{Config: must.Get(f.Config.Keys.AgentTLS("host"))}
	var first net.Conn
	for range 129 {
		conn := must.Get(dialer.DialContext(t.Context(), "tcp", f.Config.Clusters[0].Recorders[0].Address))
		defer conn.Close()
		must.Get(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: recorder\r\n\r\n"))
		must.Get(conn.Read(make([]byte, 1)))
		first = cmp.Or(first, conn)
	}
	must.Do(t, first.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.ReadAll(first); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest is still open")
	}
}

func TestARecorderThatRestartsSpreadsNoFault(t *testing.T) {
	recordertest.InVirtualTime(t, testARecorderThatRestartsSpreadsNoFault)
}

func testARecorderThatRestartsSpreadsNoFault(t *testing.T) {
	f := startOne(t)
	posted := bulletin(orders)
	must.Do(t, f.Dial(config.RoleInjector).Cluster("us").Post(t.Context(), posted))
	f.StopAll()
	f.StartAll()
	notices := must.Get(f.Dial(config.RoleInjector).Cluster("us").Notices(t.Context()))
	if slices.ContainsFunc(notices, func(n *api.Notice) bool { return n.Key == posted.Key }) {
		t.Errorf("the board has %v", notices)
	}
}
