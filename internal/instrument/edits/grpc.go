package edits

import (
	"slices"
	"strings"
)

const (
	grpcUtil      = "google.golang.org/grpc/rpc_util.go"
	grpcStream    = "google.golang.org/grpc/stream.go"
	grpcCalls     = "google.golang.org/grpc/server.go"
	grpcTransport = "google.golang.org/grpc/internal/transport/"
	grpcClient    = grpcTransport + "http2_client.go"
	grpcServer    = grpcTransport + "http2_server.go"
)

// grpcHooks tell the port of each message that passes through grpc-go. The hooks are at the few
// places that every kind of call goes through, which change less often than the rest.
func grpcHooks(src Source) (edits []Edit, omitted []string) {
	streams, otherStreams := grpcSplitStreams, "reprise_joint.go"
	if src(grpcTransport+"client_stream.go") == nil { // before v1.69
		streams, otherStreams = grpcJointStreams, "reprise_split.go"
	}
	buffers, otherBuffers := grpcPooledBuffers, "reprise_plain.go"
	if !src.has(grpcUtil, "mem.BufferSlice") { // before v1.66
		buffers, otherBuffers = grpcPlainBuffers(src), "reprise_pooled.go"
	}
	edits = slices.Concat(grpcCommon(src), streams, buffers)
	if src.has(grpcServer, "TimeAfterFunc(") { // since v1.71
		edits = append(edits, before(grpcServer, "oldCancel := s.cancel", "s.repriseTimer = timer; ",
			"let a hold move the call's deadline"))
	}
	const statsInReader = "for _, sh := range t.stats {\n\t\ts.ctx = sh.TagRPC("
	if src.has(grpcServer, statsInReader) { // before v1.60
		const why = "put off the stats handlers of a call that is held"
		edits = append(edits, before(grpcServer, statsInReader, "if t.stats != nil { s.repriseWhenDue(func() error { ", why),
			after(grpcServer, "sh.HandleRPC(s.ctx, inHeader)\n\t}", "; return nil }) }", why))
	}
	const atEOF = "if err == io.EOF || err == io.ErrUnexpectedEOF {\n\t\t\t\t"
	if src.has(grpcServer, atEOF) { // in the oldest
		edits = append(edits, after(grpcServer, atEOF, "t.repriseHungUp.Store(true);",
			"know that the client ended the connection"))
	}
	return edits, []string{grpcTransport + otherStreams, grpcTransport + otherBuffers}
}

const (
	grpcClientFields = "repriseStatus *status.Status; repriseHeaderTaken repriseFlag"
	grpcServerFields = "repriseItems, repriseReplies bool; repriseCopy []byte; repriseContext context.Context; repriseTimer interface{}; repriseHead repriseHead"
)

// grpcSplitStreams are for versions in which a client's stream and a server's have types of their own.
var grpcSplitStreams = []Edit{
	field(grpcTransport+"client_stream.go", "ClientStream", grpcClientFields),
	field(grpcTransport+"server_stream.go", "ServerStream", grpcServerFields),
	before(grpcTransport+"client_stream.go", "return s.header.Copy(), nil", "s.repriseTakeHeader(); ",
		"show a header that is asked for ahead of any reply"),
}

var grpcJointStreams = []Edit{
	field(grpcTransport+"transport.go", "Stream", grpcClientFields+"; "+grpcServerFields),
	before(grpcTransport+"transport.go", "return s.header.Copy(), nil\n}", "s.repriseTakeHeader(); ",
		"show a header that is asked for ahead of any reply"),
}

// grpcPooledBuffers are for versions that have package mem.
var grpcPooledBuffers = []Edit{
	after(grpcUtil, "payload = compData", "; hdr = transport.RepriseHeader(hdr, data)",
		"keep the plain bytes of a compressed message"),
	after(grpcUtil, "p.recvMsg(maxReceiveMessageSize)", "; err = transport.RepriseTook(s, headerLen+compressed.Len(), err)",
		"deliver the status"),
	before(grpcUtil, "if payInfo != nil {\n\t\tpayInfo.compressedLength", "if err = transport.RepriseDeliver(s, out); err != nil { out.Free(); return nil, err }; ",
		"deliver a message"),
	before(grpcUtil, "pf, compressed, err := p.recvMsg(", "if item, ok := transport.RepriseCopy(s, true); ok { return item, nil }; ",
		"receive a duplicated item of a stream twice"),
}

