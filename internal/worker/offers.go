package worker

import (
	"context"
	"encoding/gob"
	"slices"
)

// Ask is for task.Asker.
func (j *job) Ask(ctx context.Context, offer uint64, asked []byte) ([]byte, error) {
	return j.ask(ctx, question{Offer: offer, Asked: asked})
}

// answerOffers answers the questions that call an offer, and returns the others. Each may take long, so none waits for another.
func (l *link) answerOffers(ctx context.Context, out *gob.Encoder, questions []question) []question {
	return slices.DeleteFunc(questions, func(q question) bool {
		if q.Offer == 0 {
			return false
		}
		l.pool.loops.Go(func() {
			b, err := l.pool.dealer.Answer(ctx, q.Offer, q.Asked)
			a := answer{ID: q.ID, Bytes: b}
			if err != nil {
				a.Error = err.Error()
			}
			_ = out.Encode([]answer{a}) // the reader of the news sees a broken connection
		})
		return true
	})
}
