package verdict

import (
	"fmt"
	"slices"
)

// checkedEarly objects if the change has advanced a message that led to an alarm. That may be a check, which now comes before the damage.
func (s *silence) checkedEarly() *objection {
	for _, a := range s.change.Advances {
		early := s.was.at(s.recorded.in.Process(a.Process), a.Seq)
		if slices.ContainsFunc(s.alarms, func(found alarm) bool { return slices.Contains(found.starts, early.owner()) }) {
			return &objection{
				why:    fmt.Sprintf("The alarm may only have run too soon: %v led to it, and now comes earlier", early.id()),
				remedy: "delay the message that it races with instead",
			}
		}
	}
	return nil
}