func grpcPlainBuffers(src Source) []Edit {
	read, plain, cancel, none := "compressedBuf", "uncompressedBuf", "cancel, ", "func() {}, "
	if !src.has(grpcUtil, "return uncompressedBuf, cancel, nil") {
		read = strings.TrimPrefix(src.either(grpcUtil, "pf, buf", "pf, d"), "pf, ")
		plain, cancel, none = read, "", ""
	}
	return []Edit{
		before(grpcUtil, "data = compData", "hdr = transport.RepriseHeader(hdr, data); ",
			"keep the plain bytes of a compressed message"),
		after(grpcUtil, "p.recvMsg(maxReceiveMessageSize)", "; err = transport.RepriseTook(s, headerLen+len("+read+"), err)",
			"deliver the status"),
		before(grpcUtil, "return "+plain+", "+cancel+"nil", "if err = transport.RepriseDeliver(s, "+plain+"); err != nil { return nil, "+none+"err }; ",
			"deliver a message"),
		before(grpcUtil, "pf, "+read+", err := p.recvMsg(", "if item, ok := transport.RepriseCopy(s, true); ok { return item, "+none+"nil }; ",
			"receive a duplicated item of a stream twice"),
	}
}

func grpcCommon(src Source) []Edit {
	const writeHeader = "if err := t.writeHeaderLocked(s); err != nil {\n\t\t"
	status := "status"
	if src.has(grpcClient, "statusGen, mdata, true)") {
		status = "statusGen"
	}
	closing, closed := "t.closeStream(s, io.EOF, ", ", http2.ErrCodeNo, "+status+", mdata, true)"
	return []Edit{
		field(grpcTransport+"transport.go", "Stream", "reprise *repriseStream; repriseHeaded bool"),

		field(grpcTransport+"controlbuf.go", "loopyWriter", "reprise *repriseSocket"),
		before(grpcTransport+"controlbuf.go", "l.hBuf.Reset()", "repriseShowFields(l.reprise, true, hf); ",
			"show a header as it is compressed, so that a rerun can pass it through a proxy"),
		before(grpcClient, src.either(grpcClient, "if err := t.loopy.run();", "\tt.loopy.run()"), "t.loopy.reprise = t.reprise; ",
			"give the writer the socket"),
		before(grpcServer, src.either(grpcServer, "\terr := t.loopy.run()", "\tt.loopy.run()"), "t.loopy.reprise = t.reprise; ",
			"give the writer the socket"),

		field(grpcTransport+"http_util.go", "framer", "repriseLimit uint32"),
		after(grpcTransport+"http_util.go", "f.fr.MaxHeaderListSize = maxHeaderListSize", "; f.repriseAllowTag()",
			"a tag does not count against the service's limit"),

		field(grpcClient, "http2Client", "reprise *repriseSocket"),
		before(grpcClient, "transportCreds := opts.TransportCredentials", "reprise := repriseCarryDialled(conn); ",
			"mark the socket before the TLS handshake"),
		after(grpcClient, "t := &http2Client{", "reprise: reprise.Secured(conn),",
			"keep the socket"),
		after(grpcClient, "operateHeaders(frame *http2.MetaHeadersFrame) {", "repriseShowFields(t.reprise, false, frame.Fields)",
			"show a header, which may be of no call"),
		field(grpcTransport+"transport.go", "CallHdr", "RepriseItems bool"),
		after(grpcStream, "Host:           cc.authority,", "RepriseItems: desc.ClientStreams,",
			"know that a call has a stream of requests"),
		before(grpcClient, "cleanup := func(err error) {", "headerFields = t.repriseTagRequest(s, callHdr, headerFields); ",
			"tag a call"),
		after(grpcClient, src.either(grpcClient, "s.id = hdr.streamID", "s.id = h.streamID"), "; s.reprise.Number(s.id); s.repriseBegin(hdr.hf)",
			"begin a call"),
		before(grpcClient, "initialHeader := atomic.LoadUint32(", "t.repriseTakeTag(s, frame); ",
			"take the tag of the replies, or of the status"),
		before(grpcClient, "if opts.Last {", "s.repriseSend(hdr, data); ",
			"send a request"),
		before(grpcClient, src.either(grpcClient, closing+"rstStream"+closed, closing+"rst"+closed), "s.repriseStatus = "+status+"; ",
			"know a status that came from the server"),

		field(grpcServer, "http2Server", "reprise *repriseSocket; repriseHungUp atomic.Bool; repriseStop *RepriseLatch"),
		after(grpcServer, "rawConn := conn", "; reprise := repriseCarry(conn)",
			"mark the socket before the TLS handshake"),
		after(grpcServer, "t := &http2Server{", "reprise: reprise.Secured(conn),",
			"keep the socket"),
		before(grpcServer, "streamID := frame.Header().StreamID", "repriseShowFields(t.reprise, false, frame.Fields); repriseTag, repriseSigned := t.framer.repriseTakeTag(frame); ",
			"show a header, which may be refused, and take its tag"),
		before(grpcServer, "if t.inTapHandle != nil {", "s.reprise = t.reprise.GRPC(repriseServer, s.id, s.method); s.reprise.Received(repriseTag, repriseSigned); ",
			"make a call's hooks"),
		{File: grpcServer, Old: "err = t.inTapHandle(", New: "err = s.repriseTap(t.inTapHandle, ",
			Why: "put off the tap of a call that is held"},
		after(grpcServer, "t.activeStreams[streamID] = s", "; s.repriseBegin(frame.Fields)",
			"begin a call"),
		{File: grpcCalls, Old: "s.handleStream(st, stream", New: "if !s.repriseArrives(stream) { return }; s.handleStream(st, stream",
			Why: "hold a call before the server's own code runs for it"},
		before(grpcServer, "if !s.isHeaderSent() {", "s.repriseSendReply(hdr, data); ",
			"send a reply"),
		before(grpcServer, src.either(grpcServer, writeHeader+"switch", writeHeader+"return status."), "s.repriseSendHeader(); ",
			"show a header that is sent ahead of any reply"),
		after(grpcServer, "headerFields = appendHeaderFieldsFromMD(headerFields, s.header)", "; headerFields = repriseAddTag(headerFields, s.repriseReplyTag())",
			"tag the replies"),
		after(grpcServer, "headerFields = appendHeaderFieldsFromMD(headerFields, s.trailer)", "; headerFields = t.repriseTagStatus(s, st.Code().String(), headerFields)",
			"tag the status"),
		before(grpcServer, "t.finishStream(s, rst, http2.ErrCodeNo, trailingHeader, true)",
			"s.repriseSendStatus(st, trailingHeader.hf); ",
			"send the status"),
		after(grpcServer, "if t.pingStrikes > maxPingStrikes", " && !t.reprise.ExcusesPings()",
			"keep a client whose pings a rerun plays ahead of the replies"),

		before(grpcServer, "if len(mdata) > 0 {\n\t\ts.ctx = metadata.NewIncomingContext(", "s.repriseContext = s.ctx; ",
			"let a hold move the call's deadline"),
		{File: grpcServer, Old: "t.closeStream(s, false, 0, false)", New: "t.repriseReset(s)",
			Why: "keep a cancellation behind a held request"},
		before(grpcServer, "t.Close(err)\n\t\t\treturn\n\t\t}\n\t\tswitch frame", "t.repriseHungUp.Store(!t.reprise.Closed()); ",
			"know that the client ended the connection"),
		{File: grpcServer, Old: "range streams {\n\t\ts.cancel()", New: "range streams {\n\t\tt.repriseCancel(s)",
			Why: "keep the connection's end behind a held request"},
		before(grpcServer, "t.drainEvent = grpcsync.NewEvent()", "t.reprise.Drain(); ",
			"notice a held request that outlasts a graceful stop"),
		field(grpcCalls, "Server", "repriseStop transport.RepriseLatch"),
		after(grpcCalls, "s.conns[addr][st] = true", "; transport.RepriseStopsAt(st, &s.repriseStop)",
			"let Stop reach a connection whose end is late"),
		after(grpcCalls, src.either(grpcCalls, "func (s *Server) closeServerTransportsLocked() {", "func (s *Server) Stop() {"), "s.repriseStop.Trip();",
			"let Stop reach a connection whose end is late"),

		before(grpcCalls, "ss := &serverStream{", "stream.RepriseStreams(sd.ClientStreams, sd.ServerStreams); ",
			"know how a request can be duplicated"),
		before(grpcCalls, "var appErr error", "sd = repriseOpen(stream, sd); ",
			"let a fault stand in for the handler of a stream of requests"),
		after(grpcTransport+"transport.go", "func (s *Stream) write(m recvMsg) {", "s.repriseArrived(m);",
			"know how long an item has waited behind one that is held"),
		{File: grpcCalls, Old: "md.Handler(", New: "s.repriseHandler(md.Handler)(",
			Why: "handle a duplicated call twice"},
	}
}
