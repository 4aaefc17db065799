package api

import (
	"slices"
	"time"
)

// These types have only the fields that Reprise reads. What it writes is a Map.

// A Map is a JSON object.
type Map = map[string]any

// A UID names one object for all time. A later object of the same name has another.
type UID string

// An Object is any that has metadata.
type Object interface{ Metadata() Meta }

// Meta is an object's metadata.
type Meta struct {
	Name, GenerateName, Namespace string
	UID                           UID
	ResourceVersion               string
	Labels, Annotations           map[string]string
	CreationTimestamp             time.Time
	DeletionTimestamp             time.Time
	OwnerReferences               []Owner
}

// Metadata returns m.
func (m Meta) Metadata() Meta { return m }

// An Owner is an object that another belongs to.
type Owner struct {
	Kind, Name string
	Controller bool
}

// A List is one page of a collection.
type List[T any] struct {
	Metadata struct{ ResourceVersion, Continue string }
	Items    []T
}

// InNamespace returns the path of one of a namespace's collections in the core group.
func InNamespace(namespace, collection string) string {
	return "/api/v1/namespaces/" + namespace + "/" + collection
}

// A Pod is a core/v1 Pod.
type Pod struct {
	Meta `json:"metadata"`
	Spec struct {
		NodeName        string
		OS              struct{ Name string }
		SecurityContext *SecurityContext
		Containers      []Container
		Volumes         []Named
	}
	Status struct {
		Phase             string
		PodIPs, HostIPs   []struct{ IP string }
		ContainerStatuses []ContainerStatus
	}
}

// Ended reports whether a pod's containers have stopped for good. Another pod may then have its addresses.
func (p Pod) Ended() bool { return p.Status.Phase == "Succeeded" || p.Status.Phase == "Failed" }

// Named is an entry of a list whose other fields are not needed.
type Named struct{ Name string }

// A Container is a container of a pod.
type Container struct {
	Name            string
	Env             []struct{ Name, Value string }
	VolumeMounts    []struct{ MountPath string }
	Resources       struct{ Limits struct{ Memory string } }
	SecurityContext *SecurityContext
	Lifecycle       struct{ PostStart *struct{} }
}

// A SecurityContext is a pod's or a container's.
type SecurityContext struct {
	RunAsUser                *int64
	RunAsNonRoot             *bool
	AllowPrivilegeEscalation *bool
	Capabilities             struct{ Add, Drop []string }
	SupplementalGroups       []int64
	SeccompProfile           struct{ Type string }
}

// A ContainerStatus tells of a container's latest two runs.
type ContainerStatus struct {
	Name, ContainerID string
	RestartCount      int // the number of its latest run that has begun, from 0
	State, LastState  struct {
		Running    *struct{ StartedAt time.Time }
		Terminated *Termination
	}
}

// A Termination is a run that has ended. Its times are rounded down to seconds.
type Termination struct {
	ContainerID           string
	StartedAt, FinishedAt time.Time
	ExitCode              int
}

// BySignal reports whether the exit code is that of a signal.
func (t Termination) BySignal() bool { return t.ExitCode > 128 }

// A Node is a core/v1 Node.
type Node struct {
	Meta   `json:"metadata"`
	Status struct{ Conditions []Condition }
}

// A Condition is one condition in a node's status.
type Condition struct{ Type, Status string }

// Ready reports whether the node's kubelet is heard from, and can run pods.
func (n Node) Ready() bool { return slices.Contains(n.Status.Conditions, Condition{"Ready", "True"}) }

// A Service is a core/v1 Service.
type Service struct {
	Meta `json:"metadata"`
	Spec struct{ ClusterIPs []string }
}

// An EndpointSlice is a discovery.k8s.io/v1 EndpointSlice.
type EndpointSlice struct {
	Meta      `json:"metadata"`
	Endpoints []Endpoint
}

// An Endpoint is one backend of a Service.
type Endpoint struct {
	TargetRef struct {
		Kind, Namespace, Name string
		UID                   UID
	}
}

// Service returns the name of the Service that the slice belongs to.
func (s EndpointSlice) Service() string { return s.Labels["kubernetes.io/service-name"] }

// Storage is a core/v1 PersistentVolume or PersistentVolumeClaim.
type Storage struct {
	Meta   `json:"metadata"`
	Status struct{ Phase string }
}
