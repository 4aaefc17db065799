package faultmatch

// NeedsSender reports whether some rule could fire on a message, depending on which recorded process sent it.
func (j *Judge) NeedsSender(now int64, form Form, method []byte) bool {
	for i := range j.count {
		if t := &j.cases[i]; t.phase == waiting && NamesSender(&t.Rule) && MayPick(&t.Rule, now, form, method) {
			return true
		}
	}
	return false
}

// Fail notes that a rule has spared some of the traffic that it names.
func (j *Judge) Fail(rule uint64) {
	for i := range j.count {
		if t := &j.cases[i]; t.ID == rule && t.failure == waiting {
			t.failure = lasting
		}
	}
}

// FailSparing fails each rule that would have matched what a party sent at a time, had that not been taken for an outsider's.
// It returns the last of them, or 0.
func (j *Judge) FailSparing(at int64, form Form, from *Party) (rule uint64) {
	for i := range j.count {
		if t := &j.cases[i]; t.inForce(at) && Covers(&t.Rule, form, from, &j.Self, nil) && Spares(&t.Rule, from, &j.Self) {
			rule = t.ID
			j.Fail(rule)
		}
	}
	return rule
}

// Failure writes into b the Data of the Fault that tells of a failed rule, and returns it. It does so once for
// each such rule, and otherwise returns nil. It is asked whenever the process looks for input.
func (j *Judge) Failure(b []byte) []byte {
	for i := range j.count {
		if t := &j.cases[i]; t.failure == lasting {
			t.failure = over
			n := copy(b, "failure of ")
			n += copy(b[n:], t.Text.Text())
			n += copy(b[n:], ": it has spared some traffic to this host")
			return b[:n]
		}
	}
	return nil
}
