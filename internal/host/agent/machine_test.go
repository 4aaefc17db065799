package agent

import (
	"testing"
	"testing/fstest"
)

func TestHardwareIsToldApartWithoutTheFirmwaresIdentity(t *testing.T) {
	machine := func(cards ...string) hardware {
		sys := fstest.MapFS{"class/net/docker0/address": {Data: []byte("02:42:00:00:00:01\n")}}
		for _, card := range cards {
			sys["class/net/eth"+card+"/device/vendor"] = new(fstest.MapFile)
			sys["class/net/eth"+card+"/address"] = &fstest.MapFile{Data: []byte("52:54:00:00:00:0" + card + "\n")}
		}
		return readHardware(sys)
	}
	if !machine("1").differs(machine("2")) {
		t.Error("a copy of a disk would end the original's boot")
	}
	if machine("1").differs(machine("1", "2")) {
		t.Error("a machine with one more card could not end its own earlier boot")
	}
}

func TestMachinesWithNoReadableHardwareAreNotAlike(t *testing.T) {
	container := func(address string) hardware {
		return readHardware(fstest.MapFS{"class/net/eth0/address": {Data: []byte(address)}})
	}
	for _, other := range []string{"02:00:00:00:00:01", "02:00:00:00:00:02"} {
		if !container("02:00:00:00:00:01").differs(container(other)) {
			t.Error("a copy of a disk would end the original's boot")
		}
	}
}
