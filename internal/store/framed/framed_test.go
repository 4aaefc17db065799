package framed

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectinprocess"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
)

// An echo answers a Get with its id, unless the purpose says otherwise.
type echo struct {
	api.UnimplementedRecorderHandler
	held, release chan struct{}

	transport *Transport
	client    api.RecorderClient
	dials     atomic.Int32
	serving   sync.WaitGroup
	restart   func() // ends the connections that there are
}

func (e *echo) Get(_ context.Context, r *api.GetRequest) (*api.GetResponse, error) {
	switch r.Purpose {
	case "hold":
		close(e.held)
		<-e.release
	case "absent":
		return nil, connect.NewError(connect.CodeNotFound, "absent")
	case "absent elsewhere":
		return nil, connect.NewError(connect.CodeNotFound, "absent").WithRemote()
	}
	return &api.GetResponse{Item: &api.Item{Body: r.Id}}, nil
}

const admitted = 1 << 20

func newEcho(t *testing.T) *echo {
	e, calls := &echo{held: make(chan struct{}), release: make(chan struct{})}, connect.NewServer()
	api.RegisterRecorderHandler(calls, e)
	server := Server{Calls: calls, Decode: proto.Unmarshal, Timeout: time.Minute}
	server.Admit = func(_ context.Context, _ string, size int64) (func(), error) {
		if size > admitted {
			return nil, connect.NewError(connect.CodeResourceExhausted, "too large")
		}
		return func() {}, nil
	}
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	e.restart = func() {
		stop()
		e.serving.Wait()
		ctx, stop = context.WithCancel(t.Context())
	}
	e.transport = &Transport{Fallback: connectinprocess.New(calls), Dial: func() (net.Conn, error) {
		e.dials.Add(1)
		e.serving.Go(func() { server.Serve(ctx, must.Get(listener.Accept())) })
		return net.Dial("tcp", listener.Addr().String())
	}}
	e.client = api.NewRecorderClient(connect.NewClient(e.transport))
	t.Cleanup(func() {
		e.restart()
		e.transport.Close()
		must.Do(t, listener.Close())
	})
	return e
}

func (e *echo) check(t *testing.T, id []byte) {
	t.Helper()
	answer, err := e.client.Get(t.Context(), &api.GetRequest{Id: id})
	if err != nil || !bytes.Equal(answer.Item.Body, id) {
		t.Fatalf("sent %.20q, and got %.20q: %v", id, answer.GetItem().GetBody(), err)
	}
}

func TestOneConnectionCarriesAnswersErrorsAndRefusals(t *testing.T) {
	e := newEcho(t)
	for want, request := range map[connect.Code]*api.GetRequest{
		connect.CodeNotFound:          {Purpose: "absent"},
		connect.CodeUnknown:           {Purpose: "absent elsewhere"},
		connect.CodeResourceExhausted: {Id: make([]byte, 2*admitted)},
	} {
		if _, err := e.client.Get(t.Context(), request); err == nil || connect.CodeOf(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
		e.check(t, nil)
		e.check(t, bytes.Repeat([]byte{byte(want)}, admitted/2))
	}
	if n := e.dials.Load(); n != 1 {
		t.Errorf("it took %d connections", n)
	}
}

func TestALateAnswerIsNotTakenForTheNext(t *testing.T) {
	e := newEcho(t)
	ctx, giveUp := context.WithCancel(t.Context())
	go func() {
		<-e.held
		giveUp()
	}()
	if _, err := e.client.Get(ctx, &api.GetRequest{Id: []byte("first"), Purpose: "hold"}); !errors.Is(err, context.Canceled) {
		t.Errorf("a call that was given up returned %v", err)
	}
	close(e.release)
	e.check(t, []byte("second"))
}

func TestARestartBetweenCallsFailsNeither(t *testing.T) {
	e := newEcho(t)
	e.check(t, []byte("before"))
	e.restart()
	_, _ = e.transport.idle[0].Read(make([]byte, 1)) // it returns once the end has arrived
	e.check(t, []byte("after"))
}

func TestAServerThatDeclinesIsCalledTheOtherWay(t *testing.T) {
	e := newEcho(t)
	e.transport.Dial = func() (net.Conn, error) {
		e.dials.Add(1)
		return nil, ErrDeclined
	}
	e.check(t, []byte("first"))
	e.check(t, []byte("second"))
	if n := e.dials.Load(); n != 1 {
		t.Errorf("it was asked %d times", n)
	}
}
