package worker

import (
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/task"
)

// An Asker is a command that has tasks.
type Asker struct {
	Config  *config.Config
	Release string
	Purpose string       // for the audit log
	Local   bool         // it uses no workers
	Say     func(string) // as in task.Options

	seen     map[string]task.State // as in the task.Call of one that leads
	onwardOf ticket                // is set if it is a worker, which deals for that command
	depth    int                   // of its jobs
}

// NewDealer returns a dealer of the fleet's workers, which has begun to look for them.
func NewDealer(a Asker) *task.Dealer {
	fleet, err := client.Dial(a.Config, config.RoleClient, a.Config.Home())
	if err != nil { // only a task that needs the fleet fails
		return task.InProcess(func() (task.Fleet, error) { return nil, err })
	}
	o := task.Options{Fleet: newCatalogs(&catalog.Shared{Fleet: fleet, Settings: a.Config.Recording}).Fleet, Memory: sandbox.FreeMemory, Say: a.Say, Close: fleet.Close}
	if secret, canLend := fleet.ReadersSecret(); canLend && !a.Local {
		o.Connect = func(d *task.Dealer) task.Pool { return newPool(a, fleet, secret, d) }
	}
	return task.NewDealer(o)
}
