package format

// offloads codes how long each report's process computed on other threads.
func (c *coder) offloads(s *Summary) {
	for i := range s.Reports {
		c.ints(&s.Reports[i].Offloaded)
	}
}
