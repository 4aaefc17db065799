package collect

import (
	"context"

	"reprise.dev/reprise/internal/format"
)

// splitSize is the stored size at which a log chunk takes no more processes. Each chunk has its own
// statistics, key and place on the recorders, so smaller ones cost more. See journal/lazy-windows.md.
const splitSize = 32 << 10

// A splitLog is the log chunks of one summary. Processes must be appended one after another, in order of id.
type splitLog struct {
	format.LogWriter
	finished     []finishedLog
	finishedSize int
}

type finishedLog struct {
	through format.ProcessID
	chunk   []byte
}

// Size is the total size of the chunks, as a LogWriter counts it.
func (l *splitLog) Size() int { return l.finishedSize + l.LogWriter.Size() }

// endProcess ends the chunk after a process, if it is large enough.
func (l *splitLog) endProcess(id format.ProcessID) {
	if l.StoredSize() >= splitSize {
		l.finishedSize = l.Size()
		l.finished = append(l.finished, finishedLog{id, l.Finish()})
	}
}

// store hands the chunks to a sink, names them in a summary, and leaves l empty.
func (l *splitLog) store(ctx context.Context, sink Sink, s *format.Summary) error {
	all := l.finished
	if chunk := l.Finish(); chunk != nil {
		all = append(all, finishedLog{chunk: chunk})
	}
	*l = splitLog{}
	for i, log := range all {
		name, err := sink.Put(ctx, log.chunk)
		if err != nil {
			return err
		}
		if i == len(all)-1 {
			s.Log = name
		} else {
			s.LeadingLogs = append(s.LeadingLogs, format.LeadingLog{Through: log.through, Log: name})
		}
	}
	return nil
}
