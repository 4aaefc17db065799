package format

import (
	"slices"
	"strings"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Summary is one flush of one host: what its processes did, and the host's promise.
//
// The promise is that Reports lists every process of this host with an event after Since and at
// or before Time, and that each has numbered all its events up to Time below its Next, but for
// an open Gap. Since is the Time of the host's last summary, so the promises of a host that
// loses nothing tile its time. A summary that only relieves a backlog has Since equal to Time.
//
// A host that is killed as it flushes says some things twice. So promises and runs may overlap
// earlier ones, and an image may be reported again. An event is the same wherever it appears,
// but for the doubt of abi.Unmade, and an image that any summary reports as stored is stored.
type Summary struct {
	Host    string
	Cluster string
	// Incarnation is random, and changes when the host restarts or loses its host folder. It tells
	// apart two machines that run under one name. It is 0 in summaries that 0.1 wrote.
	Incarnation uint64

	Since, Time int64

	// Lost, if not empty, says that whatever this host has not already handed over of the time
	// up to Since will never come, and why: promises, events below each report's first run (or
	// its Next), and images that are not Pending. Such a gap is a hole, and no longer a wait.
	Lost     string
	LostCode Code

	// Unconfirmed says that a tag came from the far future, and that no recorder has yet confirmed
	// the host's clock. Events after Time may then be stamped before their causes.
	Unconfirmed bool
	// Farewell says that the agent is stopping, and that no recorded process is running or unreported.
	Farewell bool
	// Unfollowed is repeated in each summary, until a promise has passed its Stamp.
	Unfollowed []Unfollowed
	// Inherited says that the machine restarted between making the summary and shipping it, so no
	// recorder can confirm the clock that stamped it.
	Inherited bool
	// Copied, if not 0, says that the machine is a clone or was rolled back, and was running by this time. It then has nothing else to say.
	Copied int64

	// Agent is random for each run of an agent, and Serial counts that run's summaries. Two summaries
	// with the same pair and different times come from copies of one running machine. Both are 0 before 0.3.
	Agent, Serial uint64

	// NewestHost is the last to have joined, at NewestSince, of the hosts that the agent knows its cluster to await. A roster
	// that lacks it has been rolled back. Both are zero up to 0.6.
	NewestHost  string
	NewestSince int64

	Peers []Peer // where the processes' new connections and untagged traffic led
	// Addresses are those of the host's machine and of its recorded processes, which may have network namespaces
	// of their own. ListsAddresses is false in the summaries of 0.5 and before, whose Peers have no Connections either.
	Addresses      []string
	ListsAddresses bool
	// Unrecorded, if not empty, says that a process which was told to record here ran unrecorded after Since, and why.
	Unrecorded string
	// Statement is the latest of the host's inventory.
	Statement Statement

	// Clocks relates the host's monotonic clock to the recorders'.
	Clocks clockbounds.Report
	// ClockError is set only by agents of 0.5. It is how far the host's stamps were known to be ahead of its
	// recorders' time, in µs, or behind if it is negative.
	ClockError int64

	LeadingLogs []LeadingLog
	Log         Hash     // the chunk that holds every other run here; zero if there are none
	Reports     []Report // in order of process id
	Uploads     []Upload // of runs in earlier summaries
}

// MachineCopied is the cause of a hole in which a machine ran as a copy.
const MachineCopied = "its machine was cloned or rolled back as it ran; restart every copy of the machine, each under a --host of its own"

func (c *coder) copied(s *Summary) { c.ints(&s.Copied) }

// The causes of the holes that a host's clock makes.
const (
	ClockAhead  = "the host's clock was far ahead of the fleet's"
	ClockBehind = "the host's clock was far behind the fleet's"
)

// Unfollowed is a write that was stamped too far ahead for its reader to wait for. The reader's hole
// ended at From, so its later events are stamped before this write, and before the events that led to it.
type Unfollowed struct {
	Sender      ProcessID
	Seq         uint64
	From, Stamp int64
}

// A Code classifies the cause of a hole. The seal decides by the code, and only shows the text.
type Code uint8

// The codes. They are stored, so new ones go at the end.
const (
	CodeOther       Code = iota // events are lost, and nothing else follows from that
	CodeFarTag                  // the process read a write whose stamp was too far ahead to follow
	CodeClockBehind             // the host's clock was, or may have been, far behind the fleet's
	CodeClocksSplit             // two clusters disagreed about the fleet's time
)

// Disorders reports whether any event during such a hole, of any process, may be stamped before a cause.
func (c Code) Disorders() bool { return c != CodeOther }

// CodeOf classifies a cause that comes as text alone: from a ring, or from a summary that 0.1 wrote.
func CodeOf(cause string) Code {
	switch {
	case strings.HasPrefix(cause, abi.FarTag):
		return CodeFarTag
	case cause == ClockBehind:
		return CodeClockBehind
	}
	return CodeOther
}

// A Report is what a summary says of one process. A process has a report in every summary from
// the one with its first event until a promise has covered its exit and none of its images is Pending.
type Report struct {
	Process

	Runs   []Run  // consecutive: each begins where the last ended
	Next   uint64 // the first event that is in neither this summary nor an earlier one
	Latest int64  // no event below Next is stamped later, even if the summary that held it is lost
	Exited bool   // event Next-1 is the process's Exit
	Gap    *Hole  // events from Next on are being lost; Last and To are not known yet

	// Level and Cause are those of event Next-1, as in a Run. They still apply while the process is idle.
	Level Level
	Cause string

	Images  []Image  // the checkpoints whose fate has just become known
	Pending []uint64 // the checkpoints below Next whose fate is still to be reported

	TagBytes     uint64 // what tags added to its writes since its last report
	TaggedWrites uint64
	Offloaded    int64 // for how long its goroutines have computed on other threads since its last report, in µs
	Vitals       abi.Vitals
}

// Stillborn is why a first image is lost if its process was killed as it waited for it. Such a
// process ran none of its service's code, so nothing else is lost, and there is no hole.
const Stillborn = "its process was killed as it began"

// LostStart begins the cause of a gap that is due to a lost image, with no exact segment before it.
const LostStart = "its checkpoint was lost, with nothing before it to replay from: "

// A Run is consecutive events of one process, all in one segment or all in none. Those in none
// are a Start, and a Hole with the Exit that may follow it.
type Run struct {
	First, Last uint64 // inclusive; a hole's run includes the events that were lost
	From, To    int64  // their times

	Segment uint64 // the number of the Checkpoint event that began the segment; 0 if none
	Epoch   int64  // that checkpoint's epoch

	// Level is LevelExact or LevelMessages. At the messages level, Segment is the number of the Fallback
	// event that began the stretch, Cause is that event's, and Epoch is the one in which the run's events fall.
	Level Level
	Cause string
	// Provisional says that an exact segment's log holds all its bytes, through this run. If its image is lost,
	// and no replay can run on into it, the run counts as at the messages level. See abi.Provisional.
	Provisional bool

	Tally
	Hole  *Hole   // set if the run begins with a hole
	Heard []Heard // in order of sender

	// Callers and Answerers are the senders of the requests, and of the replies, that it knew only by their headers. Each is in order.
	Callers, Answerers []ProcessID

	// Frame names the chunk in the host's payload cache that holds the run's bytes, or its small frame, as the recorders would name it.
	// It is zero if the run has no such bytes, or if any were not cached. Chunks does not list it.
	Frame Hash
}

// Heard is what a run read from one recorded sender, by the numbers of the sender's writes.
type Heard struct {
	Sender  ProcessID
	Highest uint64 // 0 if it was named only by the Inserts of spliced reads, which give no order

	// The lowest and highest write whose payload was not kept, which a replay must regenerate.
	// Both are 0 if all were kept, since event 0 is never a write.
	FirstNeeded, LastNeeded uint64
}

// A Hole is events that happened and cannot be replayed.
type Hole struct {
	First, Last uint64 // inclusive
	From, To    int64
	Cause       string
	Code        Code
}

// An Image is the fate of one checkpoint: the chunks that a replay needs to start from it, or
// why there are none.
type Image struct {
	Seq    uint64 // the number of the Checkpoint event
	Lost   string // the cause; if not empty, there are no chunks
	Pieces []Hash // for JoinImage; other images may name some of them too
	Binary []Hash // the executable is these, decoded and joined
}

// HostID returns the host that made the summary.
func (s *Summary) HostID() hostid.ID { return hostid.ID{Cluster: s.Cluster, Name: s.Host} }

// Chunks returns the name of every chunk that s refers to. A name may come more than once.
func (s *Summary) Chunks() []Hash {
	names := s.Logs()
	for _, r := range s.Reports {
		for _, image := range r.Images {
			names = append(append(names, image.Pieces...), image.Binary...)
		}
	}
	for _, upload := range s.Uploads {
		names = append(names, upload.Frame)
	}
	return names
}

// WithoutImages returns a copy of s in which the images that need a missing chunk are lost, and such uploads are dropped.
func (s *Summary) WithoutImages(missing map[Hash]bool, cause string) *Summary {
	rest := *s
	rest.Uploads = slices.DeleteFunc(slices.Clone(s.Uploads), func(u Upload) bool { return missing[u.Frame] })
	rest.Reports = slices.Clone(s.Reports)
	for i, r := range s.Reports {
		rest.Reports[i].Images = slices.Clone(r.Images)
		for j, image := range r.Images {
			if slices.ContainsFunc(slices.Concat(image.Pieces, image.Binary), func(h Hash) bool { return missing[h] }) {
				rest.Reports[i].Images[j] = Image{Seq: image.Seq, Lost: cause}
			}
		}
	}
	return &rest
}
