package roster_test

import (
	"fmt"
	"math"
	"reflect"
	"testing"

	"reprise.dev/reprise/internal/store/roster"
)

// Every cut stores the whole roster.
func TestAMachinesAddressesAreStoredTogether(t *testing.T) {
	const now, boots = 1_800_000_000_000_000, 3
	var r roster.Roster
	for i := range uint64(boots) {
		a := roster.Applicant{Host: "ip-10-100-100-100", Incarnation: math.MaxUint64 - i, Asked: now + 100}
		for n := range roster.MostAddresses {
			a.Addresses = append(a.Addresses, fmt.Sprint("172.17.100.", 100+n))
		}
		r = r.Admit(a, now+int64(i))
	}
	if size := len(r.Encode()); size > 512*boots {
		t.Errorf("%d boots take %d bytes", boots, size)
	}
	if got, err := roster.Decode(r.Encode()); err != nil || !reflect.DeepEqual(got.Addresses, r.Addresses) || len(r.Addresses) != boots*roster.MostAddresses {
		t.Errorf("%+v was read as %+v: %v", r, got, err)
	}
}
