package collect

import (
	"fmt"
	"testing"
)

func TestANamespacesAddressesAreItsLocalOnes(t *testing.T) {
	const routes = `Main:
  +-- 0.0.0.0/0 3 0 5
     |-- 0.0.0.0
        /0 universe UNICAST
     |-- 10.244.2.1
        /32 link UNICAST
     |-- 10.244.2.14
        /32 host LOCAL
     |-- 127.0.0.1
        /32 host LOCAL
`
	const version6 = "00000000000000000000000000000001 01 80 10 80 lo\nfd000000000000000000000000000007 02 40 00 80 eth0\nfe800000000000000000000000000007 02 40 20 80 eth0\n"
	if got := fmt.Sprint(parseAddresses(routes, version6)); got != "[10.244.2.14 fd00::7]" {
		t.Errorf("the addresses are %s", got)
	}
}
