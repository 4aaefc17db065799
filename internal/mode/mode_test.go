package mode

import (
	"encoding/json"
	"fmt"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func board(orders ...Order) map[string][]byte {
	notices := map[string][]byte{"damaged": []byte(`{"service": "*", "host": "*", "mode": "of", "given": 99}`)}
	for i, o := range orders {
		o.Given = int64(i + 1)
		notices[o.Key()], _ = json.Marshal(o)
	}
	return notices
}

func TestTheLatestOrderThatNamesAProcessStands(t *testing.T) {
	const auto, messages, off = Mode(abi.Automatic), Mode(abi.MessagesOnly), Mode(abi.Off)
	orders := Gather(board(
		Order{Service: "ledger", Host: Any, Mode: off},
		Order{Service: Any, Host: Any, Mode: auto},
		Order{Service: Any, Host: "eu-*", Mode: messages},
		Order{Service: "desk-eu-1", Host: Any, Mode: auto},
		Order{Service: "book*", Host: Any, Mode: off},
	))
	for _, c := range []struct {
		host, service, process string
		want                   Mode
	}{
		{"us-1", "ledger", "ledger-us-1", auto},
		{"eu-1", "ledger", "ledger-eu-1", messages},
		{"eu-1", "desk", "desk-eu-1", auto},
		{"eu-1", "booking", "b/1", off},
	} {
		if o, _ := orders.For(c.host, c.service, c.process, ""); o.Mode != c.want {
			t.Errorf("%+v: got %v", c, o)
		}
	}
	const want = "[messages for service * on host eu-* auto for service desk-eu-1 on host * off for service book* on host *]"
	if got := fmt.Sprint(orders.InForce()); got != want {
		t.Errorf("in force are %s", got)
	}
}

func TestAPatternThatCanMatchNothingIsRefused(t *testing.T) {
	for _, o := range []Order{{Service: "", Host: Any}, {Service: Any, Host: "eu-["}} {
		if o.Check() == nil {
			t.Errorf("%v was accepted", o)
		}
	}
}

func TestAnOrderForABinaryOnlyRestricts(t *testing.T) {
	const racy, other = "0123456789abcdef0123-99-0", "ffff456789abcdef0123-99-0"
	keepSerial := Order{Service: Any, Host: Any, Binary: BinaryOf(racy), Mode: Mode(abi.Serial)}
	undo := Order{Service: Any, Host: Any, Binary: BinaryOf(racy)}
	off, auto := Order{Service: Any, Host: Any, Mode: Mode(abi.Off)}, Order{Service: Any, Host: Any}
	for _, c := range []struct {
		orders []Order
		binary string
		want   abi.Mode
	}{
		{[]Order{keepSerial}, racy, abi.Serial},
		{[]Order{keepSerial}, other, abi.Automatic},
		{[]Order{off, keepSerial}, racy, abi.Off},
		{[]Order{keepSerial, auto}, racy, abi.Serial},
		{[]Order{keepSerial, undo}, racy, abi.Automatic},
	} {
		if o, _ := Gather(board(c.orders...)).For("us-1", "desk", "desk-1", c.binary); o.Mode != Mode(c.want) {
			t.Errorf("after %v, %s has %v", c.orders, c.binary, o)
		}
	}
}
