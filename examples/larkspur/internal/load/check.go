package load

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/paper"
	"larkspur.example/larkspur/internal/tariff"
)

var errPaperwork = errors.New("the paperwork is damaged, or is another shipment's")

func checkQuote(s *freight.Shipment, r *freight.QuoteReply) error {
	if want := tariff.Price(s); r.Cents != want {
		return fmt.Errorf("quoted %d cents, and the tariff says %d", r.Cents, want)
	}
	return checkCharges(s, r.Charges, tariff.Rules(s), r.Paperwork)
}

// checkCharges wants one right charge for each rule, in any order.
func checkCharges(s *freight.Shipment, charges []*freight.Charge, rules []uint32, paperwork string) error {
	var charged []uint32
	for _, c := range charges {
		if want := tariff.Surcharge(s, c.Rule); c.Cents != want {
			return fmt.Errorf("charged %d cents under rule %d, and the tariff says %d", c.Cents, c.Rule, want)
		}
		charged = append(charged, c.Rule)
	}
	slices.Sort(charged)
	if want := slices.Sorted(slices.Values(rules)); !slices.Equal(charged, want) {
		return fmt.Errorf("charged under rules %v, not %v", charged, want)
	}
	if !paper.Valid(paperwork, s.Id) {
		return errPaperwork
	}
	return nil
}

// checkBooking judges the reply to one of the orders that were placed for a shipment.
func checkBooking(s *freight.Shipment, order string, placed []string, r *freight.BookReply) error {
	switch {
	case !paper.Valid(r.Paperwork, s.Id):
		return errPaperwork
	case !slices.Contains(placed, r.Holder):
		return fmt.Errorf("held by %q, which nobody placed", r.Holder)
	case r.Confirmed != (r.Holder == order):
		return fmt.Errorf("confirmed is %v for %s, yet the holder is %s", r.Confirmed, order, r.Holder)
	case r.Confirmed && r.Cents != tariff.Price(s):
		return fmt.Errorf("billed %d cents, and the tariff says %d", r.Cents, tariff.Price(s))
	case r.Confirmed && !strings.HasPrefix(r.Sailing, s.Lane+"/"):
		return fmt.Errorf("put on sailing %q, which is not on lane %s", r.Sailing, s.Lane)
	}
	return nil
}

// checkTracking allows missing orders: the ledger hears late, and forgets when it restarts.
func checkTracking(shipment string, placed []string, r *freight.TrackReply) error {
	for i, order := range r.Orders {
		if !slices.Contains(placed, order) || slices.Contains(r.Orders[:i], order) {
			return fmt.Errorf("billed for %v, though the orders placed were %v", r.Orders, placed)
		}
	}
	if !paper.Valid(r.Paperwork, shipment) {
		return errPaperwork
	}
	return nil
}
