package export

import (
	"io"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"reprise.dev/reprise/internal/format"
)

// The fields that are used of Perfetto's trace format, which is protobuf. Each name begins with its message's.
const (
	tracePacket = 1

	packetTimestamp = 8
	packetSequence  = 10
	packetEvent     = 11
	packetTrack     = 60

	trackUUID    = 1
	trackProcess = 3

	processPid  = 1
	processName = 6

	eventAnnotation = 4
	eventType       = 9
	eventTrack      = 11
	eventCategory   = 22
	eventName       = 23
	eventFlow       = 47

	annotationValue = 6
	annotationName  = 10

	typeInstant = 3
)

// A timeline has a track for each process, an instant for each event, and an arrow for each message.
type timeline struct {
	out    io.Writer
	caveat string
	tracks map[format.ProcessID]uint64
}

func newPerfetto(w io.Writer, from source) encoder {
	return &timeline{out: w, caveat: from.caveat, tracks: map[format.ProcessID]uint64{}}
}

func (t *timeline) add(e *event) error {
	if !e.wanted {
		return nil
	}
	p := e.segment.Process
	track, known := t.tracks[p.ID]
	if !known {
		track = uint64(len(t.tracks) + 1)
		t.tracks[p.ID] = track
		name := p.Cluster + "/" + p.Name
		if t.caveat != "" {
			name += " (" + t.caveat + ")"
		}
		process := fields{}.number(processPid, track).text(processName, name)
		if err := t.packet(fields{}.message(packetTrack, fields{}.number(trackUUID, track).message(trackProcess, process))); err != nil {
			return err
		}
	}
	instant := fields{}.number(eventType, typeInstant).number(eventTrack, track).text(eventCategory, string(e.kind)).text(eventName, e.title())
	if e.flow != 0 {
		instant = protowire.AppendFixed64(protowire.AppendTag(instant, eventFlow, protowire.Fixed64Type), e.flow)
	}
	for _, a := range [][2]string{
		{"event", e.id.String()}, {"peer", e.peer}, {"detail", e.detail}, {"order", e.order()}, {"trace_id", e.trace},
		{"status", e.status.String()}, {"bytes", e.sizeText()}, {"fields", e.fields}, {"body", e.body}, {"metadata", e.metadata},
	} {
		if a[1] != "" {
			instant = instant.message(eventAnnotation, fields{}.text(annotationName, a[0]).text(annotationValue, a[1]))
		}
	}
	return t.packet(fields{}.number(packetTimestamp, uint64(e.time.UnixNano())).message(packetEvent, instant))
}

func (t *timeline) packet(packet fields) error {
	_, err := t.out.Write(fields{}.message(tracePacket, packet.number(packetSequence, 1)))
	return err
}

func (t *timeline) finish(*Report) error { return nil }

// fields is a protobuf message being written.
type fields []byte

func (f fields) number(field protowire.Number, n uint64) fields {
	return protowire.AppendVarint(protowire.AppendTag(f, field, protowire.VarintType), n)
}

func (f fields) message(field protowire.Number, m fields) fields {
	return protowire.AppendBytes(protowire.AppendTag(f, field, protowire.BytesType), m)
}

func (f fields) text(field protowire.Number, s string) fields {
	return f.message(field, fields(strings.ToValidUTF8(s, "?")))
}
