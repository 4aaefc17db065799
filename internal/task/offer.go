package task

import (
	"context"
	"fmt"
	"sync/atomic"
)

// A task may find only as it runs that it needs something of its command: a file that is too large to share beforehand, or
// other tasks, which only the command can deal. So a command can offer its tasks a function to call.
// Invariant: an answer depends only on its question and on the task's arguments, so the task is still a function of those.

// An Offer names such a function in a task's arguments. Gob must be able to encode Q and A.
type Offer[Q, A any] uint64

// An Asker is a Job whose tasks can call their command's offers.
type Asker interface {
	Ask(ctx context.Context, offer uint64, question []byte) ([]byte, error)
}

type (
	offerKey    uint64
	offeredFunc func(ctx context.Context, question []byte) ([]byte, error)
)

var lastOffer atomic.Uint64

// NewOffer lets the dealer's tasks call a function, from any number of goroutines.
func NewOffer[Q, A any](d *Dealer, answer func(context.Context, Q) (A, error)) Offer[Q, A] {
	id := lastOffer.Add(1)
	d.shared.Store(offerKey(id), offeredFunc(func(ctx context.Context, encoded []byte) ([]byte, error) {
		question, err := Decode[Q](encoded)
		if err != nil {
			return nil, err
		}
		a, err := answer(ctx, question)
		if err != nil {
			return nil, err
		}
		return Encode(a)
	}))
	return Offer[Q, A](id)
}

// Ask calls the function. On a worker, only the text of its error arrives.
func (o Offer[Q, A]) Ask(ctx context.Context, env *Env, question Q) (none A, _ error) {
	encoded, err := Encode(question)
	if err != nil {
		return none, err
	}
	ask := env.dealer.Answer
	if remote, ok := env.job.(Asker); ok {
		ask = remote.Ask
	}
	if encoded, err = ask(ctx, uint64(o), encoded); err != nil {
		return none, err
	}
	return Decode[A](encoded)
}

// Answer is the command's side of Asker.Ask.
func (d *Dealer) Answer(ctx context.Context, offer uint64, question []byte) ([]byte, error) {
	answer, ok := d.shared.Load(offerKey(offer))
	if !ok {
		return nil, fmt.Errorf("the command has made no offer %d", offer)
	}
	return answer.(offeredFunc)(ctx, question)
}
