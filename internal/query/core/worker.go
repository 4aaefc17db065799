package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	_ "time/tzdata" // Delve shows a time in its own zone, and the worker cannot open the zone's file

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

// A question has one of its fields set.
type question struct {
	Frozen     *frozen // the core has been written anew
	Goroutines bool
	Locals     *int // the frame
	Evaluate   *string

	Goroutine int64 // for the last two
}

type answer[T any] struct {
	Result T
	Error  string
}

// A Core is Delve with one executable, and a frozen process of that. It is for one goroutine at a time.
type Core struct {
	memory, binary *os.File
	worker         *sandbox.Worker
	answers        *json.Decoder
}

// Start has Delve begin to load the executable at a path. The Core has no process until Freeze, and must be closed.
func Start(executable string) (c *Core, err error) {
	if Stripped(executable) {
		return nil, ErrStripped
	}
	c = new(Core)
	if c.memory, err = newFile("core"); err != nil {
		return nil, err
	}
	if c.binary, err = newFile("inflated"); err != nil {
		return nil, errors.Join(err, c.memory.Close())
	}
	if inflate(c.binary, executable) == nil { // otherwise Delve says what is wrong with it
		executable = pathOf(c.binary)
	}
	c.worker, err = sandbox.StartWorker(workerName, sandbox.Access{Files: map[string]string{corePath: pathOf(c.memory), binaryPath: executable}})
	if err != nil {
		return nil, errors.Join(err, c.memory.Close(), c.binary.Close())
	}
	c.answers = json.NewDecoder(c.worker.Channel)
	return c, nil
}

func newFile(name string) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(fd), name), err
}

func pathOf(f *os.File) string { return fmt.Sprint("/proc/self/fd/", f.Fd()) }

// Freeze copies a process of the executable, in the place of the last. After an error the Core can only be closed.
func (c *Core) Freeze(p Process) error {
	f, err := write(c.memory, p)
	if err != nil {
		return err
	}
	if _, err := ask[any](c, question{Frozen: f}); err != nil {
		return fmt.Errorf("reading the binary's debugging information: %w", err)
	}
	return nil
}

// Close ends Delve, and frees the copy.
func (c *Core) Close() {
	c.worker.Close()
	_ = errors.Join(c.memory.Close(), c.binary.Close()) // they are only memory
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
		case q.Frozen != nil:
			err = r.adopt(q.Frozen)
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
