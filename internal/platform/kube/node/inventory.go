package node

import (
	"cmp"
	"fmt"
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
//
// Invariant: at each instant the status accounts for a main container, or that time is a doubtful life. It does not while
// the kubelet holds the status back, or where its count of restarts skips a run.

// Kubernetes is the name of this inventory.
const Kubernetes = "kubernetes"

// A History has the runs that some pods have shown, by container id.
type History map[string]run

// A run is a life, and its place among its pod's.
type run struct {
	inventory.Life
	pod     api.UID
	created time.Time // the pod
	number  int       // as its restartCount; unreported for a doubtful life
}

const unreported = -1

// Recall takes in the earlier states of some pods. Update must follow.
func (h History) Recall(pods []api.Pod) {
	for _, p := range pods {
		for id, r := range runsOf(p) {
			if !r.Doubtful && (h[id].End.IsZero() || !r.End.IsZero()) {
				h[id] = r
			}
		}
	}
}

// Update takes in the pods as they are now, and forgets the lives that had ended by another time.
func (h History) Update(pods []api.Pod, now, since time.Time) {
	current, latest := map[string]bool{}, map[api.UID]int{}
	for _, p := range pods {
		for id, r := range runsOf(p) {
			h[id], current[id] = r, true
		}
	}
	for id, r := range h {
		if !current[id] && r.End.IsZero() { // its pod was deleted, or lost its label, with no word of its end
			r.End, r.Stopping = now, true
			h[id] = r
		}
		if r.Start.Before(since) {
			latest[r.pod] = max(latest[r.pod], r.number)
		}
	}
	hasLater := map[api.UID]bool{}
	for _, r := range h {
		hasLater[r.pod] = hasLater[r.pod] || r.number > latest[r.pod]
	}
	// The last run that has been stated stays while there is a later one, since it shows that none is missing between them.
	maps.DeleteFunc(h, func(id string, r run) bool {
		return !current[id] && r.End.Before(since) && (r.number != latest[r.pod] || !hasLater[r.pod])
	})
}

// Lives returns them all, and a doubtful one wherever a pod's count of restarts has runs that no status showed.
func (h History) Lives() (lives []inventory.Life) {
	var last run
	var doubts []inventory.Life
	for _, r := range slices.SortedFunc(maps.Values(h), func(a, b run) int {
		return cmp.Or(cmp.Compare(a.pod, b.pod), a.Start.Compare(b.Start), cmp.Compare(a.number, b.number))
	}) {
		if r.Doubtful {
			doubts = append(doubts, r.Life)
			continue
		}
		if last.pod != r.pod {
			last = run{pod: r.pod, number: -1, Life: inventory.Life{End: r.created}}
		} else if latest := r.Start.Add(time.Second); last.Stopping && last.End.After(latest) { // its end was not reported
			lives[len(lives)-1].End = latest
		}
		if r.number > last.number+1 {
			unseen := r.Life
			unseen.Start, unseen.End, unseen.Doubtful = last.End.Add(-time.Second), r.Start.Add(time.Second), true
			doubts = append(doubts, unseen)
		}
		lives, last = append(lives, r.Life), r
	}
	return append(lives, doubts...)
}

// runsOf returns the runs in a pod's status, if it is labelled.
func runsOf(p api.Pod) map[string]run {
	if !kube.IsLabelled(p) {
		return nil
	}
	main := kube.MainContainer(p)
	name := cmp.Or(ownName(main, abi.EnvProcess), kube.ProcessName(p.Name, p.Namespace))
	r := run{pod: p.UID, created: p.CreationTimestamp, Life: inventory.Life{
		Host: p.Spec.NodeName, Name: name, Service: cmp.Or(ownName(main, abi.EnvService), kube.Workload(p)),
		Unreplayable: p.Annotations[kube.ReplayAnnotation] == "false", Holds: holder(p, name),
	}}
	if !kube.HasHostFolder(p) && ownName(main, abi.EnvHost) == "" {
		r.Unrecordable = "its pod is labelled, and is not recorded: " + whyNotAdmitted(p)
	}
	runs, status, idleSince := map[string]run{}, statusOf(p, main), p.CreationTimestamp
	addEnded := func(ended *api.Termination, number int) {
		if ended != nil && ended.StartedAt.Unix() > 0 && !ended.FinishedAt.IsZero() { // or else it could not be started, or the kubelet lost it
			past := r
			past.Start, past.End, past.Killed, past.number = ended.StartedAt, ended.FinishedAt.Add(time.Second), ended.BySignal(), number
			runs[ended.ContainerID], idleSince = past, past.End
		}
	}
	if status.State.Running == nil && status.State.Terminated == nil { // while it waits, the count is still that of the last run
		addEnded(status.LastState.Terminated, status.RestartCount)
	} else {
		addEnded(status.LastState.Terminated, status.RestartCount-1)
		addEnded(status.State.Terminated, status.RestartCount)
	}
	switch {
	case p.Ended():
	case status.State.Running != nil:
		// The kubelet reports the end of a pod that is being deleted only once every container has stopped.
		r.Start, r.Stopping, r.number = status.State.Running.StartedAt, !p.DeletionTimestamp.IsZero(), status.RestartCount
		runs[status.ContainerID] = r
	case mayRunUnreported(p, main):
		r.Start, r.Doubtful, r.number = idleSince, true, unreported
		runs[fmt.Sprint(p.UID, " unreported after ", idleSince.Unix())] = r
	}
	return runs
}

func statusOf(p api.Pod, c api.Container) (status api.ContainerStatus) {
	if i := slices.IndexFunc(p.Status.ContainerStatuses, func(s api.ContainerStatus) bool { return s.Name == c.Name }); i >= 0 {
		status = p.Status.ContainerStatuses[i]
	}
	return status
}

// mayRunUnreported reports whether the kubelet could have started a main container that its status does not show as running.
// It starts a pod's containers in order, and reports none until it has run each one's postStart hook, and pulled each one's image.
func mayRunUnreported(p api.Pod, main api.Container) bool {
	at := slices.IndexFunc(p.Spec.Containers, func(c api.Container) bool { return c.Name == main.Name })
	return main.Lifecycle.PostStart != nil || slices.ContainsFunc(p.Spec.Containers[at+1:], func(c api.Container) bool {
		return statusOf(p, c).State.Running == nil
	})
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
