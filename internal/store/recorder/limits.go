package recorder

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/connlimit"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// maxConnections bounds those that have yet to make a call, and those of each certificate's name.
	maxConnections = 4096
	// agentConnections is several times what an agent has calls under way.
	agentConnections = 128
	maxHeaderBytes   = 64 << 10
	// callDeadline ends the reading and the writing of a call whose caller has long given up.
	callDeadline = 2 * client.CallTimeout

	// maxNotice bounds a notice, of which a host has two. Every node of the fleet holds a copy.
	maxNotice = 256 << 10
	// maxFields bounds a request's decoded size, since two bytes can decode to a hundred.
	maxFields = 1 << 18
	// maxJSON bounds a request that is written by hand. Nodes send none.
	maxJSON = 1 << 20
)

// maxRequest returns how many bytes a role may send in one call.
func maxRequest(role config.Role, path string) int64 {
	switch {
	case role == config.RoleRecorder, role == config.RoleAgent && path == api.RecorderPutProcedure:
		return api.MaxMessage
	case role == config.RoleAgent && (path == api.RecorderHasProcedure || path == api.RecorderRosterProcedure || path == api.RecorderWitnessProcedure):
		return api.BatchBytes
	case path == client.ResultPath:
		return client.MaxResult
	case path == api.RecorderPostProcedure:
		return 2 * maxNotice
	}
	return 64 << 10
}

// limitCall bounds a call's time and size before any of its body is read.
func limitCall(w http.ResponseWriter, request *http.Request, role config.Role) {
	control, deadline := http.NewResponseController(w), time.Now().Add(callDeadline)
	if path := request.URL.Path; mayCall(role, path) && (path == api.RecorderSealProcedure || path == api.RecorderCheckUploadsProcedure) {
		deadline = deadline.Add(sealTimeout) // or else the caller would have the next recorder begin the same judgement
	}
	_, _ = control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline) // only a simulation has none
	limit := maxRequest(role, request.URL.Path)
	if request.ContentLength < 0 { // the intake must allow for the most that it could be
		request.ContentLength = limit
	}
	request.Body = http.MaxBytesReader(w, request.Body, limit)
}

type connKey struct{}

func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c.(*tls.Conn).NetConn())
}

// addressOf returns the IP address from which the call that ctx belongs to came, or "" in a simulation.
func addressOf(ctx context.Context) string {
	conn, ok := ctx.Value(connKey{}).(net.Conn)
	if !ok {
		return ""
	}
	ip, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // a TCP address always has both
	return ip
}

// countConn counts a call's connection against its caller, so that it can displace only that caller's others.
func countConn(ctx context.Context, caller config.Caller, path string) {
	conn, ok := ctx.Value(connKey{}).(*connlimit.Conn)
	switch {
	case !ok || caller.Role == "":
	case caller.Role == config.RoleAgent:
		conn.Assign(caller.Name, agentConnections)
	case caller.Role == config.RoleRecorder: // they share one name, and are trusted
		conn.Assign(conn.RemoteAddr().String(), 1)
	case path == client.OfferWorkerPath || path == client.OpenWorkerPath: // a job's is the oldest, and its own fetches would displace it
		conn.Assign(caller.Name+"'s jobs", maxConnections)
	default:
		conn.Assign(caller.Name, maxConnections)
	}
}

// A boundedProto is the binary codec, but counts a message's fields before it allocates any.
type boundedProto struct{ *connectproto.BinaryCodec }

var requestBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (boundedProto) UnmarshalRead(_ context.Context, src io.Reader, msg any) error {
	buffer := requestBuffers.Get().(*bytes.Buffer)
	defer func() {
		if buffer.Reset(); buffer.Cap() <= 2*api.BatchBytes {
			requestBuffers.Put(buffer)
		}
	}()
	if _, err := io.Copy(buffer, src); err != nil {
		return err
	}
	return decodeBounded(buffer.Bytes(), msg.(proto.Message))
}

func decodeBounded(b []byte, message proto.Message) error {
	if countFields(b, message.ProtoReflect().Descriptor()) > maxFields {
		return errors.New("the call has too many fields")
	}
	return proto.Unmarshal(b, message)
}

// countFields counts those of an encoded message and of the messages in it. No request's type is recursive.
func countFields(b []byte, message protoreflect.MessageDescriptor) (count int) {
	for len(b) > 0 && count <= maxFields {
		number, kind, size := protowire.ConsumeField(b)
		if size < 0 {
			return count // decoding fails here too
		}
		count++
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(b)
			inner, _ := protowire.ConsumeBytes(b[tag:])
			count += countFields(inner, field.Message())
		}
		b = b[size:]
	}
	return count
}

// A boundedJSON is the JSON codec, for small requests only.
type boundedJSON struct{ *connectproto.JSONCodec }

func (c boundedJSON) UnmarshalRead(ctx context.Context, src io.Reader, msg any) error {
	return c.JSONCodec.UnmarshalRead(ctx, io.LimitReader(src, maxJSON), msg)
}
