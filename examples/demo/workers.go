package main

import (
	"context"
	"fmt"
	"slices"
)

// A replayed is the report of a replay.
type replayed struct {
	Processes []struct {
		Name          string
		MessageDigest string `json:"message_digest"`
		StateDigest   string `json:"state_digest"`
	}
	Tasks struct {
		Segments int
		Recalled int `json:"recalled_segments"`
	}
}

// open verifies the window where its data is, as an engineer would whose fleet is too large to pull.
func (s *story) open(ctx context.Context) error {
	say("Every process was being recorded. Open the seconds around the incident, which fetches only their plan.\n" +
		"Each region's worker then replays that region's processes, and sends back only its verdict.")
	if err := s.fetch(ctx, "open", opened); err != nil {
		return err
	}
	if err := s.show(ctx, holding("PROCESS", "booking-", "ledger-", "Exact"), "replay", opened); err != nil {
		return err
	}
	again, err := ask[replayed](ctx, s.terminal, "replay", opened)
	if err != nil {
		return err
	}
	s.onWorkers = again[0]
	if tasks := s.onWorkers.Tasks; tasks.Recalled > 0 {
		say("The next engineer need not wait: asked again, the workers had %d of the %d segments' verdicts stored.", tasks.Recalled, tasks.Segments)
	}
	return nil
}

func (s *story) agreeWithWorkers(ctx context.Context) error {
	here, err := ask[replayed](ctx, s.terminal, "replay", original)
	if err != nil {
		return err
	}
	if !slices.Equal(here[0].Processes, s.onWorkers.Processes) {
		return fmt.Errorf("the workers' digests are %+v, and this machine's %+v", s.onWorkers.Processes, here[0].Processes)
	}
	say("Every process's digests are those that the workers found.")
	return nil
}
