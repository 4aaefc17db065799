package format

// A MissingProcess is a program that a platform says is running and is meant to be recorded, and that has no ring.
type MissingProcess struct {
	Name, Service string // both are empty if the platform could not be asked
	Cause         string
}

func (c *coder) inventory(s *Summary) {
	list(c, &s.Missing, func(p *MissingProcess) { c.strings(&p.Name, &p.Service, &p.Cause) })
}
