package replay

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// verdictVersion names the form of a Verdict's JSON.
const verdictVersion = 1

// A Verdict is what the replay of one part of a window found. Its JSON is all that Merge needs.
type Verdict struct {
	Version int          `json:"version"`
	Window  format.Hash  `json:"window"` // its Outline
	Part    window.Share `json:"part"`

	// One of these is set.
	Exact    *Report     `json:"exact,omitempty"`
	Diverged *Divergence `json:"diverged,omitempty"`

	// Places has, for each of Exact's processes, its place in the window's list of them.
	Places []int `json:"places,omitempty"`

	// AlsoUnrepeated goes with Diverged. An Exact report has its own.
	AlsoUnrepeated []Unrepeated `json:"unrepeated_divergences,omitempty"`

	// FoundByDealer says that the last to find it was the process that dealt the replay. If that is a worker, it may have confirmed its own.
	FoundByDealer bool `json:"found_by_dealer,omitempty"`

	stop *Divergence // the earliest that is no data race, which ends the output
}

// Unrepeated returns the divergences that one worker found, and that another machine did not.
func (v *Verdict) Unrepeated() []Unrepeated {
	if v.Exact != nil && v.Exact.Dealt != nil {
		return v.Exact.Dealt.Unrepeated
	}
	return v.AlsoUnrepeated
}

// AddUnrepeated keeps the divergences of an earlier replay of the same window, of which this one has not had all.
func (v *Verdict) AddUnrepeated(earlier *Verdict) {
	all := addUnrepeated(slices.Clone(v.Unrepeated()), earlier.Unrepeated()...)
	isListed := func(u Unrepeated) bool { return u.Divergence.Event == earlier.Diverged.Event }
	if d := earlier.Diverged; d != nil && (v.Diverged == nil || v.Diverged.Event != d.Event) && !slices.ContainsFunc(all, isListed) {
		all = append(all, Unrepeated{"that led the replay", d})
	}
	if v.Exact != nil {
		v.Exact.Dealt.Unrepeated = all
	} else {
		v.AlsoUnrepeated = all
	}
}

// Result returns a verdict as Run does.
func (v *Verdict) Result() (*Report, error) {
	if v.Diverged != nil {
		return nil, v.Diverged
	}
	return v.Exact, nil
}

// Merge returns what Run would of a whole window, given the verdict of each part once. Its
// Seconds are those of the slowest part.
func Merge(verdicts []*Verdict) (*Report, error) {
	verdicts = slices.SortedFunc(slices.Values(verdicts), func(a, b *Verdict) int { return cmp.Compare(a.Part.Index, b.Part.Index) })
	if err := complete(verdicts); err != nil {
		return nil, err
	}
	var first *Divergence
	for _, v := range verdicts {
		if v.Diverged != nil && v.Diverged.before(first) {
			first = v.Diverged
		}
	}
	if first != nil {
		return nil, first
	}

	whole := &Report{Derived: verdicts[0].Exact.Derived, Absent: verdicts[0].Exact.Absent, Missing: verdicts[0].Exact.Missing, Processes: []Process{}}
	sums := map[int]Process{}
	for _, v := range verdicts {
		whole.add(v.Exact.Counts)
		whole.alongside(v.Exact.Cost)
		whole.EndsAsRecorded = whole.EndsAsRecorded || v.Exact.EndsAsRecorded
		if d := v.Exact.Dealt; d != nil {
			whole.Dealt = cmp.Or(whole.Dealt, new(Dealt))
			whole.Dealt.add(d)
		}
		for i, p := range v.Exact.Processes {
			p.merge(sums[v.Places[i]])
			sums[v.Places[i]] = p
		}
	}
	for _, place := range slices.Sorted(maps.Keys(sums)) {
		whole.Processes = append(whole.Processes, sums[place])
	}
	return whole, nil
}

// complete refuses sorted verdicts unless they are of every part of one window, once each.
func complete(verdicts []*Verdict) error {
	if len(verdicts) == 0 {
		return errors.New("there are no verdicts to merge")
	}
	one := verdicts[0]
	for i, v := range verdicts {
		switch {
		case v.Version != verdictVersion || v.Part.Index < 1 || v.Part.Index > v.Part.Of ||
			(v.Exact == nil) == (v.Diverged == nil) || v.Exact != nil && len(v.Places) != len(v.Exact.Processes):
			return errors.New("one file is not a verdict, as this version's `reprise replay --verdict` writes them")
		case v.Window != one.Window:
			return fmt.Errorf("parts %v and %v are of different windows; pull every part with the same --from and --to", one.Part, v.Part)
		case v.Part.Of != one.Part.Of:
			return fmt.Errorf("parts %v and %v divide the window differently; give every part the same N", one.Part, v.Part)
		case i > 0 && v.Part == verdicts[i-1].Part:
			return fmt.Errorf("part %v is given twice", v.Part)
		}
	}
	if len(verdicts) == one.Part.Of {
		return nil
	}
	missing := window.Share{Index: 1, Of: one.Part.Of}
	for missing.Index <= len(verdicts) && verdicts[missing.Index-1].Part == missing {
		missing.Index++
	}
	return fmt.Errorf("only %d of %d parts are here, and %v is the first that is missing; replay it with --part %[3]v", len(verdicts), missing.Of, missing)
}
