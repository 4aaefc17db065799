package format

import (
	"reflect"
	"testing"

	"reprise.dev/reprise/internal/clockbounds"
)

func TestExchangesAreStoredInAFewBytesEach(t *testing.T) {
	const exchanges = 24 // an agent's own, in two seconds
	want := &Summary{Host: "h", Clocks: clockbounds.Report{Kernel: 1 << 60, Drained: 9e9}}
	want.Clocks.Events.Add(7e9, 1.8e15)
	bare := len(want.Encode())
	for i := range int64(exchanges) {
		asked := 7e9 + i*83_333 + i*i*37%500
		want.Clocks.Exchanges = append(want.Clocks.Exchanges, clockbounds.Exchange{
			Asker: 1 << 62, Peer: clockbounds.ID(1<<61 + i%3), Asked: asked, Answered: asked + 150 + i*i%40, Read: asked + (i%3)*1e12 + i*i%30,
			At: 1.8e15 + asked + i*i%20, Held: i / 23 * 90_000, Local: i == 5,
		})
	}
	stored := want.Encode()
	if got, err := ParseSummary(stored); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if each := (len(stored) - bare) / exchanges; each > 14 {
		t.Errorf("each takes %d bytes", each)
	}
}
