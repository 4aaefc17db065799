// Package kube holds what the parts of Reprise that run on Kubernetes agree on, with each other and with the chart
// in deploy/helm. The parts are below it:
//
//	admission   gives a labelled pod its host folder and its names
//	enrolment   makes the fleet's keys, and gives each node its own
//	members     keeps the roster in step with nodes and Services
//	node        tells an agent what its node runs
//
// No pod depends on any of them in order to start. See journal/kubernetes.md.
package kube

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/platform/kube/api"
)

// Label is the one by which a pod opts in. Its values follow it.
const (
	Label = "reprise.dev/record"

	LabelOn        = "true"
	LabelLargeHeap = "large-heap" // the pod also gets SeccompProfile
	LabelOff       = "false"
)

// Labelled selects the pods that are meant to be recorded. A misspelt value counts, so that its pod is reported.
const Labelled = Label + "," + Label + "!=" + LabelOff

// IsLabelled reports whether Labelled selects a pod.
func IsLabelled(p api.Pod) bool {
	value, ok := p.Labels[Label]
	return ok && value != LabelOff
}

// RefusalAnnotation says why admission left a labelled pod as it was.
const RefusalAnnotation = "reprise.dev/not-recorded"

// ReplayAnnotation, with the value "false", lists a labelled pod as unable to replay. Windows then name it, and are sealed without it.
const ReplayAnnotation = "reprise.dev/replay"

// Each of these names a claim in a recorded pod's namespace, and the pod's volume of that claim.
const (
	HostVolume    = "reprise-host" // the node's host folder
	PrivateVolume = "reprise-pods" // the node's private folders, by the pods' UIDs
)

// HasHostFolder reports whether admission has given a pod its volumes.
func HasHostFolder(p api.Pod) bool {
	return slices.Contains(p.Spec.Volumes, api.Named{Name: HostVolume})
}

// HostDir is where the host folder is, in recorded pods and in the agent's.
const HostDir = "/.reprise"

// SeccompProfile is the path of Reprise's profile, in the kubelet's folder of them.
const SeccompProfile = "reprise/recorded.json"

// MainContainer returns the container that kubectl would choose.
func MainContainer(p api.Pod) (main api.Container) {
	for i, c := range p.Spec.Containers {
		if i == 0 || c.Name == p.Annotations["kubectl.kubernetes.io/default-container"] {
			main = c
		}
	}
	return main
}

// ProcessName returns the name of the process in a pod's main container.
func ProcessName(pod, namespace string) string { return pod + "." + namespace }

// scheduleSuffix ends the name of a CronJob's Job. It is a time in minutes.
var scheduleSuffix = regexp.MustCompile(`-[0-9]{8,}$`)

// Workload returns the name of the Deployment, CronJob or other controller that a pod is of, or else its own.
func Workload(p api.Pod) string {
	for _, owner := range p.OwnerReferences {
		switch {
		case !owner.Controller:
		case owner.Kind == "ReplicaSet":
			return strings.TrimSuffix(owner.Name, "-"+cmp.Or(p.Labels["pod-template-hash"], p.Labels["rollouts-pod-template-hash"]))
		case owner.Kind == "Job":
			return scheduleSuffix.ReplaceAllString(owner.Name, "")
		default:
			return owner.Name
		}
	}
	return cmp.Or(p.Name, strings.TrimSuffix(p.GenerateName, "-"))
}
