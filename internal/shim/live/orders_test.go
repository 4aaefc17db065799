package live

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// useFolder gives the driver a host folder with one file, which holds some values.
func (b bench) useFolder(name string, values ...any) {
	dir := b.t.TempDir()
	var contents []byte
	for _, value := range values {
		contents, _ = binary.Append(contents, binary.LittleEndian, value)
	}
	b.must(os.WriteFile(filepath.Join(dir, name), contents, 0o600))
	folder, err := os.Open(dir)
	b.must(err)
	b.t.Cleanup(func() { _ = folder.Close() })
	b.folder = int64(folder.Fd())
}

func TestADatagramThatWasTaggedBeforeItsSenderHeardIsHitOrReported(t *testing.T) {
	for _, listed := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{})
			f.faults.Self.Name, f.log.process = abi.NameOf("booking"), 7
			f.queueTagged()
			sender := abi.Sender{Process: 8, Name: abi.NameOf("booking")}
			if listed {
				sender.Process = 7
			}
			f.useFolder(abi.SendersFile, uint64(1), sender)
			f.faults.Self.Name, ring().Unnamed = abi.NameOf("ledger"), 0
			f.faults.Load([]abi.Rule{{ID: 1, Kind: abi.Drop, From: abi.NameOf("booking"), Odds: abi.Certain, Until: 1 << 62}})
			if _, passes := f.judge(); passes == listed || (ring().Unnamed == 0) != listed {
				t.Errorf("the sender is listed: %v; its datagram passes: %v, and is reported at %d", listed, passes, ring().Unnamed)
			}
		})
	}
}

func TestAProcessTakesItsModeFromTheHostFolder(t *testing.T) {
	b := newBench(t)
	name := []byte("pricing\x00")
	b.setup.Name, b.setup.Service = kernel.Addr(&name[0]), kernel.Addr(&name[0])
	b.binary.Add("0123")
	rule := func(service, binary string, mode abi.Mode) abi.ModeRule {
		return abi.ModeRule{Service: abi.NameOf(service), Binary: abi.NameOf(binary), Mode: mode}
	}
	for want, rules := range map[abi.Mode][]abi.ModeRule{
		abi.Off:          {rule("pri*", "", abi.Off), rule("ledger", "", abi.Automatic), rule("*", "01", abi.Serial)},
		abi.Automatic:    {rule("*", "", abi.Off), rule("pricing", "", abi.Automatic), rule("*", "99", abi.Off)},
		abi.MessagesOnly: {rule("*", "01", abi.MessagesOnly), rule("*", "", abi.Automatic)},
	} {
		b.useFolder(abi.ModesFile, rules)
		if b.takeStandingMode(); abi.Mode(ring().Ordered) != want {
			t.Errorf("the mode is %d, and should be %d", ring().Ordered, want)
		}
	}
	ring().Ordered = 0
}

// queueTagged sends the socket a datagram, with the tag that this process would give it.
func (f faulted) queueTagged() {
	f.openSocket()
	f.socket.attach(f.newFlow(1))
	m := tag.Message{Kind: tag.Datagram, Flow: 1}
	m.Tag = tag.Tag{Size: 4, Seq: 1, Time: f.clock.fleet(), Sum: tag.DatagramSum(host().Secret, 0, []byte("beat"))}
	f.greet(&m)
	f.take(loopbackIP, m)
	f.send("beat")
}
