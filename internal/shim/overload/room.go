package overload

// A Room is what the host's agent has lately seen of the cores that a process may use. The zero Room is unknown.
type Room struct {
	// These are in percent of one core, summed over them all.
	Cores, Idle, Nice, Stolen int64
}

// isStolen reports whether a hypervisor took a quarter of the time for which the cores had work. Some kernels count that as the thread's CPU time.
func (r Room) isStolen() bool { return r.Stolen >= 25 && 4*r.Stolen >= r.Cores-r.Idle }

// isFull reports whether more threads could only take their time from other services.
func (r Room) isFull() bool { return r.Cores != 0 && r.Idle+r.Nice < 50 }

// isAmple reports whether there is surely a second core, even if the process's own counted as idle.
func (r Room) isAmple() bool { return r.Idle >= 150 && !r.isStolen() }
