// Package admission is the webhook that gives a labelled pod its node's host folder, and names its processes.
// It never refuses a pod: one that cannot be recorded is admitted as it is, with the reason.
package admission

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
)

const (
	// maxReview is above the API server's own limit on a request.
	maxReview = 4 << 20
	// claimTimeout is well within the time for which the API server waits, so that a failure is noted on the pod.
	claimTimeout = 2 * time.Second
)

// A Webhook answers AdmissionReviews of new pods.
type Webhook struct {
	Policy Policy
	API    *api.Client
	Log    *slog.Logger
}

func (h *Webhook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var review struct {
		Request struct {
			UID       api.UID
			Namespace string
			DryRun    bool
			Object    api.Pod
		}
	}
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxReview)).Decode(&review)
	pod := review.Request.Object
	pod.Namespace = review.Request.Namespace
	if err != nil || !namespaceName.MatchString(pod.Namespace) {
		http.Error(w, "this is not a review of a pod", http.StatusBadRequest)
		return
	}
	response := api.Map{"uid": review.Request.UID, "allowed": true}
	changes, err := h.admit(r.Context(), pod, review.Request.DryRun)
	if err != nil {
		h.Log.Warn("a pod will not be recorded", "namespace", pod.Namespace, "workload", kube.Workload(pod), "error", err)
		changes, response["warnings"] = refusalPatch(pod, err), []string{"Reprise will not record this pod: " + err.Error()}
	}
	if changes != nil {
		encoded, _ := json.Marshal(changes) // it holds only strings, numbers and maps
		response["patchType"], response["patch"] = "JSONPatch", encoded
	}
	w.Header().Set("Content-Type", "application/json")
	// If this fails, the API server admits the pod unchanged, and its agent reports it.
	_ = json.NewEncoder(w).Encode(api.Map{"apiVersion": "admission.k8s.io/v1", "kind": "AdmissionReview", "response": response})
}

func (h *Webhook) admit(ctx context.Context, pod api.Pod, dryRun bool) (patch, error) {
	if !kube.IsLabelled(pod) {
		return nil, nil
	}
	changes, err := h.Policy.recordingPatch(pod)
	if err != nil || dryRun {
		return changes, err
	}
	// The claims exist BEFORE any pod names them, or it could not be scheduled.
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	return changes, ensureClaims(ctx, h.API, pod.Namespace)
}
