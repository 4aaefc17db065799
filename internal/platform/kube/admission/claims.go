package admission

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"time"

	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
)

// Pod Security forbids a pod to name a path of its node, but not to use a claim whose volume does. Such a volume has
// no node affinity, so each pod gets the folder of its own node. The kubelet mounts it with no help from Reprise.

// nodeFolders are the paths that the volumes have on every node. The chart gives the agent the same.
var nodeFolders = map[string]string{kube.HostVolume: "/dev/shm/reprise", kube.PrivateVolume: "/dev/shm/reprise-pods"}

const (
	volumesPath = "/api/v1/persistentvolumes"
	// ownLabel marks the claims and volumes that the webhook has made.
	ownLabel = "reprise.dev/volume"
)

var namespaceName = regexp.MustCompile(`^[a-z0-9-]{1,63}$`)

func ensureClaims(ctx context.Context, c *api.Client, namespace string) error {
	for _, name := range []string{kube.HostVolume, kube.PrivateVolume} {
		var claim api.Storage
		err := c.Get(ctx, api.InNamespace(namespace, "persistentvolumeclaims/"+name), &claim)
		switch {
		case errors.Is(err, api.ErrNotFound):
			err = createClaim(ctx, c, namespace, name)
		case err != nil:
		case claim.Labels[ownLabel] == "":
			err = errors.New("it is not Reprise's")
		case !claim.DeletionTimestamp.IsZero():
			err = errors.New("it is being deleted")
		case claim.Status.Phase == "Lost":
			err = errors.New("it has lost its volume; delete it")
		}
		if err != nil {
			return fmt.Errorf("the claim %s cannot be used: %w", name, err)
		}
	}
	return nil
}

// createClaim makes a volume and then a claim that name each other. Kubernetes binds them.
func createClaim(ctx context.Context, c *api.Client, namespace, name string) error {
	labels, modes := api.Map{ownLabel: name}, []string{"ReadWriteMany"}
	size := api.Map{"storage": "1Mi"} // it counts against quotas, and limits nothing
	spec := api.Map{"storageClassName": "", "accessModes": modes, "resources": api.Map{"requests": size}}
	claims, claim := api.InNamespace(namespace, "persistentvolumeclaims"), api.Map{"metadata": api.Map{"name": name, "labels": labels}, "spec": spec}
	// A dry run finds a quota or a policy that is in the way, before there is a volume to leave behind.
	if err := c.Create(ctx, claims+"?dryRun=All", claim, nil); err != nil {
		return unlessConflict(err)
	}
	var volume api.Storage
	err := c.Create(ctx, volumesPath, api.Map{
		"metadata": api.Map{"generateName": name + "-", "labels": labels},
		"spec": api.Map{
			"storageClassName": "", "accessModes": modes, "capacity": size, "persistentVolumeReclaimPolicy": "Retain",
			"claimRef": api.Map{"namespace": namespace, "name": name},
			"hostPath": api.Map{"path": nodeFolders[name], "type": "DirectoryOrCreate"},
		},
	}, &volume)
	if err != nil {
		return err
	}
	// A claim that Kubernetes sees before its volume is bound only at its next pass, up to 15 s later.
	for try := 0; try < 25 && volume.Status.Phase == "Pending"; try++ {
		time.Sleep(20 * time.Millisecond)
		if err := c.Get(ctx, volumesPath+"/"+volume.Name, &volume); err != nil {
			return err
		}
	}
	spec["volumeName"] = volume.Name
	return unlessConflict(c.Create(ctx, claims, claim, nil))
}

// unlessConflict ignores the error of making a claim that another pod's admission has just made.
func unlessConflict(err error) error {
	if errors.Is(err, api.ErrConflict) {
		return nil
	}
	return err
}

// SweepVolumes deletes the webhook's volumes whose claims are gone, or were never made. That deletes no file.
func SweepVolumes(ctx context.Context, c *api.Client) error {
	const bindsWithin = 24 * time.Hour
	var volumes api.List[api.Storage]
	err := c.Get(ctx, volumesPath+"?labelSelector="+url.QueryEscape(ownLabel), &volumes)
	for _, v := range volumes.Items {
		if v.Status.Phase == "Released" || v.Status.Phase == "Available" && time.Since(v.CreationTimestamp) > bindsWithin {
			err = errors.Join(err, c.Delete(ctx, volumesPath+"/"+v.Name))
		}
	}
	return err
}
