package recorder_test

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// setGeneration stands in for the hypervisor of a recorder's machine.
func setGeneration(t *testing.T, f *recordertest.Fleet, name string, generation uint64) {
	page := make([]byte, 4096)
	copy(page, "VCLK")
	binary.LittleEndian.PutUint64(page[24:], 1<<8)
	binary.LittleEndian.PutUint64(page[104:], generation)
	device := must.Get(os.OpenFile(f.Dir(name+".vmclock"), os.O_WRONLY|os.O_CREATE, 0o600))
	_, err := device.Write(page)
	must.Do(t, errors.Join(err, device.Close()))
}

// K21: while one recorder is dead, another's machine is restored from a snapshot, which may have been taken while
// that recorder ran. A roster is closed only by a quorum of recorders that vouch for their lists of rosters.
func TestARecorderRestoredWithItsMemoryHasNoSayUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	f := recordertest.New(t, "us")
	setGeneration(t, f, "us-2", 1)
	f.StartAll()
	c := f.DialPrivileged().Cluster("us")
	vouches := func() (current bool) {
		must.Eventually(t, "an answer", func() error {
			list, err := c.Recorders[1].List(t.Context(), &api.ListRequest{Topic: client.TopicRosters, To: math.MaxInt64, Last: 1})
			current = list.GetCurrent()
			return err
		})
		return current
	}
	for i, running := range []bool{true, false} {
		join(t, c, "first")
		f.Stop("us-1")
		f.Stop("us-2")
		f.Start("us-2")
		if !vouches() {
			t.Fatal("a mere restart cost it its say")
		}
		if !running {
			f.Stop("us-2")
		}
		setGeneration(t, f, "us-2", uint64(2+i))
		if !running {
			f.Start("us-2")
		}
		if vouches() {
			t.Fatalf("running=%v: it vouches for its rosters", running)
		}
		f.Start("us-1")
		must.Eventually(t, "catching up", func() error {
			if !vouches() {
				return errors.New("it has no say")
			}
			return nil
		})
	}
	if r := join(t, c, "second"); len(r.Members) != 2 {
		t.Errorf("the roster is %+v", r)
	}
}
