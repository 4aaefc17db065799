package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// checkpoints decides when to fork. A checkpoint is taken inside the port, at whatever question
// is being asked, and changes nothing in Go's memory; so the process never knows.
type checkpoints struct {
	taken bool  // there has been one
	epoch int64 // the latest one's
	safe  bool  // its image is complete
	due   int64 // in the fleet's time: the next one
	retry int64 // the earliest that one may be taken out of turn

	writer   int64 // the child that is writing an image, if any
	askedAt  int64
	recent   [backlog]uint64 // the latest checkpoints' events, oldest first
	unshared int             // mappings that others can write; nothing is exact while there is one
}

const (
	// Each image that waits for the agent is as much memory again as the process has, so few may.
	// Short epochs get more, up to backlog, since even a healthy agent takes some seconds.
	backlog, leastBacklog = 8, 3
	agentPatience         = 8e6 // µs

	writerPoll = 2000 // µs between looks at the writer
)

// keepCheckpoints takes a checkpoint if one is due, or if one would end a hole.
func (d *driver) keepCheckpoints(c *port.Call) {
	k := &d.checkpoints
	if !d.begun {
		return
	}
	now := max(d.clock.fleet(), d.log.time)
	if k.writer != 0 && d.clock.mono-k.askedAt >= writerPoll {
		d.askWriter()
	}
	if k.writer != 0 || now < d.nextCheckpoint() {
		return
	}
	k.retry = now + min(host().Epoch/4, 1e6)
	if k.unshared > 0 || d.backlogged() {
		return
	}
	if !d.log.lost || d.log.free() >= d.log.size/2 {
		d.checkpoint(c)
	}
}

// nextCheckpoint is when to try for one, in the fleet's time.
func (d *driver) nextCheckpoint() int64 {
	k := &d.checkpoints
	if d.log.lost || !k.safe {
		return k.retry
	}
	return max(k.due, k.retry)
}

// untilCheckpoint is how long an idle process may sleep, in µs.
func (d *driver) untilCheckpoint() int64 {
	if d.checkpoints.writer != 0 {
		return writerPoll
	}
	return max(d.nextCheckpoint()-d.clock.fleet(), writerPoll)
}

func (d *driver) askWriter() {
	const noHang, anyClone = 1, 0x80000000
	k := &d.checkpoints
	k.askedAt = d.clock.mono
	var status int32
	if pid := kernel.Call(kernel.SysWait4, uintptr(k.writer), kernel.Addr(&status), noHang|anyClone, 0, 0, 0); pid != 0 {
		k.writer, k.safe = 0, pid > 0 && status == 0
	}
}

// backlogged reports whether the agent has left so many images that another must wait.
// Being late is safe: the process falls out of step with its peers, so payloads are kept.
func (d *driver) backlogged() bool {
	seq := d.checkpoints.recent[backlog-min(max(agentPatience/host().Epoch, leastBacklog), backlog)]
	oldest := d.imageName(seq, ".image")
	return seq != 0 && oldest.Exists(d.folder)
}

func (d *driver) imageName(seq uint64, suffix string) kernel.Text {
	t := d.log.path("")
	t.Add(".")
	t.AddDecimal(seq)
	t.Add(suffix)
	return t
}

func (d *driver) checkpoint(c *port.Call) {
	k, began := &d.checkpoints, kernel.Now(d.clock.vdso, kernel.ClockMonotonic)
	descriptors := d.descriptors()
	if !d.log.room(uint64(2*abi.MaxOverhead + len(d.log.cause) + len(descriptors))) {
		return
	}
	seq := d.log.seq
	if d.log.lost {
		seq++
	}
	part := d.imageName(seq, ".part")
	fd := part.Open(d.folder, kernel.OWriteOnly|kernel.OCreate)
	if fd < 0 && k.taken {
		return
	}
	kernel.Call3(kernel.SysFlock, uintptr(fd), kernel.LockExclusive, 0)

	// The fork comes before the record. A kill aborts a fork, and a first checkpoint that was
	// recorded and never written would be a hole. The child has no exit signal, so the service's
	// own SIGCHLD and wait never see it.
	if fd >= 0 {
		pid := kernel.Call3(kernel.SysClone, 0, 0, 0)
		if pid == 0 {
			d.writeImage(fd, seq)
		}
		kernel.Close(fd)
		k.writer, k.askedAt = max(pid, 0), d.clock.mono
	}

	if d.log.lost {
		d.endHole()
	}
	d.log.stamp(d.clock.fleet())
	r := abi.Record{Kind: abi.Checkpoint, Result: d.log.time / host().Epoch}
	if c.Op == abi.OpPreempt {
		r.Checks = port.TheControl().Checks
	}
	d.commit(&r, descriptors)
	k.taken, k.safe, k.epoch = true, false, r.Result
	k.due = (k.epoch+1)*host().Epoch + int64(d.log.process>>1)%max(host().Stagger, 1)
	copy(k.recent[:], k.recent[1:])
	k.recent[backlog-1] = seq

	ring().Stalls[abi.ByCheckpoint].Add(kernel.Now(d.clock.vdso, kernel.ClockMonotonic) - began)
	d.clock.read()
}
