package format

import "slices"

// An Upload is a frame that its host has since stored on the recorders, because a sender's log may be lost.
// The reads of its events then count as kept.
type Upload struct {
	Process     ProcessID
	First, Last uint64
	Frame       Hash
}

// UploadWithin is how long after its run a frame may be uploaded, in µs. Nobody looks further for an Upload.
const UploadWithin = 10 * 60_000_000

// Uploads indexes the uploads that some summaries report.
type Uploads map[uploader][]Upload

// A host can speak only for its own processes.
type uploader struct {
	host    string
	process ProcessID
}

// Add takes in a summary's.
func (u Uploads) Add(s *Summary) {
	for _, upload := range s.Uploads {
		key := uploader{s.Host, upload.Process}
		u[key] = append(u[key], upload)
	}
}

// Of returns the name of an uploaded frame that has all the payloads that a run needs, or zero.
func (u Uploads) Of(p *Process, run *Run) Hash {
	for _, upload := range u[uploader{p.Host, p.ID}] {
		if upload.First <= run.First && run.Last <= upload.Last {
			return upload.Frame
		}
	}
	return Hash{}
}

// AsKept returns the run as it would be if it had kept every payload.
func (run *Run) AsKept() *Run {
	kept := *run
	kept.Heard = slices.Clone(run.Heard)
	for i := range kept.Heard {
		kept.Heard[i].FirstNeeded, kept.Heard[i].LastNeeded = 0, 0
	}
	return &kept
}

func (c *coder) uploads(s *Summary) {
	list(c, &s.Uploads, func(u *Upload) {
		c.uints((*uint64)(&u.Process), &u.First, &u.Last)
		c.hash(&u.Frame)
	})
}
