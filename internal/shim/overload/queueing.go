package overload

const (
	backlogPeriod = 500_000
	backlogWait   = 50_000
)

// A Backlog tells whether requests queue for want of CPU, on one thread or on all cores. The host's agent needs that
// to decide whether to shed recording. The zero value is ready.
type Backlog struct {
	// Inputs counts reads from sockets, or RPC messages where a read brings several. Time is the length of all the periods
	// in which the queue was long, and input waited in it for 50 ms on average.
	Inputs, Time int64

	looked    int64
	now       sample
	delivered int64    // in this period
	sockets   [64]bool // those that have been read in it, by the low bits of their descriptors
}

// Read notes input from a socket.
func (b *Backlog) Read(fd int32) {
	b.now.reads++
	b.sockets[uint32(fd)%uint32(len(b.sockets))] = true
}

// Delivered notes an RPC message.
func (b *Backlog) Delivered() { b.delivered++ }

// Look notes how many goroutines have waited for a thread since the last look.
func (b *Backlog) Look(now, waiting int64) {
	elapsed := min(now-b.looked, longestLook)
	b.looked = now
	b.now.elapsed += elapsed
	b.now.queued += 2 * waiting * elapsed
	if b.now.elapsed < backlogPeriod {
		return
	}
	requests := b.now
	requests.reads = max(b.now.reads, b.delivered)
	// Messages that wait in a connection's buffers have no goroutines yet. They show in how seldom it is read.
	buffered := b.now.waits(backlogWait) && b.socketsRead()*b.now.elapsed >= backlogWait*b.now.reads
	if requests.queues(longQueue) && (requests.waits(backlogWait) || buffered) {
		b.Time += requests.elapsed
	}
	*b = Backlog{Inputs: b.Inputs + requests.reads, Time: b.Time, looked: now}
}

func (b *Backlog) socketsRead() (count int64) {
	for _, read := range b.sockets {
		if read {
			count++
		}
	}
	return count
}
