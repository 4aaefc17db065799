package kernel

const unlimited = 1 << 59 // Decimal reads 18 digits, and the first version's "no limit" begins above this

// A hierarchy names the files of one version of cgroups. Above its limit a cgroup's processes are killed, and above
// its throttle they are slowed.
type hierarchy struct{ marker, root, limit, throttle, usage, inactive, active string }

// A Budget is the memory that a process's cgroups allow it, in bytes.
type Budget struct {
	Limit int64 // the lowest
	Spare int64 // how much more may be charged, counting page cache as free
}

// MemoryBudget reads the process's cgroups. It may stop counting what is spare once that is known to be enough.
func MemoryBudget(enough int64) Budget {
	return readBudget(Open(0, "/proc/self/cgroup", 0), "/sys/fs/cgroup", enough)
}

// readBudget takes a list of cgroups, which it closes, and where they are mounted. The list has a line for each
// hierarchy, and no bound on its length.
func readBudget(list int64, mount string, enough int64) Budget {
	b := Budget{unlimited, unlimited}
	if list < 0 {
		return b
	}
	text := [2 * maxPath]byte{'\n'} // it begins with the end of the line before
	for held := 1; ; {
		n := Read(list, text[held:])
		if n <= 0 {
			Close(list)
			return b
		}
		held += int(n)
		whole := held - 1
		for text[whole] != '\n' {
			whole--
		}
		b.narrow(text[:whole], mount, enough, &hierarchy{"\n0::", "", "/memory.max", "/memory.high", "/memory.current", "\ninactive_file ", "\nactive_file "})
		b.narrow(text[:whole], mount, enough, &hierarchy{
			":memory:", "/memory", "/memory.limit_in_bytes", "", "/memory.usage_in_bytes", "\ntotal_inactive_file ", "\ntotal_active_file ",
		})
		held = copy(text[:], text[whole:held])
	}
}

// narrow takes in the process's cgroup and those above it. In a container only the top of that path may exist.
func (b *Budget) narrow(lines []byte, mount string, enough int64, h *hierarchy) {
	var text [4096]byte
	path := restOfLine(lines, h.marker)
	for end := len(path); end >= 0 && len(path) > 0; end-- {
		if end < len(path) && path[end] != '/' {
			continue
		}
		limit := int64(unlimited)
		for _, file := range [...]string{h.limit, h.throttle} {
			if file == "" {
				continue
			}
			if size := Decimal(h.read(mount, path[:end], file, text[:])); size != 0 { // as it is for "max"
				limit = min(limit, size)
			}
		}
		if limit == unlimited {
			continue
		}
		free := limit - Decimal(h.read(mount, path[:end], h.usage, text[:]))
		if free < enough {
			stat := h.read(mount, path[:end], "/memory.stat", text[:])
			free += Decimal(restOfLine(stat, h.inactive)) + Decimal(restOfLine(stat, h.active))
		}
		b.Limit, b.Spare = min(b.Limit, limit), min(b.Spare, free)
	}
}

// maxPath is Linux's PATH_MAX. A pod's cgroup can have a longer path than a Text holds.
const maxPath = 4096

func (h *hierarchy) read(mount string, cgroup []byte, file string, into []byte) []byte {
	var path [maxPath + 1]byte
	n := copy(path[:maxPath], mount)
	n += copy(path[n:maxPath], h.root)
	n += copy(path[n:maxPath], cgroup)
	copy(path[n:maxPath], file)
	return readAndClose(Call3(SysOpenat, 0, Addr(&path), OCloexec), into)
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
