package protocols

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const kafkaSize = 4 // the bytes that give a message's length

// kafka pairs requests with their answers by the ids in their headers.
type kafka struct{ pending map[int32]kafkaCall }

type kafkaCall struct {
	*Operation
	response kmsg.Response // empty, and of the request's version
}

// beginsKafka reports whether b begins with a request. A long one may be cut short, and must then be a Produce that names its client.
func beginsKafka(b []byte) bool {
	body, size := nextKafka(b)
	if size == malformed {
		return false
	}
	request, header, ok := kafkaHeader(body)
	if size == 0 {
		return ok && request.Key() == kmsg.Produce.Int16() && header.client != ""
	}
	return ok && request.ReadFrom(header.rest) == nil && len(request.AppendTo(nil)) == len(header.rest)
}

// nextKafka returns the first message of b without its length, or as much of it as there is.
func nextKafka(b []byte) (body []byte, size int) {
	if len(b) < kafkaSize {
		return nil, 0
	}
	size = kafkaSize + int(binary.BigEndian.Uint32(b))
	switch {
	case size < 2*kafkaSize || size > maxMessage:
		return nil, malformed
	case size > len(b):
		return b[kafkaSize:], 0
	}
	return b[kafkaSize:size], size
}

type kafkaRequestHeader struct {
	id     int32
	client string
	rest   []byte
}

// kafkaHeader returns an empty request of the kind and version that a message has.
func kafkaHeader(body []byte) (request kmsg.Request, h kafkaRequestHeader, ok bool) {
	r := kbin.Reader{Src: body}
	request = kmsg.RequestForKey(r.Int16())
	version := r.Int16()
	if request == nil || version < 0 || version > request.MaxVersion() {
		return nil, h, false
	}
	request.SetVersion(version)
	h.id = r.Int32()
	if client := r.NullableString(); client != nil {
		h.client = *client
	}
	if request.IsFlexible() {
		skipKafkaTags(&r)
	}
	h.rest = r.Src
	return request, h, r.Ok() && !strings.ContainsFunc(h.client, func(c rune) bool { return c < ' ' || c > '~' })
}

func skipKafkaTags(r *kbin.Reader) {
	for n := r.Uvarint(); n > 0 && r.Ok(); n-- {
		r.Uvarint()
		r.Span(int(r.Uvarint()))
	}
}

func (k *kafka) request(b []byte, m *message) int {
	body, size := nextKafka(b)
	if size <= 0 {
		return size
	}
	request, header, ok := kafkaHeader(body)
	if !ok || request.ReadFrom(header.rest) != nil || len(k.pending) > maxPending {
		return malformed
	}
	o := &Operation{Protocol: Kafka, Verb: kmsg.NameForKey(request.Key())}
	lines := []string{o.Verb} // the other requests' fields are left out, since some are credentials
	switch request := request.(type) {
	case *kmsg.ProduceRequest:
		o.Answered = request.Acks == 0
		for _, t := range request.Topics {
			for _, p := range t.Partitions {
				lines = appendKafkaRecords(lines, o.partition(t.Topic, t.TopicID, p.Partition), p.Records, false)
			}
		}
	case *kmsg.FetchRequest:
		for _, t := range request.Topics {
			for _, p := range t.Partitions {
				lines = append(lines, fmt.Sprintf("%s from %d", o.partition(t.Topic, t.TopicID, p.Partition), p.FetchOffset))
			}
		}
	case *kmsg.OffsetCommitRequest:
		for _, t := range request.Topics {
			for _, p := range t.Partitions {
				lines = append(lines, fmt.Sprintf("%s at %d for %s", o.partition(t.Topic, t.TopicID, p.Partition), p.Offset, request.Group))
			}
		}
	}
	if !o.Answered {
		k.pending[header.id] = kafkaCall{o, request.ResponseKind()}
	}
	m.asks(o, []byte(strings.Join(lines, "\n")))
	return size
}

// partition names one, and makes its topic the Target if that is the first. Recent versions give only the topic's id.
func (o *Operation) partition(topic string, id [16]byte, number int32) string {
	if topic == "" {
		return fmt.Sprintf("%x/%d", id, number)
	}
	if o.Target == "" {
		o.Target = topic
	}
	return fmt.Sprintf("%s/%d", topic, number)
}

func (k *kafka) answer(b []byte, m *message) int {
	body, size := nextKafka(b)
	if size <= 0 {
		return size
	}
	r := kbin.Reader{Src: body}
	id := r.Int32()
	call, known := k.pending[id]
	if !known { // it was asked before the session began
		return size
	}
	delete(k.pending, id)
	if call.response.IsFlexible() && call.response.Key() != kmsg.ApiVersions.Int16() {
		skipKafkaTags(&r)
	}
	call.Answered = true
	if call.response.ReadFrom(r.Src) != nil { // as when the broker does not know the version
		m.answers(call.Operation, []byte("(not decoded)"))
		return size
	}
	lines := call.describe()
	if code := firstErrorCode(reflect.ValueOf(call.response).Elem()); code != 0 {
		call.Failed, call.Outcome = true, kerr.TypedErrorForCode(code).Message
	}
	m.answers(call.Operation, []byte(strings.Join(append(lines, call.Outcome), "\n")))
	return size
}

// describe returns the lines of an answer, and sets the Outcome that it has unless it holds an error.
func (c kafkaCall) describe() (lines []string) {
	c.Outcome = "OK"
	switch response := c.response.(type) {
	case *kmsg.ProduceResponse:
		for _, t := range response.Topics {
			for _, p := range t.Partitions {
				lines = append(lines, fmt.Sprintf("%s at %d", c.partition(t.Topic, t.TopicID, p.Partition), p.BaseOffset))
			}
		}
	case *kmsg.FetchResponse:
		for _, t := range response.Topics {
			for _, p := range t.Partitions {
				lines = appendKafkaRecords(lines, c.partition(t.Topic, t.TopicID, p.Partition), p.RecordBatches, true)
			}
		}
	}
	return lines
}

// firstErrorCode returns the first field ErrorCode in a response that is not 0, at any depth.
func firstErrorCode(v reflect.Value) (code int16) {
	switch {
	case v.Kind() == reflect.Struct:
		if field := v.FieldByName("ErrorCode"); field.Kind() == reflect.Int16 {
			code = int16(field.Int())
		}
		for i := 0; i < v.NumField() && code == 0; i++ {
			code = firstErrorCode(v.Field(i))
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Struct:
		for i := 0; i < v.Len() && code == 0; i++ {
			code = firstErrorCode(v.Index(i))
		}
	}
	return code
}
