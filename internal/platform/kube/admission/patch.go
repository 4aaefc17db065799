package admission

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Policy says which pods are recorded, and how.
type Policy struct {
	Group int64 // the agents'
	// AllowRoot records containers that could gain root's rights over files. It is off because such a container could
	// change its node's host folder, and so crash the recorded pods of other namespaces. Turn it on where every
	// namespace is trusted. There is no gain to measure. See journal/kubernetes.md.
	AllowRoot bool
}

// An operation is one step of a JSON patch.
type operation struct {
	Op    string `json:"op"`
	Path  string `json:"path"`
	Value any    `json:"value"`
}

type patch []operation

func (p *patch) set(path string, value any) { *p = append(*p, operation{"add", path, value}) }

// prepend puts values at the start of a list that has some length now.
func (p *patch) prepend(path string, length int, values ...any) {
	if length == 0 {
		p.set(path, values)
		return
	}
	for i, value := range values {
		p.set(fmt.Sprintf("%s/%d", path, i), value)
	}
}

var refusalPath = "/metadata/annotations/" + strings.ReplaceAll(kube.RefusalAnnotation, "/", "~1")

// refusalPatch notes on a pod why it is not recorded.
func refusalPatch(pod api.Pod, why error) (p patch) {
	if len(pod.Annotations) == 0 {
		p.set("/metadata/annotations", api.Map{})
	}
	p.set(refusalPath, why.Error())
	return p
}

// mirrorAnnotation marks the API server's copy of a static pod.
const mirrorAnnotation = "kubernetes.io/config.mirror"

// recordingPatch returns the changes by which a pod is recorded, or why it cannot be.
func (y Policy) recordingPatch(pod api.Pod) (p patch, _ error) {
	switch value := pod.Labels[kube.Label]; {
	case value != kube.LabelOn && value != kube.LabelLargeHeap:
		return nil, fmt.Errorf("its label %s is %q, and must be %q, %q or %q", kube.Label, value, kube.LabelOn, kube.LabelLargeHeap, kube.LabelOff)
	case pod.Spec.OS.Name == "windows":
		return nil, errors.New("it runs on Windows")
	case pod.Annotations[mirrorAnnotation] != "": // claims would change nothing on its node, and have the API server refuse it
		return nil, errors.New("it is a static pod, which its kubelet runs from a file")
	case kube.HasHostFolder(pod): // it is a copy of a recorded pod
		return nil, nil
	case slices.Contains(pod.Spec.Volumes, api.Named{Name: kube.PrivateVolume}):
		return nil, fmt.Errorf("it has a volume named %s", kube.PrivateVolume)
	}
	main := kube.MainContainer(pod)
	if err := y.check(pod, main); err != nil {
		return nil, fmt.Errorf("its container %s %w", main.Name, err)
	}
	for i, c := range pod.Spec.Containers {
		if y.check(pod, c) == nil { // a sidecar that may not be recorded is left as it is
			p.recordContainer(pod, i)
		}
	}
	if _, ok := pod.Annotations[kube.RefusalAnnotation]; ok { // an earlier try left it
		p = append(p, operation{Op: "remove", Path: refusalPath})
	}
	volume := func(name string) api.Map {
		return api.Map{"name": name, "persistentVolumeClaim": api.Map{"claimName": name}}
	}
	p.prepend("/spec/volumes", len(pod.Spec.Volumes), volume(kube.HostVolume), volume(kube.PrivateVolume))
	if pod.Spec.SecurityContext == nil {
		p.set("/spec/securityContext", api.Map{})
	}
	p.prepend("/spec/securityContext/supplementalGroups", len(orEmpty(pod.Spec.SecurityContext).SupplementalGroups), y.Group)
	return p, nil
}

func orEmpty[T any](p *T) T { return *cmp.Or(p, new(T)) }

// check fails if a container may not have the host folder. The chart's admission policy holds pods to the same rules.
func (y Policy) check(pod api.Pod, c api.Container) error {
	for _, m := range c.VolumeMounts {
		if strings.HasPrefix(path.Clean("/"+m.MountPath)+"/", kube.HostDir+"/") {
			return fmt.Errorf("has a mount at %s", m.MountPath)
		}
	}
	for _, e := range c.Env {
		if e.Name == abi.EnvHost || e.Name == envUID {
			return fmt.Errorf("sets %s itself", e.Name)
		}
	}
	own, shared := orEmpty(c.SecurityContext), orEmpty(pod.Spec.SecurityContext)
	switch {
	case y.AllowRoot:
	case !orEmpty(cmp.Or(own.RunAsNonRoot, shared.RunAsNonRoot)) && orEmpty(cmp.Or(own.RunAsUser, shared.RunAsUser)) == 0:
		return errors.New("may run as root; set runAsNonRoot")
	case own.AllowPrivilegeEscalation == nil || *own.AllowPrivilegeEscalation:
		return errors.New("may gain privileges; set allowPrivilegeEscalation to false")
	case !slices.Contains(own.Capabilities.Drop, "ALL") || addsCapabilities(own):
		return errors.New("has capabilities; drop ALL, and add none but NET_BIND_SERVICE")
	}
	return nil
}

func addsCapabilities(s api.SecurityContext) bool {
	return slices.ContainsFunc(s.Capabilities.Add, func(name string) bool { return name != "NET_BIND_SERVICE" })
}

// A pod's name and UID are not known until after admission, so the kubelet fills them in by these variables.
const (
	envUID  = "REPRISE_POD_UID"
	envName = "REPRISE_POD_NAME"
)

func (p *patch) recordContainer(pod api.Pod, i int) {
	c, at := pod.Spec.Containers[i], fmt.Sprint("/spec/containers/", i)
	process, service := kube.ProcessName("$("+envName+")", pod.Namespace), kube.Workload(pod)
	if c.Name != kube.MainContainer(pod).Name {
		process, service = process+"."+c.Name, service+"."+c.Name
	}
	field := func(name, path string) api.Map {
		return api.Map{"name": name, "valueFrom": api.Map{"fieldRef": api.Map{"fieldPath": path}}}
	}
	// These come first, so the container's own names replace them.
	p.prepend(at+"/env", len(c.Env),
		field(envUID, "metadata.uid"), field(envName, "metadata.name"),
		api.Map{"name": abi.EnvHost, "value": kube.HostDir},
		api.Map{"name": abi.EnvProcess, "value": process},
		api.Map{"name": abi.EnvService, "value": service})

	private := func(folder string) api.Map {
		return api.Map{"name": kube.PrivateVolume, "mountPath": kube.HostDir + "/" + folder, "subPathExpr": "$(" + envUID + ")/" + folder}
	}
	p.prepend(at+"/volumeMounts", len(c.VolumeMounts), api.Map{"name": kube.HostVolume, "mountPath": kube.HostDir}, private("processes"), private("binaries"))

	// Reprise's profile stands in for the runtime's own alone, which allows more to a container with more capabilities.
	own := orEmpty(c.SecurityContext)
	profile := cmp.Or(own.SeccompProfile.Type, orEmpty(pod.Spec.SecurityContext).SeccompProfile.Type)
	if pod.Labels[kube.Label] == kube.LabelLargeHeap && profile == "RuntimeDefault" && !addsCapabilities(own) {
		if c.SecurityContext == nil {
			p.set(at+"/securityContext", api.Map{})
		}
		p.set(at+"/securityContext/seccompProfile", api.Map{"type": "Localhost", "localhostProfile": kube.SeccompProfile})
	}
}
