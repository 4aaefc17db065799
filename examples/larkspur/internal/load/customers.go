package load

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"larkspur.example/larkspur/internal/freight"
)

var ports = strings.Fields(`CNSHA USLAX NLRTM SGSIN DEHAM USNYC KRPUS BEANR JPTYO USSAV ESVLC AUSYD
	HKHKG GBFXT USHOU INNSA FRLEH CAVAN VNSGN ITGOA`)

// customers invents shipments. A few customers, lanes and commodities account for most of them.
type customers struct {
	random                    *rand.Rand
	customer, lane, commodity *rand.Zipf
	prefix                    string
	count                     int
}

func newCustomers(random *rand.Rand) *customers {
	return &customers{
		random:    random,
		customer:  rand.NewZipf(random, 1.1, 1, 100_000),
		lane:      rand.NewZipf(random, 1.1, 1, uint64(len(ports)*(len(ports)-1)-1)),
		commodity: rand.NewZipf(random, 1.1, 1, 5000),
		prefix:    fmt.Sprintf("%06X", random.Uint32N(1<<24)),
	}
}

// shipment returns one that was never seen before. Ids have one width, so none contains another.
func (c *customers) shipment() *freight.Shipment {
	c.count++
	lane := int(c.lane.Uint64())
	from := lane % len(ports)
	to := (from + 1 + lane/len(ports)) % len(ports)
	return &freight.Shipment{
		Id:        fmt.Sprintf("SHP-%s-%08d", c.prefix, c.count),
		Customer:  fmt.Sprintf("customer-%d", c.customer.Uint64()),
		Lane:      ports[from] + "-" + ports[to],
		Commodity: uint32(c.commodity.Uint64()),
		Kilograms: 50 + c.random.Uint32N(24_000),
	}
}
