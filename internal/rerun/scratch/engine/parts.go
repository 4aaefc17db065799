package engine

import "slices"

// A Part is those rows of a subject that have one key, or all of it if Key is "".
type Part struct{ Subject, Key string }

// Divided is an Image whose schema proves that requests for different keys of a subject commute.
// It may mark requests as Undated, and then leaves it to its caller to doubt their parts.
type Divided interface {
	// Parts narrows a decoded request's Subjects and Changes.
	Parts(*Request) (asks, changes []Part)
}

// PartsOf returns those on which a decoded request's answer may depend, and those that it may lock or change.
func PartsOf(image Image, r *Request) (asks, changes []Part) {
	if divided, ok := image.(Divided); ok {
		return divided.Parts(r)
	}
	return Whole(r.Subjects), Whole(r.Changes)
}

// Whole returns a part for all of each subject.
func Whole(subjects []string) []Part {
	parts := slices.Grow([]Part(nil), len(subjects))
	for _, subject := range subjects {
		parts = append(parts, Part{Subject: subject})
	}
	return parts
}
