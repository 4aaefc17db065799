package pairing

import (
	"encoding/binary"
	"net/netip"
)

// A coder writes values or reads them, by the same calls, so the two directions cannot differ. Both ends are of one
// release, and nothing that it writes is stored. Once it has failed, everything reads as zero.
type coder struct {
	b       []byte
	reading bool
	failed  bool
	nodes   map[uint64]*node // by process, for reading
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

func numbers[T integer](c *coder, all ...*T) {
	for _, v := range all {
		if !c.reading {
			c.b = binary.AppendVarint(c.b, int64(*v))
			continue
		}
		n, size := binary.Varint(c.b)
		if size <= 0 {
			c.b, c.failed, n, size = nil, true, 0, 0
		}
		*v, c.b = T(n), c.b[size:]
	}
}

func (c *coder) bools(all ...*bool) {
	var bits uint64
	for i, v := range all {
		if *v {
			bits |= 1 << i
		}
	}
	numbers(c, &bits)
	for i := 0; c.reading && i < len(all); i++ {
		*all[i] = bits&(1<<i) != 0
	}
}

// count codes how many things follow, each of which takes a byte at least.
func (c *coder) count(n int) int {
	numbers(c, &n)
	if c.reading && (n < 0 || n > len(c.b)) {
		c.b, c.failed, n = nil, true, 0
	}
	return n
}

// has codes whether something follows.
func (c *coder) has(it bool) bool {
	c.bools(&it)
	return it
}

// bytes does not copy what it reads.
func (c *coder) bytes(b *[]byte) {
	if n := c.count(len(*b)); c.reading {
		*b, c.b = c.b[:n:n], c.b[n:]
	} else {
		c.b = append(c.b, *b...)
	}
}

func (c *coder) string(s *string) {
	if n := c.count(len(*s)); c.reading {
		*s, c.b = string(c.b[:n]), c.b[n:]
	} else {
		c.b = append(c.b, *s...)
	}
}

func list[T any](c *coder, all *[]T, each func(*T)) {
	if n := c.count(len(*all)); c.reading && n > 0 {
		*all = make([]T, n)
	}
	for i := range *all {
		each(&(*all)[i])
	}
}

func numberList[T integer](c *coder, all *[]T) { list(c, all, func(v *T) { numbers(c, v) }) }

// table keeps a nil map nil.
func table[M ~map[K]V, K comparable, V any](c *coder, m *M, each func(*K, *V)) {
	if !c.has(*m != nil) {
		return
	}
	n := c.count(len(*m))
	if !c.reading {
		for k, v := range *m {
			each(&k, &v)
		}
		return
	}
	*m = make(M, n)
	for range n {
		var k K
		var v V
		each(&k, &v)
		(*m)[k] = v
	}
}

// set codes a map whose values are all true.
func set[K comparable](c *coder, m *map[K]bool, each func(*K)) {
	table(c, m, func(k *K, v *bool) {
		each(k)
		*v = true
	})
}

func (c *coder) stamps(all ...*stamp) {
	for _, s := range all {
		numbers(c, &s.seq)
		numbers(c, &s.time)
	}
}

func (c *coder) instant(at *instant) { numbers(c, &at.stamp, &at.mono, &at.wall) }

func (c *coder) sample(s *sample) {
	numbers(c, &s.offset)
	numbers(c, &s.size, &s.digest)
}

func (c *coder) address(a *netip.AddrPort) {
	ip, port := a.Addr().AsSlice(), a.Port()
	c.bytes(&ip)
	numbers(c, &port)
	if c.reading {
		address, _ := netip.AddrFromSlice(ip) // no bytes are the zero value
		*a = netip.AddrPortFrom(address, port)
	}
}

// node codes a process's, or nil.
func (c *coder) node(n **node) {
	if !c.has(*n != nil) {
		return
	}
	var id uint64
	if !c.reading {
		id = (*n).process
	}
	if numbers(c, &id); c.reading {
		*n = c.nodes[id]
		c.failed = c.failed || *n == nil
	}
}

func (c *coder) edge(e *edge) {
	c.stamps(&e.stamp)
	c.node(&e.from)
	numbers(c, &e.sent)
	numbers(c, &e.sentAt)
	numbers(c, &e.kind)
}

func (c *coder) methodPeriod(m *methodPeriod) {
	numbers(c, &m.method)
	numbers(c, &m.period)
}

func (col *column[T]) code(c *coder) {
	list(c, &col.blocks, c.string)
	var last rowNumbers
	list(c, &col.tail, func(value *T) {
		row := (*value).numbers()
		for i := range row {
			step := row[i] - last[i]
			numbers(c, &step)
			last[i] += step
		}
		if c.reading {
			*value = (*value).of(last)
		}
	})
}
