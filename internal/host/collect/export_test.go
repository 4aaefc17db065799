package collect

// SetMaxLog bounds log chunks, so that a test can make a backlog whatever the usual bound is.
func (c *Collector) SetMaxLog(bytes int) { c.maxLog = bytes }
