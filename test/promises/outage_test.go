package promises

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

// With every agent and recorder out of action, services see no errors and do not grow. Stock builds
// take the same load beside them, for their latency to be reported; a busy machine cannot judge it.
func TestServicesOutliveTheRecording(t *testing.T) {
	const ring = 4 << 20
	// All are in one cluster, where no link adds delay.
	ours, theirs := []string{"us-1a", "us-1b", "us-2a"}, stock
	f := up(t, slices.Concat(ours, theirs), object{"ring_size": fmt.Sprint(ring>>20, "MiB")})
	// A datagram may be lost with no fault of Reprise's.
	c, beside := f.load(ours, "http", "grpc", "tcp"), f.load(theirs, "http", "grpc", "tcp")
	c.rate.Store(3 * usualRate)
	beside.rate.Store(3 * usualRate)
	w := f.watch()

	recording := func(n node) bool { return n.Kind != "service" }
	services := f.nodes(func(n node) bool { return slices.Contains(ours, n.Name) })
	length := max(3*epoch, *long/4)
	var healthy []int
	for _, phase := range []struct {
		name string
		run  func()
	}{
		{"healthy", func() { healthy = f.usualMemory(services, length) }},
		{"out of disk", func() { fillDisk(length, f.nodes(recording)...) }},
		{"dead", func() { f.keepDead(length, recording) }},
		{"frozen", func() {
			for _, n := range f.nodes(recording) {
				freeze(f.alive(n.Name))
			}
			time.Sleep(length)
		}},
	} {
		f.note(phase.name)
		during := span{From: now()}
		phase.run()
		during.To = now()
		t.Logf("%-11s recorded: %s; stock: %s", phase.name, latencies(c.between(during)), latencies(beside.between(during)))

		for i, n := range services {
			own, shared := f.statusOf(n, "RssAnon")<<10, folderBytes(n.HostDir)
			t.Logf("%-11s %s holds %d MB, and its host folder %d MB", phase.name, n.Name, own>>20, shared>>20)
			if own > healthy[i]*3/2 {
				t.Errorf("GROWTH: %s went from %d to %d bytes", n.Name, healthy[i], own)
			}
			// A host folder has a copy of the binary, and for each of two witnesses a ring and a few images.
			if limit := folderBytes(recordedWitness) + 2*(ring+4*own); shared > limit {
				t.Errorf("GROWTH: the host folder of %s holds %d bytes, above %d", n.Name, shared, limit)
			}
		}
	}
	signal(syscall.SIGCONT, f.nodes(recording)...)
	spans := f.awaitSealing()
	c.stop()
	beside.stop()

	// The first requests may come before the witnesses listen.
	for _, made := range c.between(span{From: f.began.Add(epoch), To: now()}) {
		if made.err != nil {
			t.Fatalf("HARM: %s, due at %s, failed: %v", made.id, show(made.due), made.err)
		}
	}
	for _, n := range services {
		if complaints, _ := os.ReadFile(n.Stderr); len(complaints) > 0 || f.node(n.Name).Pid != n.Pid {
			t.Errorf("HARM: %s complained, or died: %s", n.Name, complaints)
		}
	}
	f.auditAll(spans, w, c)
}

// usualMemory watches some witnesses for a while, and returns the median of what each holds in the last
// epoch of it. One reading would not do, since each gives back a third of its memory before a checkpoint.
func (f *fleet) usualMemory(services []node, d time.Duration) (medians []int) {
	time.Sleep(d - epoch)
	readings := make([][]int, len(services))
	for end := time.Now().Add(epoch); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		for i, n := range services {
			readings[i] = append(readings[i], f.statusOf(n, "RssAnon")<<10)
		}
	}
	for _, r := range readings {
		slices.Sort(r)
		medians = append(medians, r[len(r)/2])
	}
	return medians
}

func folderBytes(dir string) (total int) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // or else it has just been freed
			total += int(info.Sys().(*syscall.Stat_t).Blocks) * 512
		}
		return nil
	})
	return total
}
