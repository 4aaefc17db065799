package live

import "reprise.dev/reprise/internal/shim/kernel"

// An image is memory in the host folder, and is charged to the cgroup of the process that writes it.
// Going over a cgroup's limit gets the service killed, so a checkpoint must first know that there is room.

const unlimited = 1 << 59 // kernel.Decimal reads 18 digits, and the first version's "no limit" begins above this

// A hierarchy names the files of one version of cgroups.
type hierarchy struct{ marker, root, limit, usage, inactive, active string }

// spareMemory is how many more bytes the process's cgroups allow it, counting page cache as free.
// It may stop counting once the answer is known to be enough.
func spareMemory(enough int64) int64 {
	var text [2048]byte
	lines := readSmall("/proc/self/cgroup", text[1:])
	text[0] = '\n'
	lines = text[:1+len(lines)]
	return min(
		spareIn(lines, enough, hierarchy{"\n0::", "/sys/fs/cgroup", "/memory.max", "/memory.current", "\ninactive_file ", "\nactive_file "}),
		spareIn(lines, enough, hierarchy{
			":memory:", "/sys/fs/cgroup/memory", "/memory.limit_in_bytes", "/memory.usage_in_bytes", "\ntotal_inactive_file ", "\ntotal_active_file ",
		}))
}

// spareIn is the least that is spare in the process's cgroup and those above it. In a container only
// the top of that path may exist.
func spareIn(lines []byte, enough int64, h hierarchy) int64 {
	var text [4096]byte
	spare := int64(unlimited)
	path := restOfLine(lines, h.marker)
	for end := len(path); end >= 0 && len(path) > 0; end-- {
		if end < len(path) && path[end] != '/' {
			continue
		}
		limit := kernel.Decimal(h.read(path[:end], h.limit, text[:])) // 0 for "max"
		if limit == 0 || limit >= unlimited {
			continue
		}
		free := limit - kernel.Decimal(h.read(path[:end], h.usage, text[:]))
		if free < enough {
			stat := h.read(path[:end], "/memory.stat", text[:])
			free += kernel.Decimal(restOfLine(stat, h.inactive)) + kernel.Decimal(restOfLine(stat, h.active))
		}
		spare = min(spare, free)
	}
	return spare
}

func (h *hierarchy) read(cgroup []byte, file string, into []byte) []byte {
	var path kernel.Text
	path.Add(h.root)
	path.AddBytes(cgroup)
	path.Add(file)
	return readAndClose(path.Open(0, 0), into)
}

func readSmall(path string, into []byte) []byte { return readAndClose(kernel.Open(0, path, 0), into) }

func readAndClose(fd int64, into []byte) []byte {
	if fd < 0 {
		return nil
	}
	n := kernel.Read(fd, into)
	kernel.Close(fd)
	return into[:max(n, 0)]
}

// restOfLine is what follows the first marker in text, up to the end of its line.
func restOfLine(text []byte, marker string) []byte {
	for start := len(marker); start <= len(text); start++ {
		if string(text[start-len(marker):start]) == marker {
			end := start
			for end < len(text) && text[end] != '\n' {
				end++
			}
			return text[start:end]
		}
	}
	return nil
}

// fitsItsLimit reports whether the process may write an image of its size. As much again must stay spare,
// since Go's heap doubles between collections and the image lasts until the agent has stored it; and so
// must enough for the process to be as large as it has ever been.
func (d *driver) fitsItsLimit(size int64) bool {
	const ample = 16 // beyond so many times its size, a process cannot use up what is spare during one copy
	spare := spareMemory(ample * size)
	// Each page that the process gains while it is being copied is charged twice.
	if d.checkpoints.largest = 0; spare < ample*size {
		d.checkpoints.largest = size + (spare-size)/4
	}
	return spare >= ample*size || spare >= max(2*size, largestResident())
}

// largestResident is the most memory that the process has ever had, in bytes.
func largestResident() int64 {
	var text [4096]byte
	line := restOfLine(readSmall("/proc/self/status", text[:]), "\nVmHWM:")
	for len(line) > 0 && (line[0] == ' ' || line[0] == '\t') {
		line = line[1:]
	}
	return kernel.Decimal(line) << 10
}

// watchGrowth gives up a copy whose process has grown by half of the room that the copy left it.
func (d *driver) watchGrowth() {
	const every = 2000 // µs
	if k := &d.checkpoints; k.largest != 0 && d.clock.mono-k.sizedAt >= every {
		if k.sizedAt = d.clock.mono; d.resident() > k.largest {
			d.abandonCopier()
		}
	}
}
