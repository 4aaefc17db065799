package inspect

import (
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
)

const shipment = "SHP-5BDCFB-00000189"

var encodedShipments = []string{
	shipment, strings.ReplaceAll(shipment, "-", "%2d"), hex.EncodeToString([]byte(shipment)), base32.StdEncoding.EncodeToString([]byte(shipment)),
	base64.StdEncoding.EncodeToString([]byte(shipment)), base64.StdEncoding.EncodeToString([]byte("id: " + shipment + ".")),
}

func TestTheEndOfATextThatBeganBeforeTheSearchIsNamed(t *testing.T) {
	for _, encoded := range encodedShipments {
		for _, rest := range []string{encoded[len(encoded)/3:], encoded[len(encoded)/2:], "something else"} {
			s := newScript(t)
			s.Checkpoint(2)
			s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Op: syscall.SYS_READ, FD: 3, Conn: 1}, rest)
			w, q, seams := s.b.Window(), Search{Text: shipment, tally: new(tally)}, new(seams)
			w.Processes[0].Segments = w.Processes[0].Segments[1:]
			s.searchWith(t, w, q, seams)
			seams.nameUnjoined(q)
			if named := q.tally.counts[begunEarlier].total == 1; named != (rest != "something else") {
				t.Errorf("that %q is named is %v", rest, named)
			}
		}
	}
}

func TestAStalledBodyOnABusyServerIsFoundOrNamed(t *testing.T) {
	for _, encoded := range encodedShipments {
		s := newScript(t)
		head := s.add(abi.Record{Kind: abi.Deliver, FD: 5, Data: []byte("GET /feed")}, "head\n\n")
		s.part(head, 0, encoded[:12])
		s.add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Time: s.b.Now + 2*assemblyTimeout}, "")
		for range 100 {
			s.add(abi.Record{Kind: abi.Deliver, FD: 6, Data: []byte("GET /other")}, "head")
		}
		s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: 5}, "")
		s.part(head, 0, encoded[12:])
		s.add(abi.Record{Kind: abi.Timer}, "")
		q := Search{Text: shipment, tally: new(tally)}
		if found := s.search(t, s.b.Window(), q); len(found)+q.tally.counts[begunEarlier].total != 1 {
			t.Errorf("of %q, %v is found and %q named", encoded, found, q.tally.coverage())
		}
	}
}

// A host's frames have no waits, so its search takes a stalled body for one that came at once.
func TestAHostsHitsSpanAStalledBody(t *testing.T) {
	for _, encoded := range encodedShipments {
		c := NewCachedSearch(shipment, 7, 1, false)
		part := func(traits abi.PartTraits, text string) error {
			return c.finder.part(c.segment, &abi.Record{Seq: 10, FD: 5, Result: int64(traits)}, []byte(text))
		}
		errs := []error{
			c.finder.observe(c.segment, &abi.Record{Kind: abi.Deliver, Seq: 10, Time: 1e6, FD: 5, Data: []byte("POST /upload")}, []byte("head\n\n")),
			part(0, encoded[:12]),
			c.finder.observe(c.segment, &abi.Record{Kind: abi.Read, Flags: abi.Carrier, Seq: 90, Time: 71e6, FD: 5}, nil),
			part(0, encoded[12:]), part(abi.Ended, ""),
		}
		hits, _, err := c.Finish()
		if err := errors.Join(append(errs, err)...); err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(hits, func(h caches.Hit) bool { return h.Seq == 90 && h.Began == 1e6 }) {
			t.Errorf("of %q, the hits are %+v", encoded, hits)
		}
	}
}

func TestAHostsHitsSpanAReplyThatStalledBeforeItsFirstWrite(t *testing.T) {
	c := NewCachedSearch(shipment, 7, 1, false)
	errs := []error{
		c.finder.observe(c.segment, &abi.Record{Kind: abi.Send, Flags: abi.Reply, Seq: 10, Time: 1e6, FD: 5, Data: []byte("GET /feed")}, []byte("200\n\n")),
		c.finder.part(c.segment, &abi.Record{Seq: 10, FD: 5, Result: int64(abi.Outgoing)}, []byte(shipment)),
		c.finder.observe(c.segment, &abi.Record{Kind: abi.Write, Flags: abi.Carrier, Seq: 90, Time: 71e6, FD: 5}, nil),
	}
	hits, _, err := c.Finish()
	if err := errors.Join(append(errs, err)...); err != nil || !slices.ContainsFunc(hits, func(h caches.Hit) bool { return h.Seq == 90 }) {
		t.Errorf("the hits are %+v, %v", hits, err)
	}
}

func TestTheOpaqueBytesOfARefusedRequestAreNamed(t *testing.T) {
	for _, refused := range []bool{true, false} {
		s := newScript(t)
		s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: 5}, "POST /a b HTTP/1.1\r\n\r\n\x91\x07\xfe\x00\x83\xd2\x19\xff\xa0\x01\xc4\x9b")
		if !refused {
			s.add(abi.Record{Kind: abi.Send, Flags: abi.Reply, FD: 5, Data: []byte("POST /a")}, "400")
		}
		s.add(abi.Record{Kind: abi.Write, Flags: abi.Carrier, Op: syscall.SYS_WRITE, FD: 5}, "HTTP/1.1 400 Bad Request\r\n\r\n")
		q := Search{Text: shipment, tally: new(tally)}
		if s.search(t, s.b.Window(), q); (q.tally.counts[refusedRequest].total == 1) != refused {
			t.Errorf("that net/http refused it is %v, and %q is named", refused, q.tally.coverage())
		}
	}
}
