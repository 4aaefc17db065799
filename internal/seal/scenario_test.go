package seal_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/seal"
)

var rewrite = flag.Bool("rewrite", false, "rewrite the scenarios' expected output")

// TestScenarios runs the stories in testdata. A line is a comment, or commands parted by
// semicolons; indented lines are what the line before them printed. Times are in seconds, an epoch
// is 10 of them, and a run-up at most 60. The commands are those of (*story).do.
func TestScenarios(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("no scenarios")
	}
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			want, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			s := &story{t: t}
			for line := range strings.Lines(string(want)) {
				if strings.HasPrefix(line, " ") {
					continue
				}
				s.out.WriteString(line)
				for command := range strings.SplitSeq(line, ";") {
					if words := strings.Fields(command); len(words) > 0 && line[0] != '#' {
						s.do(words[0], words[1:])
					}
				}
			}
			if got := s.out.String(); *rewrite {
				if err := os.WriteFile(file, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if got != string(want) {
				t.Errorf("the story went otherwise (-rewrite shows how, as a diff):\n%s", got)
			}
		})
	}
}

type story struct {
	world
	t   *testing.T
	out strings.Builder
}

func (s *story) do(command string, args []string) {
	switch command {
	case "at": // TIME
		s.now = s.time(args[0])
	case "host": // NAME CLUSTER
		s.join(args[0], args[1])
	case "start": // NAME HOST [late]: the image is stored at once, unless late
		s.afterCheckpoint(s.start(args[0], s.host(args[1])), args[2:])
	case "checkpoint": // NAME [late|lost]: this also ends a hole
		s.checkpoint(s.process(args[0]))
		s.afterCheckpoint(s.process(args[0]), args[1:])
	case "image": // NAME stored|lost: the fate of one that was late
		s.settle(s.process(args[0]), map[string]string{"lost": "the disk was full"}[args[1]])
	case "send": // FROM TO
		s.read(s.process(args[1]), s.write(s.process(args[0])))
	case "overflow": // NAME
		s.overflow(s.process(args[0]))
	case "kill": // NAME
		s.kill(s.process(args[0]))
	case "flush": // HOST: to its spool only
		s.flush(s.host(args[0]), s.now)
	case "relieve": // HOST: a flush with no new promise
		s.flush(s.host(args[0]), s.host(args[0]).promised)
	case "lose-spool": // HOST
		s.loseSpool(s.host(args[0]))
	case "lose-host": // HOST
		s.loseHost(s.host(args[0]))
	case "fence": // HOST
		s.fence(s.host(args[0]))
	case "sight": // CLUSTER OTHER [fence]: one cluster reads another's manifest, or gives up on it
		seen, m := s.manifest(args[1]).Sighting(), s.manifest(args[0])
		if len(args) > 2 {
			seen = seal.Sighting{Fenced: s.now}
		}
		*m = m.Merge(seal.Manifest{Others: map[string]seal.Sighting{args[1]: seen}})
	case "unreachable": // [CLUSTER]: it cannot be read from now on
		s.unreachable = strings.Join(args, "")
	case "rejoin": // HOST
		s.rejoin(s.host(args[0]))
	case "forget": // HOST: a bug that leaves it off the roster
		m := s.manifest(s.host(args[0]).cluster)
		m.Roster.Members = m.Roster.Members[:len(m.Roster.Members)-1]
	case "drop-tail": // NAME: a bug that loses a ring's last records, and promises all the same
		p := s.process(args[0])
		p.runs, p.position.Next = nil, p.runs[0].First
	case "store": // [SILENT...]: all other hosts flush and ship, and all other clusters publish
		for _, h := range s.hosts {
			if !slices.Contains(args, h.name) {
				s.flush(h, s.now)
				s.ship(h)
			}
		}
		for _, m := range s.manifests {
			if !slices.Contains(args, m.Cluster) {
				s.publish(m.Cluster)
			}
		}
	case "spans": // [HORIZON FROM]
		horizon, from := int64(0), int64(1)
		if len(args) > 0 {
			horizon, from = s.time(args[0]), s.time(args[1])
		}
		s.printSpans(seal.Judge(s.evidence(horizon)), from)
	case "window": // FROM TO
		s.printWindow(s.time(args[0]), s.time(args[1]))
	default:
		s.t.Fatalf("unknown command %q", command)
	}
}

func (s *story) afterCheckpoint(p *process, fate []string) {
	switch strings.Join(fate, "") {
	case "":
		s.written(p)
		s.settle(p, "")
	case "late":
		s.written(p)
	case "lost":
		s.settle(p, "its writer was killed")
	}
}

func (s *story) printSpans(v *seal.Verdict, from int64) {
	for _, span := range v.Spans(from, s.now) {
		fmt.Fprintf(&s.out, "  %s to %s %v\n", seconds(span.From), seconds(span.To), span.State)
		for _, h := range span.Holes {
			whose := fmt.Sprintf("%s, events %d to %d", h.Process.Name, h.First, h.Last)
			if h.Process.ID == 0 {
				whose = "host " + h.Process.Host
			}
			if h.To > 2*s.now {
				whose += ", until no time that can be shown"
			}
			fmt.Fprintf(&s.out, "    %s: %s\n", whose, h.Cause)
		}
		for _, w := range span.Waits {
			fmt.Fprintf(&s.out, "    waiting for %v\n", w)
		}
		for _, host := range span.Absent {
			fmt.Fprintf(&s.out, "    without %s\n", host)
		}
	}
	if v.WantsEarlier(from, s.now) {
		fmt.Fprintln(&s.out, "  earlier evidence is wanted")
	}
}

func (s *story) printWindow(from, to int64) {
	e := s.evidence(0)
	v := seal.Judge(e)
	span := v.Span(from, to)
	fmt.Fprintf(&s.out, "  %v", span.State)
	if span.State <= seal.Partial {
		closure := v.Closure(from, to)
		for _, p := range s.processes {
			for _, e := range p.events {
				if closure.Holds(p.ID, e.Seq) {
					fmt.Fprintf(&s.out, " %s@%s", p.Name, seconds(e.Time))
				}
			}
		}
		if err := s.twin(v).replay(span); err != nil {
			s.t.Error(err)
		}
	}
	fmt.Fprintln(&s.out)
}

// seconds hides the microseconds that part the events of one instant.
func seconds(t int64) string { return strconv.FormatFloat(float64((t+500)/1000)/1000, 'f', -1, 64) }

func (s *story) time(text string) int64 {
	t, err := strconv.ParseFloat(text, 64)
	if err != nil {
		s.t.Fatal(err)
	}
	return int64(t * float64(second))
}

func (s *story) host(name string) *host {
	return s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.name == name })]
}

// process returns the latest life of a name.
func (s *story) process(name string) *process {
	for _, p := range slices.Backward(s.processes) {
		if p.Name == name {
			return p
		}
	}
	s.t.Fatalf("no process %q", name)
	return nil
}
