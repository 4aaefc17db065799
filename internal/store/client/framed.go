package client

import (
	"context"
	"errors"
	"net"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/framed"
)

// FramedPath is where a node asks for a connection on which to make the calls of package framed.
const FramedPath = "/framed/v1"

// framedClient makes its calls in frames. It uses HTTP with a recorder of 0.5, and with one that refuses the caller, since that says best why.
func (f *Fleet) framedClient(r *Recorder, overHTTP connect.Transport) api.RecorderClient {
	cancellable := []string{api.RecorderRosterProcedure, api.RecorderSealProcedure, api.RecorderCheckUploadsProcedure}
	t := &framed.Transport{Dial: r.dialFramed, Fallback: overHTTP, Cancellable: cancellable}
	f.framed = append(f.framed, t)
	return api.NewRecorderClient(connect.NewClient(t))
}

func (r *Recorder) dialFramed() (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*dialTimeout)
	defer cancel()
	t, err := r.upgrade(ctx, FramedPath)
	if _, refused := errors.AsType[refusal](err); refused {
		return nil, framed.ErrDeclined
	} else if err != nil {
		return nil, err
	}
	return t.Conn, nil // the recorder sends nothing before it is called, so nothing is buffered
}
