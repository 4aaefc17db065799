package agent

import (
	"encoding/json"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/store/board"
)

// countedInventory returns the host's inventory, held back by its cluster's census if it has one.
func (a *agent) countedInventory(dir *hostdir.Dir) inventory.Source {
	if local, ok := a.Inventory.(inventory.Local); ok {
		return inventory.WithStrangers(local, inventory.ListeningSockets, dir.ListenerAt)
	}
	if !a.AwaitsCensus {
		return a.Inventory
	}
	return inventory.WithCensus(a.Inventory, func() (census inventory.Census, now int64) {
		if json.Unmarshal(a.board.Read(board.Census)[a.Cluster], &census) != nil { // none has been posted lately
			census = inventory.Census{}
		}
		return census, a.clock.Now()
	})
}
