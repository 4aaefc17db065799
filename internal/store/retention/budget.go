package retention

import (
	"math"
	"strings"

	"reprise.dev/reprise/internal/seal"
)

// AlertPrefix begins the name of each pin that is made for an alert. Those have a pin_limit of their own,
// so that no number of alerts can keep an engineer from pinning.
const AlertPrefix = "alert/"

// ForAlert reports whether the pin counts against the alerts' limit.
func (p Pin) ForAlert() bool { return strings.HasPrefix(p.Name, AlertPrefix) }

// Cost returns how much time some pins keep together, in µs, with a margin on each side of each.
func Cost(pins []Pin, margin int64) (sum int64) {
	const far = math.MaxInt64 / 4 // ends are clamped, so that no sum overflows
	var kept []seal.Stretch
	for _, p := range pins {
		kept = append(kept, seal.Stretch{From: min(max(p.From, -far), far) - margin, To: min(max(p.To, -far), far) + margin})
	}
	for _, s := range (seal.Stretches{}).With(kept...) {
		sum += s.To - s.From
	}
	return sum
}

// OverLimit is in the words with which a recorder refuses a pin for pin_limit, as it has been in every release.
const OverLimit = "this one does not fit"

// IsOverLimit reports whether some cluster has refused a pin for that reason.
func IsOverLimit(err error) bool { return err != nil && strings.Contains(err.Error(), OverLimit) }
