package node

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/shim/abi"
)

// A life is one run of a labelled pod's main container, and is known by the container's id. A pod's status has only its
// latest two, and goes with the pod, so the lives are remembered until they have been stated. An agent that
// starts has the API server repeat what it missed.

// Kubernetes is the name of this inventory.
const Kubernetes = "kubernetes"

// A History has the lives that some pods have shown, by container id.
type History map[string]inventory.Life

// Recall takes in the earlier states of some pods. Update must follow.
func (h History) Recall(pods []api.Pod) {
	for _, p := range pods {
		if !kube.IsLabelled(p) {
			continue
		}
		for id, life := range livesOf(p) {
			if h[id].End.IsZero() || !life.End.IsZero() {
				h[id] = life
			}
		}
	}
}

// Update takes in the pods as they are now, and forgets the lives that had ended by another time.
func (h History) Update(pods []api.Pod, now, since time.Time) {
	current := map[string]bool{}
	for _, p := range pods {
		if !kube.IsLabelled(p) {
			continue
		}
		for id, life := range livesOf(p) {
			h[id], current[id] = life, true
		}
	}
	for id, life := range h {
		if !current[id] && life.End.IsZero() { // its pod was deleted, or lost its label, with no word of its end
			life.End, life.Stopping = now, true
			h[id] = life
		}
	}
	maps.DeleteFunc(h, func(id string, life inventory.Life) bool { return !current[id] && life.End.Before(since) })
}

// Lives returns them all.
func (h History) Lives() (lives []inventory.Life) {
	for _, id := range slices.Sorted(maps.Keys(h)) {
		lives = append(lives, h[id])
	}
	return lives
}

// livesOf returns the lives in a pod's status.
func livesOf(p api.Pod) map[string]inventory.Life {
	main := kube.MainContainer(p)
	name := cmp.Or(ownName(main, abi.EnvProcess), kube.ProcessName(p.Name, p.Namespace))
	life := inventory.Life{
		Host: p.Spec.NodeName, Name: name, Service: cmp.Or(ownName(main, abi.EnvService), kube.Workload(p)),
		Unreplayable: p.Annotations[kube.ReplayAnnotation] == "false", Holds: holder(p, name),
	}
	if !kube.HasHostFolder(p) && ownName(main, abi.EnvHost) == "" {
		life.Unrecordable = "its pod is labelled, and is not recorded: " + whyNotAdmitted(p)
	}
	lives := map[string]inventory.Life{}
	for _, c := range p.Status.ContainerStatuses {
		if c.Name != main.Name {
			continue
		}
		for _, ended := range []*api.Termination{c.LastState.Terminated, c.State.Terminated} {
			if ended != nil && ended.StartedAt.Unix() > 0 && !ended.FinishedAt.IsZero() { // or else it could not be started, or the kubelet lost it
				past := life
				past.Start, past.End, past.Killed = ended.StartedAt, ended.FinishedAt.Add(time.Second), ended.BySignal()
				lives[ended.ContainerID] = past
			}
		}
		if c.State.Running != nil && !p.Ended() {
			// The kubelet reports the end of a pod that is being deleted only once every container has stopped.
			life.Start, life.Stopping = c.State.Running.StartedAt, !p.DeletionTimestamp.IsZero()
			lives[c.ContainerID] = life
		}
	}
	return lives
}

func whyNotAdmitted(p api.Pod) string {
	return cmp.Or(p.Annotations[kube.RefusalAnnotation], "it was created while the controller was away, or was labelled later; replace it")
}

// holder returns the Holds of a pod's main container, whose process has a name unless a script gives it another.
func holder(p api.Pod, name string) func(inventory.Process) inventory.Match {
	var sidecars []string
	for _, c := range p.Spec.Containers {
		if c.Name != kube.MainContainer(p).Name {
			sidecars = append(sidecars, cmp.Or(ownName(c, abi.EnvProcess), kube.ProcessName(p.Name, p.Namespace)+"."+c.Name))
		}
	}
	return func(process inventory.Process) inventory.Match {
		inPod := process.Tenant == string(p.UID) && (process.Name == name || !slices.Contains(sidecars, process.Name))
		if inPod || process.Tenant == "" && (process.Name == name || process.Name == p.Name) { // without the chart, pods share a folder
			return inventory.SamePlace
		}
		return inventory.Other
	}
}

// ownName returns the value of a container's variable, if that is plain text.
func ownName(c api.Container, variable string) (name string) {
	for _, e := range c.Env {
		if e.Name == variable {
			name = e.Value
		}
	}
	if strings.Contains(name, "$") {
		return ""
	}
	return name
}

func parseIPs(list []struct{ IP string }) (ips []netip.Addr) {
	for _, entry := range list {
		if ip, err := netip.ParseAddr(entry.IP); err == nil {
			ips = append(ips, ip)
		}
	}
	return ips
}
