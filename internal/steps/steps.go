// Package steps tells a user which of a command's steps are keeping it waiting. Any number may be under way at once.
package steps

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// long is how long a step must last to be worth telling of.
const long = 2 * time.Second

// A Listener's functions are called from any goroutine.
type Listener struct {
	// Say is given each step that has become long, and later how long it took.
	Say func(line string)
	// Advanced is called whenever a step begins or goes on.
	Advanced func()
}

type listenerKey struct{}

// WithListener returns a context whose steps are told to a listener.
func WithListener(ctx context.Context, l Listener) context.Context {
	return context.WithValue(ctx, listenerKey{}, l)
}

// A Step is under way. A nil one has no listener.
type Step struct {
	Listener
	name  string
	began time.Time
	timer *time.Timer

	mu     sync.Mutex
	saidAt time.Time
	isOver bool
}

// Begin begins a step, which must be ended.
func Begin(ctx context.Context, format string, args ...any) *Step {
	l, ok := ctx.Value(listenerKey{}).(Listener)
	if !ok {
		return nil
	}
	l.Advanced()
	s := &Step{Listener: l, name: fmt.Sprintf(format, args...), began: time.Now()}
	s.saidAt = s.began
	s.timer = time.AfterFunc(long, func() { s.say(s.name) })
	return s
}

// Report says how far the step has come, unless it has only just begun or been told of.
func (s *Step) Report(format string, args ...any) {
	if s != nil {
		s.Advanced()
		s.say(s.name + ": " + fmt.Sprintf(format, args...))
	}
}

func (s *Step) say(line string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isOver && time.Since(s.saidAt) >= long {
		s.saidAt = time.Now()
		s.Say(line)
	}
}

// End ends the step, unless it has ended. Nothing more is said of it afterwards.
func (s *Step) End() {
	if s == nil {
		return
	}
	s.timer.Stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isOver && s.saidAt != s.began {
		s.Say(fmt.Sprintf("%s took %.1f s", s.name, time.Since(s.began).Seconds()))
	}
	s.isOver = true
}
