package services

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
)

// PlanRoute stands for work that only computes. It takes about 50 µs.
func PlanRoute() {
	const depots = 1024
	distances := make([]uint16, 0, depots)
	for range depots {
		distances = append(distances, uint16(rand.Uint32()))
	}
	slices.Sort(distances)
}

// A journal takes entries to be synced to a file, each by itself. A nil one takes none.
type journal chan string

func openJournal(path string, log *slog.Logger) (journal, error) {
	const writers, room = 4, 64 << 20
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	j := make(journal, 1024)
	for range writers {
		go func() {
			for entry := range j {
				_, err := io.WriteString(io.NewOffsetWriter(file, rand.Int64N(room)), entry)
				if err == nil {
					err = file.Sync()
				}
				if err != nil {
					log.Error("the journal lost an entry", "error", err)
				}
			}
		}()
	}
	return j, nil
}

// note drops the entry if the disk has fallen far behind.
func (j journal) note(entry string) {
	select {
	case j <- entry:
	default:
	}
}
