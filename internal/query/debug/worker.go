package debug

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/go-delve/delve/service"
	"github.com/go-delve/delve/service/api"
	"github.com/go-delve/delve/service/debugger"
	"github.com/go-delve/delve/service/rpc2"
	"github.com/go-delve/delve/service/rpccommon"

	"reprise.dev/reprise/internal/replay/sandbox"
)

// Delve's server reads the window's binary and the process's memory, so it runs in a sandbox.Worker.
// The worker says on its channel why it could not attach, or "", and later "" again once a client has
// ended the process. In the other direction, the channel carries the connections that it is to serve.
const workerName = "debug"

func init() { sandbox.RunIfWorker(workerName, serve) }

// A server is Delve's, seen from outside its sandbox.
type server struct {
	*sandbox.Worker
	news *json.Decoder
}

func startServer(pid int) (*server, error) {
	const yama = "/proc/sys/kernel/yama/ptrace_scope" // for Delve's advice, if it cannot attach
	access := sandbox.Access{Traces: pid, Files: map[string]string{yama: yama}}
	for _, name := range []string{"exe", "auxv", "cmdline", "comm", "maps", "smaps", "stat", "status", "task"} {
		path := fmt.Sprintf("/proc/%d/%s", pid, name)
		access.Files[path] = path
	}
	worker, err := sandbox.StartWorker(workerName, access)
	if err != nil {
		return nil, err
	}
	s := &server{worker, json.NewDecoder(worker.Channel)}
	if err := s.hear(); err != nil {
		s.Close()
		if strings.Contains(strings.ToLower(err.Error()), "could not attach") {
			err = fmt.Errorf("%w; %s", err, sandbox.TraceAdvice)
		}
		return nil, err
	}
	return s, nil
}

// hear waits for the worker's next message.
func (s *server) hear() error {
	var problem string
	if s.news.Decode(&problem) != nil {
		return s.Failure()
	} else if problem != "" {
		return errors.New(problem)
	}
	return nil
}

// dial returns a new connection to the server.
func (s *server) dial() (*net.UnixConn, error) {
	ours, theirs, err := sandbox.Pair()
	if err != nil {
		return nil, err
	}
	if err := sandbox.SendFile(s.Channel, theirs); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	return ours, nil
}

// relay joins a client to the server, until the server's end is closed.
func (s *server) relay(client net.Conn) {
	defer client.Close()
	conn, err := s.dial()
	if err != nil {
		return
	}
	defer conn.Close()
	own, err := s.dial()
	if err != nil {
		return
	}
	defer own.Close()
	requests, replies := bufio.NewReader(client), bufio.NewReader(conn)
	chosen := make(chan protocolRelay, 1)
	go func() {
		defer func() { _ = conn.CloseWrite() }() // either end may leave at any time
		defer close(chosen)
		if first, err := requests.Peek(1); err == nil {
			r := s.relayFor(first[0], checker{rpc2.NewClientFromConn(own)})
			chosen <- r
			_ = r.forward(conn, requests)
		}
	}()
	if _, err := replies.Peek(1); err != nil { // the server may end before the client has spoken
		return
	}
	if r := <-chosen; r != nil {
		_ = r.answer(client, replies)
	}
}

// A protocolRelay passes on a client's requests and the server's answers, each until its reader or its writer fails.
type protocolRelay interface {
	forward(server io.Writer, client io.Reader) error
	answer(client io.Writer, server io.Reader) error
}

// relayFor tells a client's protocol by its first byte.
func (s *server) relayFor(first byte, c checker) protocolRelay {
	if first == 'C' { // DAP's Content-Length
		return &dapRelay{checker: c, frames: map[int]api.EvalScope{}, locals: map[int]api.EvalScope{}}
	}
	return &rpcRelay{checker: c, allowCreate: s.AllowCreate}
}

// serve is the worker's side. It runs until it is killed.
func serve(channel *net.UnixConn, pid int) error {
	ended, news := make(chan struct{}), json.NewEncoder(channel)
	delve := rpccommon.NewServer(&service.Config{
		Listener: channelListener{channel}, AcceptMulti: true, DisconnectChan: ended,
		APIVersion: 2, Debugger: debugger.Config{AttachPid: pid, Backend: "native"},
	})
	if err := delve.Run(); err != nil {
		return news.Encode(err.Error())
	}
	if err := news.Encode(""); err != nil {
		return err
	}
	<-ended
	if err := news.Encode(""); err != nil {
		return err
	}
	select {} // the listener is still reading, so this is no deadlock
}

// A channelListener accepts the connections that come over a worker's channel.
type channelListener struct{ *net.UnixConn }

func (l channelListener) Addr() net.Addr { return l.LocalAddr() }

func (l channelListener) Accept() (net.Conn, error) {
	f, err := sandbox.ReceiveFile(l.UnixConn)
	if err != nil {
		return nil, err
	}
	return sandbox.Conn(f)
}
