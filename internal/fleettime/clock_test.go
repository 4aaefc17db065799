package fleettime

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestARecorderThatWaitsForTheTimeSaysWhy(t *testing.T) {
	for skew, warnings := range map[time.Duration]int{0: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			var log strings.Builder
			began := time.Now()
			up := func(context.Context) (Reading, error) {
				return Reading{Wall: time.Now().Add(skew).UnixMicro()}, nil
			}
			down := func(context.Context) (Reading, error) { return Reading{}, errors.New("it is down") }
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			New(Config{
				Sources: []Source{up, down}, Recorder: true, Alike: 1, File: filepath.Join(t.TempDir(), "clock"),
				Monotonic: func() int64 { return time.Since(began).Microseconds() }, Log: slog.New(slog.NewTextHandler(&log, nil)),
			}).Run(ctx)
			if strings.Count(log.String(), "\n") != warnings || strings.Count(log.String(), "heard=2 recorders=3 clocks_apart=1h0m0s") != warnings {
				t.Errorf("with wall clocks %v apart, it logged %q", skew, log.String())
			}
		})
	}
}
