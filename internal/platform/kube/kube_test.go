package kube

import (
	"testing"

	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
)

func TestAPodIsNamedAfterItsWorkload(t *testing.T) {
	for _, metadata := range []string{
		`{"labels": {"pod-template-hash": "7d9f"}, "ownerReferences": [{"kind": "ReplicaSet", "name": "web-2-7d9f", "controller": true}]}`,
		`{"ownerReferences": [{"kind": "ConfigMap", "name": "other"}, {"kind": "StatefulSet", "name": "web-2", "controller": true}]}`,
		`{"ownerReferences": [{"kind": "Job", "name": "web-2-29989440", "controller": true}]}`,
		`{"ownerReferences": [{"kind": "Job", "name": "web-2", "controller": true}]}`,
		`{"generateName": "web-2-"}`,
		`{"name": "web-2"}`,
	} {
		if got := Workload(api.Pod{Meta: apitest.Parse[api.Meta](metadata)}); got != "web-2" {
			t.Errorf("%s is of %q", metadata, got)
		}
	}
}
