package replay

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/seal"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A large window's summaries are too much for one machine, so a replay that is AsRecorded joins the plans of its epochs.
// Two of those may not fit, as when a lost image has tied their epochs together. Just their time is then planned again, as one.

// An epochPlan is that of one or more epochs, as an innerList has it. It is empty if that time could not be planned.
type epochPlan struct {
	seal.Stretch
	packed []byte
}

// Plan returns the window's, or nil if it cannot be had in this way. It may be called once, if the head start is AsRecorded.
func (h *HeadStart) Plan(ctx context.Context, dealer *tasks.Dealer) *window.Manifest {
	<-h.listed
	all := h.plans
	h.plans = nil
	return joinPlans(ctx, dealer, all)
}

// JoinedPlan is Plan with no head start, given a window's span and the planning epochs that touch it.
func JoinedPlan(ctx context.Context, dealer *tasks.Dealer, span seal.Stretch, epochs []seal.Stretch) *window.Manifest {
	all := make([]epochPlan, len(epochs))
	for i, e := range epochs {
		all[i].Stretch = seal.Stretch{From: max(e.From, span.From), To: min(e.To, span.To)}
	}
	if planLacking(ctx, dealer, all) != nil {
		return nil
	}
	return joinPlans(ctx, dealer, all)
}

func joinPlans(ctx context.Context, dealer *tasks.Dealer, all []epochPlan) *window.Manifest {
	for {
		plans := make([]*window.Manifest, len(all))
		parallel.For(len(all), func(i int) {
			if encoded, err := unpacker().DecodeAll(all[i].packed, nil); err == nil {
				plans[i], _ = window.ParsePlan(encoded) // it is then nil
			}
		})
		joined, misfits := window.JoinPlans(plans)
		if len(misfits) == 0 {
			return joined
		}
		for _, i := range slices.Backward(misfits) {
			all = slices.Replace(all, i-1, i+1, epochPlan{Stretch: seal.Stretch{From: all[i-1].From, To: all[i].To}})
		}
		if planLacking(ctx, dealer, all) != nil {
			return nil
		}
	}
}

// planLacking fills in those of some plans that are empty.
func planLacking(ctx context.Context, dealer *tasks.Dealer, all []epochPlan) error {
	var round []tasks.Task[innerArgs]
	var lacking []*epochPlan
	for i, p := range all {
		if len(p.packed) == 0 {
			round, lacking = append(round, innerArgs{Epoch: p.Stretch, Plan: true}.task()), append(lacking, &all[i])
		}
	}
	return listInner.Run(ctx, dealer, round, tasks.Hooks[innerList]{Done: func(i int, list innerList, _ string) error {
		lacking[i].packed = list.Plan
		return nil
	}})
}
