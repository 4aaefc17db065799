package kernel

const unlimited = 1 << 59 // Decimal reads 18 digits, and the first version's "no limit" begins above this

// A hierarchy names the files of one version of cgroups.
type hierarchy struct{ marker, root, limit, usage, inactive, active string }

// A Budget is the memory that a process's cgroups allow it, in bytes.
type Budget struct {
	Limit int64 // the lowest
	Spare int64 // how much more may be charged, counting page cache as free
}

// MemoryBudget reads the process's cgroups. It may stop counting what is spare once that is known to be enough.
func MemoryBudget(enough int64) Budget {
	var text [2048]byte
	lines := readSmall("/proc/self/cgroup", text[1:])
	text[0] = '\n'
	lines = text[:1+len(lines)]
	b := Budget{unlimited, unlimited}
	b.narrow(lines, enough, hierarchy{"\n0::", "/sys/fs/cgroup", "/memory.max", "/memory.current", "\ninactive_file ", "\nactive_file "})
	b.narrow(lines, enough, hierarchy{
		":memory:", "/sys/fs/cgroup/memory", "/memory.limit_in_bytes", "/memory.usage_in_bytes", "\ntotal_inactive_file ", "\ntotal_active_file ",
	})
	return b
}

// narrow takes in the process's cgroup and those above it. In a container only the top of that path may exist.
func (b *Budget) narrow(lines []byte, enough int64, h hierarchy) {
	var text [4096]byte
	path := restOfLine(lines, h.marker)
	for end := len(path); end >= 0 && len(path) > 0; end-- {
		if end < len(path) && path[end] != '/' {
			continue
		}
		limit := Decimal(h.read(path[:end], h.limit, text[:])) // 0 for "max"
		if limit == 0 || limit >= unlimited {
			continue
		}
		free := limit - Decimal(h.read(path[:end], h.usage, text[:]))
		if free < enough {
			stat := h.read(path[:end], "/memory.stat", text[:])
			free += Decimal(restOfLine(stat, h.inactive)) + Decimal(restOfLine(stat, h.active))
		}
		b.Limit, b.Spare = min(b.Limit, limit), min(b.Spare, free)
	}
}

func (h *hierarchy) read(cgroup []byte, file string, into []byte) []byte {
	var path Text
	path.Add(h.root)
	path.AddBytes(cgroup)
	path.Add(file)
	return readAndClose(path.Open(0, 0), into)
}

func readSmall(path string, into []byte) []byte { return readAndClose(Open(0, path, 0), into) }

func readAndClose(fd int64, into []byte) []byte {
	if fd < 0 {
		return nil
	}
	n := Read(fd, into)
	Close(fd)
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

// LargestResident is the most memory that the process has ever had, in bytes.
func LargestResident() int64 {
	var text [4096]byte
	line := restOfLine(readSmall("/proc/self/status", text[:]), "\nVmHWM:")
	for len(line) > 0 && (line[0] == ' ' || line[0] == '\t') {
		line = line[1:]
	}
	return Decimal(line) << 10
}
