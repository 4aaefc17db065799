package format

// 0.7 wrote two sections from which it inferred who was at the other end of a connection. They are read and dropped.

// skipConnectionTimes reads a protocol, and three optional times, for each of the peers' connections.
func (c *coder) skipConnectionTimes(s *Summary) {
	for _, p := range s.Peers {
		for range p.Connections {
			c.uint(0)
			for range 3 {
				if c.uint(0) != 0 {
					c.int(0)
				}
			}
		}
	}
}

// skipDatagramSamples reads a list of sockets. Each has a process, a port, two times, its written digests and its sources.
func (c *coder) skipDatagramSamples(*Summary) {
	each := func(skip func()) { list(c, new([]byte), func(*byte) { skip() }) }
	each(func() {
		c.uint(0)
		c.uint(0)
		c.ints(new(int64), new(int64))
		each(func() { c.uint(0) })
		each(func() {
			c.strings(new(string))
			c.uint(0)
			c.uint(0)
		})
	})
}
