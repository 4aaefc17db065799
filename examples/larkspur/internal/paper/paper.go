// Package paper writes the paperwork that travels with every message: cargo manifests in the
// manner of EDIFACT. It is what gives Larkspur's traffic its sizes and its compressibility.
package paper

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// Sizes are log-normal. With a message's other fields, the median is about 1 KB and the mean
// about 2 KB.
const (
	MinSize = 100
	MaxSize = 100_000

	medianSize = 950
	spread     = 1.2
)

const trailer = "UNT+"

var (
	goods = strings.Fields(`ROASTED-COFFEE COTTON-YARN STEEL-COILS LITHIUM-CELLS FROZEN-SALMON
		OAK-FLOORING SOLAR-PANELS BRAKE-DISCS OLIVE-OIL PRINTED-BOOKS CERAMIC-TILES COPPER-WIRE
		RUNNING-SHOES WHEAT-FLOUR SURGICAL-GLOVES BICYCLE-FRAMES`)
	packing  = strings.Fields(`PALLET CARTON DRUM CRATE BALE REEL SACK BUNDLE`)
	handling = strings.Fields(`KEEP-DRY THIS-SIDE-UP DO-NOT-STACK REFRIGERATE FRAGILE NONE`)
)

// Write returns fresh paperwork for a shipment.
func Write(shipment string) string {
	size := int(min(max(medianSize*math.Exp(spread*rand.NormFloat64()), MinSize), MaxSize))
	b := make([]byte, 0, size+200)
	b = append(append(append(b, "UNH+IFTMIN+"...), shipment...), '\'')
	for line := 1; len(b) < size; line++ {
		b = appendItem(b, line)
	}
	b = b[:size-len(trailer)-8]
	return string(appendTrailer(b, crc32.ChecksumIEEE(b)))
}

// Valid reports whether text is whole, unaltered paperwork for the shipment.
func Valid(text, shipment string) bool {
	end := len(text) - len(trailer) - 8
	return end > 0 && strings.HasPrefix(text, "UNH+IFTMIN+"+shipment+"'") &&
		text[end:] == string(appendTrailer(nil, crc32.ChecksumIEEE([]byte(text[:end]))))
}

func appendItem(b []byte, line int) []byte {
	b = strconv.AppendInt(append(b, "GID+"...), int64(line), 10)
	b = appendNumber(append(b, '+'), 400)
	b = appendWord(append(b, ':'), packing)
	b = appendWord(append(b, "'FTX+AAA+"...), goods)
	b = appendWord(append(b, "'HAN+"...), handling)
	b = appendNumber(append(b, "'MEA+WT+KGM:"...), 30_000)
	b = appendNumber(append(b, "'MOA+USD:"...), 10_000_000)
	b = strconv.AppendUint(append(b, "'RFF+SEAL:"...), rand.Uint64(), 36)
	b = strconv.AppendUint(append(b, ":LOT:"...), rand.Uint64(), 36)
	return append(b, '\'')
}

func appendWord(b []byte, words []string) []byte {
	return append(b, words[rand.IntN(len(words))]...)
}

func appendNumber(b []byte, below int64) []byte {
	return strconv.AppendInt(b, rand.Int64N(below), 10)
}

func appendTrailer(b []byte, sum uint32) []byte {
	b = append(b, trailer...)
	for shift := 28; shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[sum>>shift&15])
	}
	return b
}
