package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	_ "time/tzdata" // Delve shows a time in its own zone, and the worker cannot open the zone's file

	delve "github.com/go-delve/delve/pkg/proc/core"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/sandbox"
)

// Delve trusts the binary and the memory that it reads, and a window may come from anyone. So Delve
// runs in a sandbox.Worker, which is given these two files and answers each question with a line of JSON.
const (
	workerName = "core"
	corePath   = "/proc/self/core"
	binaryPath = "/proc/self/binary"
)

func init() { sandbox.RunIfWorker(workerName, serve) }

// A question has one of its fields set, or none to ask whether the core can be read.
type question struct {
	Goroutines bool
	Locals     *int // the frame
	Evaluate   *string

	Goroutine int64 // for the last two
}

type answer[T any] struct {
	Result T
	Error  string
}

// A Core is a process, frozen. It is for one goroutine at a time.
type Core struct {
	file    *os.File
	worker  *sandbox.Worker
	answers *json.Decoder
}

// Open freezes p, whose executable is at a path.
func Open(p Process, executable string) (c *Core, err error) {
	if Stripped(executable) {
		return nil, ErrStripped
	}
	fd, err := unix.MemfdCreate("core", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	c = &Core{file: os.NewFile(uintptr(fd), "core")}
	if err = freeze(c.file, p); err == nil {
		c.worker, err = sandbox.StartWorker(workerName, sandbox.Access{Files: map[string]string{corePath: fmt.Sprint("/proc/self/fd/", fd), binaryPath: executable}})
	}
	if err != nil {
		return nil, errors.Join(err, c.file.Close())
	}
	c.answers = json.NewDecoder(c.worker.Channel)
	if _, err := ask[any](c, question{}); err != nil {
		c.Close()
		return nil, fmt.Errorf("reading the binary's debugging information: %w", err)
	}
	return c, nil
}

func freeze(f *os.File, p Process) (err error) {
	defer survive(&err)
	return write(f, p)
}

// Close frees the copy.
func (c *Core) Close() {
	c.worker.Close()
	_ = c.file.Close()
}

// Goroutines lists the goroutines: the running one, and then the rest from the newest.
func (c *Core) Goroutines() ([]Goroutine, error) {
	return ask[[]Goroutine](c, question{Goroutines: true})
}

// Locals returns the arguments and variables of a frame, which is a place in a goroutine's Stack.
// Those that the compiler no longer needed there are left out.
func (c *Core) Locals(goroutine int64, frame int) ([]Variable, error) {
	return ask[[]Variable](c, question{Locals: &frame, Goroutine: goroutine})
}

// Evaluate returns the value of a Go expression. Names are sought in the innermost frame that has
// them all, outside the runtime, trying goroutines in the order of Goroutines; or only in one
// goroutine, if that is not 0. So a package's variable, such as main.orders, always works.
func (c *Core) Evaluate(expression string, goroutine int64) (Value, error) {
	return ask[Value](c, question{Evaluate: &expression, Goroutine: goroutine})
}

func ask[T any](c *Core, q question) (T, error) {
	var a answer[T]
	if json.NewEncoder(c.worker.Channel).Encode(q) != nil || c.answers.Decode(&a) != nil {
		return a.Result, c.worker.Failure()
	}
	if a.Error != "" {
		return a.Result, errors.New(a.Error)
	}
	return a.Result, nil
}

// serve is the worker's side.
func serve(channel *net.UnixConn, _ int) error {
	r, unreadable := openReader()
	for questions := json.NewDecoder(channel); ; {
		var q question
		if err := questions.Decode(&q); err != nil {
			return err
		}
		var a answer[any]
		err := unreadable
		switch {
		case err != nil:
		case q.Goroutines:
			a.Result, err = r.Goroutines()
		case q.Locals != nil:
			a.Result, err = r.Locals(q.Goroutine, *q.Locals)
		case q.Evaluate != nil:
			a.Result, err = r.Evaluate(*q.Evaluate, q.Goroutine)
		}
		if err != nil {
			a.Error = err.Error()
		}
		if err := json.NewEncoder(channel).Encode(a); err != nil {
			return err
		}
	}
}

func openReader() (_ *reader, err error) {
	defer survive(&err)
	group, err := delve.OpenCore(corePath, binaryPath, nil)
	if err != nil {
		return nil, err
	}
	return &reader{target: group.Selected}, nil
}
