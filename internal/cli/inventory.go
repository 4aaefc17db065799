package cli

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/platform/kube/api"
	kubenode "reprise.dev/reprise/internal/platform/kube/node"
	"reprise.dev/reprise/internal/platform/systemd"
)

const envInventory = "REPRISE_INVENTORY"

const inventoryChoices = `Give --inventory, or set ` + envInventory + `, to one of these:

  kubernetes     the labelled pods of the node that --host names
  systemd:GLOB   the service units that match, such as 'systemd:larkspur-*'
  self           the processes that announce themselves; a service that cannot is missed`

// openInventory gives an agent the inventory that an operator has chosen. It is followed until ctx ends.
func openInventory(ctx context.Context, o *agent.Options, source string, log *slog.Logger) (err error) {
	switch kind, argument, _ := strings.Cut(source, ":"); {
	case source == "":
		return misuse("an agent needs an inventory, which says what services must be recorded. %s", inventoryChoices)
	case source == inventory.Self:
		o.Inventory = inventory.Announced(inventory.Self)
	case source == kubenode.Kubernetes:
		var server *api.Client
		if server, err = api.InCluster(); err == nil {
			err = watchNode(ctx, o, server, log)
		}
	case kind == systemd.Name && argument != "":
		o.Inventory, err = systemd.Watch(ctx, argument, log)
	case kind == inventory.Up && argument != "":
		o.Inventory, err = inventory.OpenFile(argument, log)
	default:
		return misuse("%q is not an inventory. %s", source, inventoryChoices)
	}
	if err != nil {
		return fmt.Errorf("the inventory %s: %w", source, err)
	}
	return nil
}

// watchNode makes Kubernetes an agent's platform and its inventory.
func watchNode(ctx context.Context, o *agent.Options, server *api.Client, log *slog.Logger) error {
	node, err := kubenode.Watch(ctx, server, o.Host, o.Dir, log)
	if err != nil {
		return err
	}
	if !o.AwaitsCensus {
		node.Probe(ctx)
	}
	o.Platform, o.Inventory = node, node
	return nil
}
