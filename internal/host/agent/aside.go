package agent

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

// A host that is set back cannot ship what it had spooled, since the fleet gives those stamps to other events. But its clock may have
// been the right one, if most of the fleet was paused. No node can tell; see journal/bugs/O4-suspended-recorders.md.
//
// Invariant: such a summary leaves the spool only once it is SET ASIDE with the chunks that it names, unless there is no room.
// Each time that the host is set back has a data folder of its own, which an agent can ship to spare recorders.

var errNoRoomAside = errors.New("what was set aside before takes spool_size already; move it elsewhere")

// An aside is the spool of one such folder.
type aside struct {
	*spool.Spool
	distrusted int64
}

func (a *agent) asideFolder() string { return filepath.Join(a.Dir, "set-aside") }

// lastFlushTimeout bounds for how much longer the host's services go by a clock that is far ahead.
const lastFlushTimeout = 2 * time.Second

// flushBeforeSteppingBack has the rings emptied into the spool, since what they hold at the step is passed over.
func (a *agent) flushBeforeSteppingBack() {
	flushed, timeout := make(chan struct{}), time.After(lastFlushTimeout)
	select {
	case a.flushNow <- flushed:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}

// setAside copies a summary that was stamped by the time at which the clock was set back.
func (a *shipper) setAside(ctx context.Context, e *spool.Entry, s *format.Summary, distrusted int64) error {
	if a.aside.distrusted != distrusted {
		if err := a.openAside(distrusted); err != nil {
			return err
		}
	}
	for _, id := range s.Chunks() {
		if a.aside.Waiting([]api.ID{id}) {
			continue
		}
		if chunk := a.spool.Chunk(id); chunk != nil {
			if err := a.aside.Add(ctx, spool.Logs, chunk); err != nil {
				return err
			}
		}
	}
	summary, err := a.spool.Read(e)
	if frames := a.setFramesAside(ctx, s); len(frames) > 0 {
		with := *s
		with.Uploads = slices.Concat(s.Uploads, frames)
		summary, err = a.cluster.Wrap(summaryItem(&with))
	}
	if err != nil {
		return err
	}
	return a.aside.Add(ctx, spool.Summaries, summary)
}

// setFramesAside copies the cached frames of a summary's runs, since spare recorders will not have their senders' logs.
// It leaves half of spool_size to the logs.
func (a *shipper) setFramesAside(ctx context.Context, s *format.Summary) (copied []format.Upload) {
	var wanted []format.Upload
	for _, r := range s.Reports {
		for _, run := range r.Runs {
			if slices.ContainsFunc(run.Heard, func(h format.Heard) bool { return h.LastNeeded != 0 }) {
				wanted = append(wanted, format.Upload{Process: r.ID, First: run.First, Last: run.Last, Frame: run.Frame})
			}
		}
	}
	if a.cachedFrames == nil || len(wanted) == 0 {
		return nil
	}
	a.cachedFrames(wanted, func(u format.Upload, body []byte) bool {
		if size, _ := a.aside.Size(); size+int64(len(body)) > int64(a.Config.SpoolSize)/2 {
			return false
		}
		item, err := a.cluster.WrapEncrypted(body)
		if err != nil || a.aside.Add(ctx, spool.Logs, item) != nil { // the summary then fails too, and says why
			return false
		}
		copied = append(copied, u)
		return true
	})
	return copied
}

func (a *shipper) openAside(distrusted int64) error {
	if err := a.closeAside(); err != nil {
		return err
	}
	folder := filepath.Join(a.asideFolder(), strconv.FormatInt(distrusted, 10))
	if _, err := a.FS.Stat(folder); errors.Is(err, fs.ErrNotExist) && a.sizeOf(a.asideFolder()) >= int64(a.Config.SpoolSize) {
		return errNoRoomAside
	}
	if err := pack.MakeFolder(a.FS, folder); err != nil {
		return err
	}
	opened, _, err := spool.Open(a.FS, filepath.Join(folder, spoolName{}.String()), math.MaxInt64) // it copies a spool, which has a limit
	if err == nil {
		a.aside = aside{opened, distrusted}
		a.Log.Error("the host's clock was far ahead of the fleet's, so what it had not shipped is set aside", "folder", folder)
	}
	return err
}

func (a *shipper) closeAside() (err error) {
	if a.aside.Spool != nil {
		err = a.aside.Close()
	}
	a.aside = aside{}
	return err
}

// sizeOf returns the bytes under a path, as far as they can be listed.
func (a *agent) sizeOf(path string) (bytes int64) {
	if info, err := a.FS.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := a.FS.List(path) // there may be no such folder
	for _, name := range names {
		bytes += a.sizeOf(filepath.Join(path, name))
	}
	return bytes
}
