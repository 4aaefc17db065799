package task

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"reflect"
	"syscall"

	"reprise.dev/reprise/internal/window"
)

// A Failure is a task's error, as it crosses from a worker.
type Failure struct {
	Text string
	// Unfit says that the cause is likely to be the worker's own, such as its disk or its network. The task is then tried on
	// every other worker, and not on only one more. Either way it is tried last in its dealer's process.
	Unfit bool
	// Mistaken says that the error is a Mistake.
	Mistaken bool
	// Carried has the JSON of each error in its chain whose type was given to Carry, by the name of that type.
	Carried map[string][]byte
}

// ErrUnfit is wrapped by the error of a task that this worker cannot do, and another may.
var ErrUnfit = errors.New("this worker cannot do that")

// Mistake marks an error that comes of the question alone, as when it names an event that its window lacks. Only such an
// error is final on workers, once a second has had it too. It returns nil for nil.
func Mistake(err error) error {
	if err == nil {
		return nil
	}
	return mistake{err}
}

type mistake struct{ error }

func (m mistake) Unwrap() error { return m.error }

// A carrier finds one type of error in a chain, and makes it anew.
type carrier struct {
	find  func(error) (error, bool)
	parse func([]byte) (error, bool)
}

// carriers is written only while packages are initialised.
var carriers = map[string]carrier{}

// Carry lets errors.As find errors of a type in those that come from workers. JSON must keep all that such an error says.
// Call it from a package's init.
func Carry[E error]() {
	carriers[reflect.TypeFor[E]().String()] = carrier{
		find: func(err error) (error, bool) { return errors.AsType[E](err) },
		parse: func(text []byte) (error, bool) {
			var e E
			err := json.Unmarshal(text, &e)
			return e, err == nil
		},
	}
}

func init() { Carry[*window.Broken]() }

// FailureOf describes a task's error.
func FailureOf(err error) *Failure {
	f := &Failure{Text: err.Error(), Unfit: isUnfit(err), Carried: map[string][]byte{}}
	_, marked := errors.AsType[mistake](err)
	f.Mistaken = marked && !f.Unfit
	for name, c := range carriers {
		if found, ok := c.find(err); ok {
			f.Carried[name], _ = json.Marshal(found) // without it, only the text crosses
		}
	}
	return f
}

// isUnfit reports whether an error may be the machine's. That includes damage, which may be to the worker's own copy.
func isUnfit(err error) bool {
	_, errno := errors.AsType[syscall.Errno](err)
	_, file := errors.AsType[*fs.PathError](err)
	_, network := errors.AsType[net.Error](err)
	_, damaged := errors.AsType[*window.Damaged](err)
	return errno || file || network || damaged || errors.Is(err, ErrUnfit)
}

func (f *Failure) Error() string { return f.Text }

// Unwrap returns the errors that were carried.
func (f *Failure) Unwrap() (errs []error) {
	for name, c := range carriers {
		if e, ok := c.parse(f.Carried[name]); ok {
			errs = append(errs, e)
		}
	}
	return errs
}
