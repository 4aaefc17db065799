package parallel

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
)

func TestEachDoesAllBeforeTheFirstFailureAndReportsThat(t *testing.T) {
	items := make([]int, 200)
	For(len(items), func(i int) { items[i] = i })
	for first := range len(items) + 1 {
		done := make([]bool, len(items))
		err := Each(t.Context(), items, func(i int) error {
			if done[i] = true; i >= first {
				return fmt.Errorf("%d", i)
			}
			return nil
		})
		if slices.Contains(done[:first], false) || (err == nil) != (first == len(items)) || err != nil && err.Error() != fmt.Sprint(first) {
			t.Fatalf("when those from %d fail, the error is %v, and these were done: %v", first, err, done)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Each(ctx, items, func(int) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("a loop that was cut short gives %v", err)
	}
}
