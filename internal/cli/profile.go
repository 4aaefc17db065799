package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/store/client"
)

// profileOnSignal has each SIGUSR1 write a node's profiles to its data folder, until stop is called. The page of metrics needs no key, so it has none.
func profileOnSignal(dir string, log *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	go func() {
		defer signal.Stop(asked)
		for {
			select {
			case <-asked:
			case <-ctx.Done():
				return
			}
			if err := writeProfiles(ctx, dir, 10*time.Second); err != nil {
				log.Warn("cannot write its profiles", "error", err)
			} else {
				log.Info("wrote its profiles", "folder", dir)
			}
		}
	}()
	return cancel
}

// writeProfiles writes heap.pprof, goroutine.pprof and, after some time, cpu.pprof.
func writeProfiles(ctx context.Context, dir string, length time.Duration) error {
	write := func(name string, profile func(io.Writer) error) error {
		f, err := os.OpenFile(filepath.Join(dir, name+".pprof"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(profile(f), f.Close())
	}
	lookUp := func(name string) error {
		return write(name, func(w io.Writer) error { return pprof.Lookup(name).WriteTo(w, 0) })
	}
	return errors.Join(lookUp("heap"), lookUp("goroutine"), write("cpu", func(w io.Writer) error {
		if err := pprof.StartCPUProfile(w); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		client.Sleep(ctx, length)
		return nil
	}))
}
