package node

import (
	"context"
	"time"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
)

// An Event tells a pod's owner that it is not recorded. No seal depends on one.

// warnAfter is how long a container may run with no ring before its owner is told.
const warnAfter = 10 * time.Second

// whyUnrecorded returns "" unless a pod is meant to be recorded, runs, and is not recorded.
func whyUnrecorded(p api.Pod, rings hostdir.RingSightings) string {
	for _, life := range runsOf(p) {
		switch last := laterOf(laterOf(life.Start, rings.Opened), rings.Last[hostdir.Tenant(p.UID)]); {
		case !life.End.IsZero() || life.Stopping || life.Doubtful || life.Unreplayable:
		case life.Unrecordable != "":
			return whyNotAdmitted(p)
		case kube.HasHostFolder(p) && rings.Listed.Sub(last) >= warnAfter:
			return "it runs no program that records; build it with `reprise build`, or see what it printed as it started"
		}
	}
	return ""
}

func (n *Node) report(ctx context.Context, p api.Pod, cause string) error {
	n.log.Warn("a labelled pod is not recorded", "namespace", p.Namespace, "pod", p.Name, "cause", cause)
	now := time.Now().UTC().Format(time.RFC3339)
	return n.api.Create(ctx, api.InNamespace(p.Namespace, "events"), api.Map{
		"metadata":       api.Map{"generateName": "reprise-"},
		"involvedObject": api.Map{"apiVersion": "v1", "kind": "Pod", "namespace": p.Namespace, "name": p.Name, "uid": p.UID},
		"source":         api.Map{"component": "reprise-agent", "host": n.name},
		"type":           "Warning", "reason": "NotRecorded", "message": "Reprise is not recording this pod: " + cause,
		"firstTimestamp": now, "lastTimestamp": now,
	}, nil)
}

func laterOf(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
