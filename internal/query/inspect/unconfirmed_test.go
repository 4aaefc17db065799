package inspect_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAKilledProcessMayNotHaveMadeItsLastWrite(t *testing.T) {
	b := windowtest.New(t)
	reader := b.Start("reader", 1)
	made, killed := abi.Record{Kind: abi.Output, FD: 1, Result: 5}, abi.Record{Kind: abi.Exit, Result: -9}
	output := abi.Record{Kind: abi.Output, Flags: abi.Unmade, FD: 1, Result: 5}
	for name, last := range map[string]func(*windowtest.Process){
		"printing": func(p *windowtest.Process) { p.Add(output); p.Add(killed) },
		"printed":  func(p *windowtest.Process) { p.Add(made); p.Add(killed) },
		"sending":  func(p *windowtest.Process) { p.WriteFlagged(reader, "x", abi.Unmade); p.Add(killed) },
		"heard":    func(p *windowtest.Process) { p.WriteFlagged(reader, "x", abi.Unmade).Read(); p.Add(killed) },
		"later":    func(p *windowtest.Process) { p.Add(output); p.Add(abi.Record{Kind: abi.Timer}); p.Add(killed) },
		"exiting":  func(p *windowtest.Process) { p.Add(output); p.Add(abi.Record{Kind: abi.Exit, Op: abi.OpExit}) },
		"alive":    func(p *windowtest.Process) { p.Add(output); p.Add(made) },
		"standing": func(p *windowtest.Process) { p.Add(output) },
	} {
		last(b.Start(name, 1))
	}
	var marked []string
	for _, e := range allEvents(t, inspect.New(b.Window()), inspect.Query{}) {
		if e.Unconfirmed {
			marked = append(marked, e.Process)
		}
	}
	if slices.Sort(marked); !slices.Equal(marked, []string{"printing", "sending", "standing"}) {
		t.Errorf("the unconfirmed writes are those of %v", marked)
	}
}

func TestOnAllCoresOnlyAnEventThatNamesAWriteConfirmsIt(t *testing.T) {
	b := windowtest.New(t)
	fallback := abi.Record{Kind: abi.Fallback, Flags: abi.AtMessages, Result: 1, Data: pieces([]byte("it is overloaded"))}
	output := abi.Record{Kind: abi.Output, Flags: abi.AtMessages | abi.Kept | abi.Unmade | abi.Concurrent, FD: 1, Result: 1, Data: []byte("x")}
	other := abi.Record{Kind: abi.Signal, Flags: abi.AtMessages, Result: 1}
	made := func(write abi.Record) abi.Record {
		return abi.Record{Kind: abi.Syscall, Flags: abi.AtMessages, Op: abi.OpMade, Sent: write.Seq}
	}
	for name, then := range map[string]func(*windowtest.Process, abi.Record){
		"overtaken":        func(p *windowtest.Process, _ abi.Record) { p.Add(other) },
		"in a new segment": func(p *windowtest.Process, _ abi.Record) { p.Add(fallback); p.Add(other) },
		"made":             func(p *windowtest.Process, write abi.Record) { p.Add(other); p.Add(made(write)) },
		"made much later":  func(p *windowtest.Process, write abi.Record) { p.Add(fallback); p.Add(made(write)) },
	} {
		p := b.Start(name, 1)
		p.Add(fallback)
		then(p, p.Add(output))
		p.Add(abi.Record{Kind: abi.Exit, Result: -9})
	}
	var marked []string
	for _, e := range allEvents(t, inspect.New(b.Window()), inspect.Query{}) {
		if e.Unconfirmed {
			marked = append(marked, e.Process)
		}
	}
	if slices.Sort(marked); !slices.Equal(marked, []string{"in a new segment", "overtaken"}) {
		t.Errorf("the unconfirmed writes are those of %v", marked)
	}
}
