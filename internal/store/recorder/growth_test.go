package recorder_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// restarts returns a roster in which a host has restarted many times.
func restarts(host string, times int) (r roster.Roster) {
	for i := range times {
		r.Incarnations = append(r.Incarnations, roster.Incarnation{Host: host, ID: uint64(1 + i), Since: int64(1 + i), Until: int64(2 + i)})
	}
	return r
}

func TestOneCertificateCannotFillTheRoster(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	ctx, operator := t.Context(), f.Dial(config.RoleClient).Cluster("us")
	refused := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, client.ErrRefused) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	// A change may time out on a busy machine.
	settled := func(change func() (roster.Roster, error)) (err error) {
		must.Eventually(t, "an answer", func() error {
			if _, err = change(); errors.Is(err, client.ErrRefused) {
				return nil
			}
			return err
		})
		return err
	}
	refused("a long name", settled(func() (roster.Roster, error) { return operator.Declare(ctx, strings.Repeat("x", 1000)) }))

	// This is more than etcd takes in one request.
	liar, insider := strings.Repeat("x", 160), f.DialPrivileged().Cluster("us")
	must.Do(t, settled(func() (roster.Roster, error) { return insider.Amend(ctx, restarts(liar, 8192)) }))
	refused("one more restart", settled(func() (roster.Roster, error) {
		return insider.Apply(ctx, roster.Applicant{Host: liar, Incarnation: 1 << 40})
	}))
	refused("a declaration", settled(func() (roster.Roster, error) { return operator.Declare(ctx, "new") }))
	must.Do(t, settled(func() (roster.Roster, error) { return insider.Join(ctx, "honest") }))
	for range 2 { // as when the first answer is lost
		must.Do(t, settled(func() (roster.Roster, error) { return operator.Remove(ctx, "honest") }))
	}
}

func TestOneClientCannotEndPinning(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	keys := config.Keys(filepath.Join(t.TempDir(), "keys"))
	must.Do(t, keys.GenerateFor([]string{"ada"}))
	f.Config.Keys = keys
	f.StartAll()
	c := f.Dial(config.RoleClient).Cluster("us")
	must.Do(t, retention.Add(t.Context(), c, "first", 1, 2))
	var err error
	for i := 0; i < 1000 && !errors.Is(err, client.ErrRefused); i++ {
		err = c.Put(t.Context(), client.Note(retention.TopicPins, 1, fmt.Appendf(nil, `{"name":"%d","from":0,"to":0,"state":"removed","turn":1}`, i)))
	}
	if !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a flood of pins gave %v", err)
	}
	must.Get(retention.Remove(t.Context(), c, "first"))

	other := *f.Config
	other.Keys = config.Keys(t.TempDir())
	must.Do(t, os.CopyFS(string(other.Keys), os.DirFS(string(keys))))
	for _, file := range []string{"client.crt", "client.key"} {
		must.Do(t, os.Rename(filepath.Join(string(other.Keys), "ada."+file), filepath.Join(string(other.Keys), file)))
	}
	fleet := must.Get(client.Dial(&other, config.RoleClient, "us"))
	defer fleet.Close()
	must.Do(t, retention.Add(t.Context(), fleet.Cluster("us"), "second", 1, 2))
}
