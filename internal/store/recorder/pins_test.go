package recorder_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

func TestAClientCannotPinAllTime(t *testing.T) {
	recordertest.InVirtualTime(t, testAClientCannotPinAllTime)
}

func testAClientCannotPinAllTime(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	c, ctx, hour := f.Dial(config.RoleClient).Cluster("us"), t.Context(), time.Hour.Microseconds()
	refused := func(name string, from, to int64) {
		t.Helper()
		if err := retention.Add(ctx, c, name, from, to); !errors.Is(err, client.ErrRefused) {
			t.Errorf("pinning %.20s gave %v", name, err)
		}
	}
	refused("all", 0, math.MaxInt64)
	refused("overflowing", math.MinInt64, math.MaxInt64)
	refused(strings.Repeat("long", 100), 1, 2)

	// Short pins count with their run-up, since a row of them would keep everything between.
	must.Do(t, retention.Add(ctx, c, "days", 100*hour, 170*hour))
	for i := range int64(2) {
		must.Do(t, retention.Add(ctx, c, fmt.Sprint("instant ", i), (1+i)*hour, (1+i)*hour))
	}
	refused("a third instant", 3*hour, 3*hour)

	// A lower limit takes no pin away, and allows one that keeps nothing more.
	f.StopAll()
	f.Config.PinLimit = time.Hour
	f.StartAll()
	c = f.Dial(config.RoleClient).Cluster("us")
	must.Do(t, retention.Add(ctx, c, "inside", 110*hour, 120*hour))
	var held []string
	for _, p := range must.Get(retention.Read(ctx, c)).Pins {
		if p.State != retention.Removed {
			held = append(held, p.Name)
		}
	}
	if got := strings.Join(held, ", "); got != "days, inside, instant 0, instant 1" {
		t.Errorf("the pins are %s", got)
	}
	for _, name := range held {
		must.Get(retention.Remove(ctx, c, name))
	}
	must.Do(t, retention.Add(ctx, c, "a third instant", 3*hour, 3*hour))
}

func TestRefusedPinsDoNotUseUpTheDaysAllowance(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		f := recordertest.NewSmall(t, "us")
		f.StartAll()
		c := f.Dial(config.RoleClient).Cluster("us")
		for range 501 {
			if err := retention.Add(t.Context(), c, "all", 0, math.MaxInt64); !errors.Is(err, client.ErrRefused) {
				t.Fatalf("pinning all time gave %v", err)
			}
		}
		must.Do(t, retention.Add(t.Context(), c, "an instant", 1, 1))
	})
}

// A pausingFS calls pause before it writes some text to a new file.
type pausingFS struct {
	vfs.FS
	text  string
	pause func()
}

type pausingFile struct {
	vfs.File
	fs pausingFS
}

func (p pausingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return pausingFile{file, p}, nil
}

func (p pausingFile) WriteAt(b []byte, offset int64) (int, error) {
	if bytes.Contains(b, []byte(p.fs.text)) {
		p.fs.pause()
	}
	return p.File.WriteAt(b, offset)
}

// One recorder has accepted a pin, and has yet to write it, as the client sends another a different one.
func TestAClientCannotPinTheLimitWithEachRecorder(t *testing.T) {
	recordertest.InVirtualTime(t, testAClientCannotPinTheLimitWithEachRecorder)
}

func testAClientCannotPinTheLimitWithEachRecorder(t *testing.T) {
	f := recordertest.New(t, "us")
	writing, resumed := make(chan struct{}), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	f.FS = map[string]vfs.FS{"us-1": pausingFS{vfs.Default, `"name":"first"`, sync.OnceFunc(func() {
		close(writing)
		<-resumed
	})}}
	f.StartAll()
	c := f.Dial(config.RoleClient).Cluster("us")
	pinAt := func(place int, name string) error {
		from := int64(100*(place+1)) * time.Hour.Microseconds()
		text := must.Get(json.Marshal(retention.Pin{Name: name, From: from, To: from + 70*time.Hour.Microseconds(), State: retention.Held, Turn: 1}))
		_, err := c.Recorders[place].Put(t.Context(), &api.PutRequest{Items: []*api.Item{must.Get(c.Wrap(client.Note(retention.TopicPins, 1, text)))}})
		return err
	}

	first := make(chan error, 1)
	go func() { first <- pinAt(0, "first") }()
	select {
	case <-writing:
	case err := <-first:
		t.Fatalf("the first pin gave %v", err)
	}
	if err := pinAt(1, "second"); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("the second pin gave %v", err)
	}
	resume()
	must.Do(t, <-first)
}

func TestAlertsAndEngineersHaveALimitEach(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	c, hour := f.Dial(config.RoleClient).Cluster("us"), time.Hour.Microseconds()
	for i, prefix := range []string{retention.AlertPrefix, ""} {
		from := int64(i+1) * 1000 * hour
		must.Do(t, retention.Add(t.Context(), c, prefix+"long", from, from+71*hour))
		if err := retention.Add(t.Context(), c, prefix+"more", from+100*hour, from+101*hour); !errors.Is(err, client.ErrRefused) {
			t.Errorf("pinning %smore gave %v", prefix, err)
		}
	}
}
