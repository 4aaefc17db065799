package client

import (
	"context"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/store/api"
)

// Removed returns a stand-in for a group of c's cluster that was taken out of the config, for one who reads its archive.
// It lists nothing and stores nothing. The main group is asked for its chunks, and so puts a pull in the audit log.
func (c *Cluster) Removed(name string) *Cluster {
	main := c.Main()
	group := &Cluster{Name: name, main: main, keys: main.keys, config: main.config}
	for _, r := range main.Recorders {
		group.Recorders = append(group.Recorders, &Recorder{Name: r.Name, RecorderClient: removedRecorder{r.RecorderClient, r.Name}, clocks: r.clocks})
	}
	return group
}

type removedRecorder struct {
	api.RecorderClient
	disk string
}

var errRemoved = connect.NewError(connect.CodeFailedPrecondition, "the group was taken out of the config")

func (r removedRecorder) List(context.Context, *api.ListRequest) (*api.ListResponse, error) {
	return &api.ListResponse{Disk: r.disk, Current: true}, nil
}

func (removedRecorder) Put(context.Context, *api.PutRequest) (*api.PutResponse, error) {
	return nil, errRemoved
}

func (removedRecorder) Verify(context.Context, *api.VerifyRequest) (*api.VerifyResponse, error) {
	return nil, errRemoved
}
