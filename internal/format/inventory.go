package format

// A Statement is what a host's inventory says of the time after Since and through Through: every service life that the
// inventory has for that time is matched by a recorded process, but for those in the three lists.
//
// Since is the Through of the host's last statement, so a reader sees a statement that it lacks. Through is at most the
// Time of the summary, and is earlier while the platform has yet to say what ran.
type Statement struct {
	// Inventory is the source's name, such as "kubernetes". It is empty up to 0.7, which made no statements.
	Inventory      string
	Since, Through int64
	Missing        []MissingLife
	// Allowed has the short times in which a life had no recorded process, as when a script starts the service. They
	// keep nothing from being sealed, and every window of their time names them. One with no Name is a time in which
	// a life may have come and gone unlisted.
	Allowed []MissingLife
	// Unreplayable has the processes, of this time or of the summary's reports, that are listed as unable to replay.
	Unreplayable []Unreplayable
}

// An Unreplayable is a process, or a life with none if its ID is 0.
type Unreplayable struct {
	ID   ProcessID
	Name string
}

// A MissingLife is a time in which a listed service ran with no recorded process.
type MissingLife struct {
	Name, Service string // both are empty if the platform no longer knows what ran
	Host          string // if it is not the summary's
	From, To      int64
	Cause         string
}

func (c *coder) statement(s *Summary) {
	t := &s.Statement
	c.strings(&t.Inventory)
	beforeTime := func(ps ...*int64) { // these are nearly always close to the summary's time
		for _, p := range ps {
			set(c, p, s.Time-c.int(s.Time-*p))
		}
	}
	beforeTime(&t.Since, &t.Through)
	for _, lives := range []*[]MissingLife{&t.Missing, &t.Allowed} {
		list(c, lives, func(m *MissingLife) {
			c.strings(&m.Name, &m.Service, &m.Host, &m.Cause)
			beforeTime(&m.From, &m.To)
		})
	}
	list(c, &t.Unreplayable, func(u *Unreplayable) {
		set(c, &u.ID, ProcessID(c.word(uint64(u.ID))))
		c.strings(&u.Name)
	})
}
