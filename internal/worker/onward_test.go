package worker

import (
	"context"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/task"
)

// fetchOnward has another worker run fetchChunk, and returns its result and that worker's name.
var fetchOnward = task.Define("test.onward", func(ctx context.Context, env *task.Env, names [2]format.Hash) (got string, _ error) {
	d := env.Fleetwide()
	for !d.HasWorkers(ctx) && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	err := fetchChunk.Run(ctx, d, []task.Task[[2]format.Hash]{{Args: names}}, task.Hooks[[]byte]{Done: func(_ int, plain []byte, worker string) error {
		got = string(plain) + " on " + worker
		return nil
	}})
	return got, err
})

func TestATaskDealsToWorkersWithItsCommandsKeys(t *testing.T) {
	f := startFleet(t)
	agent := f.Dial(config.RoleAgent).Cluster("us")
	chunk := must.Get(agent.WrapChunk([32]byte{1}, []byte("a secret")))
	must.Do(t, agent.PutWrapped(t.Context(), chunk))
	startWorker(t, f, "w1", "0.8")
	d := connect(t, f, "0.8")
	args := [2]format.Hash{format.Hash(chunk.Label.Id), d.Share([]byte(", shared"))}
	for { // a stalled machine may have either task run where it was dealt
		got := must.Get(fetchOnward.One(t.Context(), d, task.Task[[2]format.Hash]{Args: args}))
		if !strings.HasPrefix(got, "a secret, shared on ") {
			t.Fatalf("got %q", got)
		}
		if strings.HasSuffix(got, " on w1") {
			return
		}
	}
}

func TestAWorkerOpensAJobOnlyWhileItsCommandHasOne(t *testing.T) {
	f := startFleet(t)
	startWorker(t, f, "w1", "0.8")
	ctx := t.Context()
	// open returns a link once it has heard from the worker, and a channel for the error that ends it.
	open := func(ctx context.Context, role config.Role, of ticket) (isOpen bool, ended <-chan error) {
		fleet := f.Dial(role)
		p := &pool{Asker: Asker{Release: "0.8"}, fleet: fleet, ticket: of, changed: make(chan struct{})}
		heard, failed := p.changed, make(chan error, 1)
		l := &link{pool: p, name: "w1", site: &site{Cluster: fleet.Cluster("us")}}
		go func() { failed <- l.run(client.WithPurpose(ctx, "a test"), l.site.Recorders[0]) }()
		select {
		case <-heard:
			return true, failed
		case err := <-failed:
			failed <- err
			return false, failed
		}
	}
	isRefused := func(when string, of ticket) {
		if isOpen, ended := open(ctx, config.RoleWorker, of); isOpen {
			t.Errorf("a worker opened a job %s", when)
		} else if err := <-ended; !strings.Contains(err.Error(), "403") {
			t.Errorf("%s: %v", when, err)
		}
	}
	command, end := context.WithCancel(ctx)
	defer end()
	if isOpen, ended := open(command, config.RoleClient, "its own"); !isOpen {
		t.Fatal(<-ended)
	}
	isRefused("with no ticket", "")
	isRefused("with a ticket that no command has", "another")
	isOpen, ended := open(ctx, config.RoleWorker, "its own")
	if !isOpen {
		t.Fatal(<-ended)
	}
	end()
	if err := <-ended; err == nil {
		t.Error("an onward job ended with no error")
	}
	isRefused("once the command had ended", "its own")
}

// readAtLeader reads what its command has shared, in a task that no worker may have.
var readAtLeader = task.Define("test.atLeader", func(ctx context.Context, env *task.Env, h format.Hash) ([]byte, error) {
	return readShared.One(ctx, env.Fleetwide(), task.Task[format.Hash]{Args: h, Avoid: "w1"})
})

var readShared = task.Define("test.shared", func(ctx context.Context, env *task.Env, h format.Hash) ([]byte, error) {
	return env.Shared(ctx, h)
})

func TestATaskThatFallsBackOnItsLeaderHasWhatTheCommandShared(t *testing.T) {
	f := startFleet(t)
	startWorker(t, f, "w1", "0.8")
	d := connect(t, f, "0.8")
	must.Do(t, readAtLeader.Run(t.Context(), d, []task.Task[format.Hash]{{Args: d.Share([]byte("a plan")), NotHere: task.ErrUnfit}}, task.Hooks[[]byte]{}))
}
