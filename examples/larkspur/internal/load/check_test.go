package load

import (
	"math/rand/v2"
	"testing"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/paper"
	"larkspur.example/larkspur/internal/tariff"
)

func TestChecksCatchWrongAnswers(t *testing.T) {
	s, placed := newCustomers(rand.New(rand.NewPCG(1, 2))).shipment(), []string{"A", "B"}
	quote := func(spoil func(*freight.QuoteReply)) error {
		r := &freight.QuoteReply{Cents: tariff.Price(s), Paperwork: paper.Write(s.Id)}
		for _, rule := range tariff.Rules(s) {
			r.Charges = append(r.Charges, &freight.Charge{Rule: rule, Cents: tariff.Surcharge(s, rule)})
		}
		spoil(r)
		return checkQuote(s, r)
	}
	book := func(spoil func(*freight.BookReply)) error {
		r := &freight.BookReply{Confirmed: true, Holder: "A", Cents: tariff.Price(s), Sailing: s.Lane + "/1", Paperwork: paper.Write(s.Id)}
		spoil(r)
		return checkBooking(s, "A", placed, r)
	}
	track := func(orders ...string) error {
		return checkTracking(s.Id, placed, &freight.TrackReply{Orders: orders, Paperwork: paper.Write(s.Id)})
	}
	for i, err := range []error{quote(func(*freight.QuoteReply) {}), book(func(*freight.BookReply) {}), track(), track("B", "A")} {
		if err != nil {
			t.Errorf("right answer %d: %v", i, err)
		}
	}
	for name, err := range map[string]error{
		"a cent too many":     quote(func(r *freight.QuoteReply) { r.Cents++ }),
		"a missing charge":    quote(func(r *freight.QuoteReply) { r.Charges = r.Charges[1:] }),
		"a wrong charge":      quote(func(r *freight.QuoteReply) { r.Charges[0].Cents++ }),
		"another's paperwork": quote(func(r *freight.QuoteReply) { r.Paperwork = paper.Write("other") }),
		"a changed byte":      quote(func(r *freight.QuoteReply) { r.Paperwork = r.Paperwork[:50] + "~" + r.Paperwork[51:] }),
		"a wrong bill":        book(func(r *freight.BookReply) { r.Cents-- }),
		"a wrong lane":        book(func(r *freight.BookReply) { r.Sailing = "nowhere/1" }),
		"refused for itself":  book(func(r *freight.BookReply) { r.Confirmed = false }),
		"an invented holder":  book(func(r *freight.BookReply) { r.Confirmed, r.Holder = false, "C" }),
		"billed twice":        track("A", "A"),
		"an invented order":   track("C"),
	} {
		if err == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestRacesAreToldApart(t *testing.T) {
	var tally tally
	won := Order{ID: "won", Confirmed: true}
	lost := func(ms float64) Order { return Order{ID: "lost", refused: true, knownForMs: ms} }
	for _, r := range []Race{
		{Shipment: "double", First: won, Rival: won},
		{Shipment: "overtaken", First: lost(20), Rival: won},
		{Shipment: "clear", First: won, Rival: lost(2000)},
		{Shipment: "unanswered", First: won},
		{Shipment: "nobody's", First: lost(1), Rival: lost(1)},
	} {
		tally.race(r)
	}
	got := tally.finish()
	if len(got.DoubleBookings) != 1 || got.Wrong != 1 || len(got.NearMisses) != 1 ||
		got.NearMisses[0].First.ID != "won" || got.NearMisses[0].MarginMs != 20 {
		t.Errorf("%+v", got)
	}
}
