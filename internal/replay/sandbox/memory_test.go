package sandbox

import (
	"testing"
	"testing/fstest"
)

func TestFreeMemoryKeepsWithinEitherVersionOfControlGroups(t *testing.T) {
	for name, c := range map[string]struct {
		files map[string]string
		want  uint64
	}{
		"no limit": {map[string]string{"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n"}, 8192},
		"version 2": {map[string]string{
			"proc/self/cgroup":            "0::/a/b\n",
			"sys/fs/cgroup/a/memory.max":  "1000\n",
			"sys/fs/cgroup/a/memory.stat": "anon 100\nfile 700\nshmem 200\n",
		}, 700},
		"version 1 beside an empty version 2": {map[string]string{
			"proc/self/cgroup": "5:cpu,cpuacct:/\n4:memory:/a/b\n0::/\n",
			"sys/fs/cgroup/memory/a/b/memory.limit_in_bytes": "9223372036854771712\n",
			"sys/fs/cgroup/memory/a/memory.limit_in_bytes":   "1000\n",
			"sys/fs/cgroup/memory/a/memory.stat":             "rss 1\ntotal_cache 700\ntotal_rss 100\ntotal_shmem 200\n",
		}, 700},
		"version 1 in a container": {map[string]string{
			"proc/self/cgroup":                           "4:memory:/docker/abc\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "1000\n",
		}, 1000},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 16 kB\nMemAvailable: 8 kB\n")}}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := freeMemory(root); got != c.want {
			t.Errorf("%s: %d bytes are free, want %d", name, got, c.want)
		}
	}
}
