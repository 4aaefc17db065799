package links

import "sync"

// generationSize is how many links or messages one generation of a cache holds: ten seconds of the largest fleet.
const generationSize = 2 << 20

// A cache keeps the values that were used in this generation or the last. Those who want a value that is being made wait for it.
type cache[K comparable, V any] struct {
	mu          sync.RWMutex
	now, before map[K]*entry[V]
	size        int // of the values in now
}

type entry[V any] struct {
	once  sync.Once
	value V
	size  int
}

// get returns the value for a key. If there is none, build returns it and its size.
func (c *cache[K, V]) get(key K, build func() (V, int)) V {
	c.mu.RLock()
	e := c.now[key]
	c.mu.RUnlock()
	added := false
	if e == nil {
		e, added = c.add(key)
	}
	e.once.Do(func() { e.value, e.size = build() })
	if added {
		c.grow(1 + e.size)
	}
	return e.value
}

// add puts a key in this generation, and reports whether it was missing there.
func (c *cache[K, V]) add(key K) (*entry[V], bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.now[key]; e != nil {
		return e, false
	}
	e := c.before[key]
	if e == nil {
		e = new(entry[V])
	}
	if c.now == nil {
		c.now = map[K]*entry[V]{}
	}
	c.now[key] = e
	return e, true
}

func (c *cache[K, V]) grow(by int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.size += by
	if c.size > generationSize {
		c.before, c.now, c.size = c.now, nil, 0
	}
}
