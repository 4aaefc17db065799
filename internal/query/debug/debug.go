// Package debug puts Delve on a replayed process.
//
// Delve traces the real process, and the replay goes on feeding it its recorded answers. Breakpoints
// change only code, and time comes from the tape, so the process cannot tell that it was stopped.
// It is checked as in any replay: whoever sets a variable or calls a function will see it diverge.
package debug

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/go-delve/delve/pkg/config"
	"github.com/go-delve/delve/pkg/terminal"
	"github.com/go-delve/delve/service"
	"github.com/go-delve/delve/service/api"
	"github.com/go-delve/delve/service/rpc2"
)

// A Target is a replayed process that waits at the port for an answer.
type Target struct {
	Pid    int
	Resume uint64 // the address at which Go code will carry on once it is answered
	// Follow answers it, and all its later questions. The process exits when that returns.
	Follow func(context.Context) error
}

// Terminal runs Delve's own command line until the user leaves. If the process got as far as
// the end of its replay, the error is Follow's.
func Terminal(ctx context.Context, t Target) error {
	s, err := attach(ctx, t)
	if err != nil {
		return err
	}
	settings, _ := config.LoadConfig() // the user's own aliases and source paths; the defaults will do
	_, err = terminal.New(leaving{s.client, s.stop}, settings, false).Run()
	return errors.Join(s.end(), err)
}

// leaving makes "exit" end the process without asking, since it cannot run on by itself.
type leaving struct {
	service.Client
	stop func()
}

func (leaving) AttachedToExistingProcess() bool { return false }

func (leaving) IsMulticlient() bool { return false }

func (l leaving) Detach(bool) error {
	l.stop()
	return l.Client.Detach(true)
}

// Serve speaks DAP, and Delve's own protocol, to this user's programs on a loopback address. It
// calls ready once they may connect, and returns when ctx ends or one of them ends the process.
func Serve(ctx context.Context, t Target, address string, ready func(net.Addr)) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		_ = listener.Close()
		return fmt.Errorf("%s is not a loopback address, and a debugger has no password; forward the port instead", address)
	}
	defer listener.Close()
	s, err := attach(ctx, t)
	if err != nil {
		return err
	}
	var relays sync.WaitGroup
	relays.Go(func() {
		for {
			client, err := ownUserListener{listener}.Accept()
			if err != nil {
				return
			}
			relays.Go(func() { s.server.relay(client) })
		}
	})
	ready(listener.Addr())
	ended := make(chan error, 1)
	go func() { ended <- s.server.hear() }()
	select {
	case <-ctx.Done():
	case err = <-ended:
	}
	err = cmp.Or(err, s.end())
	_ = listener.Close()
	relays.Wait() // so that the last answers are passed on
	return err
}

type session struct {
	server *server
	client *rpc2.RPCClient
	stop   func() // ends the feeding
	fed    func() error
}

// attach starts Delve's server. A process at the port is on the driver's stack, where there is
// nothing to see, so it is given its answer and stopped at the first instruction of Go code.
func attach(ctx context.Context, t Target) (*session, error) {
	server, err := startServer(t.Pid)
	if err != nil {
		return nil, err
	}
	conn, relayed := net.Pipe()
	go server.relay(relayed)
	s := &session{server: server, client: rpc2.NewClientFromConn(conn)}
	ctx, s.stop = context.WithCancel(ctx)
	done := make(chan error)
	s.fed = sync.OnceValue(func() error { return <-done })
	go func() {
		err := t.Follow(ctx)
		if ctx.Err() != nil {
			err = nil // the user has left
		}
		done <- err
	}()
	if err := s.runTo(t.Resume); err != nil {
		return nil, errors.Join(s.end(), err)
	}
	return s, nil
}

func (s *session) runTo(address uint64) error {
	breakpoint, err := s.client.CreateBreakpoint(&api.Breakpoint{Addr: address})
	if err != nil {
		return err
	}
	if state := <-s.client.Continue(); state.Exited {
		return errors.New("the process runs no more after this event; choose an earlier one, or look at it with 'reprise state'")
	} else if state.Err != nil {
		return state.Err
	}
	_, err = s.client.ClearBreakpoint(breakpoint.ID)
	return err
}

func (s *session) end() error {
	s.stop()
	s.server.Close() // first, since a process cannot be waited for while it is traced
	return s.fed()
}
