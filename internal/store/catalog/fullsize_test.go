package catalog

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
)

// BenchmarkFullSize asks its questions of 20 invented minutes of 2,400 processes, in which a host is lost and later removed.
// The recorders are in this process, so the CPU and the bytes are those of both ends. It takes 3 GB in $TMPDIR, and
// about ten core-minutes to prepare.
func BenchmarkFullSize(b *testing.B) {
	c := &crowd{hosts: 480, groups: 4, seconds: 21*60 + 20, lostAt: 17 * 60, uploadedAfter: 20}
	c.store(b)
	questions := func(when string) {
		c.planAll(b)
		window := between(c.at(1), c.at(21))
		c.measure(b, when+"/open", func(command *Catalog) {
			m := must.Get(command.overviewOf(b.Context(), Request{Span: window, Partial: true}))
			if len(m.Processes) != c.hosts*processesPerHost || len(m.Absent) != 1 || len(m.Missing) != 1+processesPerHost {
				b.Fatalf("it has %d processes, and lacks %v", len(m.Processes), m.Missing)
			}
		})
		c.measure(b, when+"/spans", func(command *Catalog) {
			if spans := must.Get(command.evaluateSpans(b.Context(), must.Get(command.look(b.Context())), c.at(1), c.at(21))); len(spans) < 2 {
				b.Fatalf("the spans are %+v", spans)
			}
		})
	}
	questions("lost")
	c.removeLostHost(b, 100)
	questions("removed")
	epoch := c.Epochs(c.at(5.5), c.at(5.5))[0]
	c.measure(b, "stored-plan", func(command *Catalog) { must.Get(command.PlanOf(b.Context(), epoch)) })
	c.measure(b, "fresh-plan", func(command *Catalog) {
		_, _, err := command.plan(b.Context(), Request{Span: between(epoch.From, epoch.To), Partial: true, followsCheckpoints: true})
		must.Do(b, err)
	})
}

// BenchmarkTrouble plans epochs of 2,400 processes beside a cut link, a lost host, and 48 hosts that are mute for minutes.
func BenchmarkTrouble(b *testing.B) {
	c := &crowd{hosts: 480, groups: 5, seconds: 480, lostAt: 200, uploadedAfter: 20, trouble: troubleFrom(1, 480, 100, 300)}
	c.store(b)
	for _, minutes := range []float64{1.5, 2.5, 4.5, 6.5} {
		epoch := c.Epochs(c.at(minutes), c.at(minutes))[0]
		c.measure(b, fmt.Sprint("minute-", int(minutes)), func(command *Catalog) { must.Get(command.PlanOf(b.Context(), epoch)) })
	}
}

func (c *crowd) measure(b *testing.B, name string, ask func(*Catalog)) {
	b.Run(name, func(b *testing.B) {
		cpu, bytes := usage()
		for b.Loop() {
			command := must.Get(Open(c.recorders.Config))
			ask(command)
			command.Close()
		}
		cpuAfter, bytesAfter := usage()
		b.ReportMetric((cpuAfter-cpu).Seconds()/float64(b.N), "core-s/op")
		b.ReportMetric(float64(bytesAfter-bytes)/1e6/float64(b.N), "MB/op")
	})
}

// usage returns the CPU time of this process, and the bytes that it has written to sockets and files.
func usage() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only for a bad argument
	_, rest, _ := strings.Cut(string(must.Get(os.ReadFile("/proc/self/io"))), "wchar:")
	must.Get(fmt.Sscan(rest, &written))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), written
}
