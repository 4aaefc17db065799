// Package schema decodes a service's protobuf messages with nothing but its binary. Generated
// code carries each .proto file's descriptor as constant bytes, which are found by their shape.
package schema

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"iter"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
)

// A Schema is the protobuf types of one binary. It is safe for concurrent use.
type Schema struct {
	files *protoregistry.Files
	types *dynamicpb.Types
}

// Scan finds the descriptors in an executable. One that has none gives an empty Schema.
func Scan(executable []byte) *Schema {
	found := map[string]*descriptorpb.FileDescriptorProto{}
	var names []string
	consider := func(b []byte) {
		if file := parse(b); file != nil && proto.Size(file) > proto.Size(found[file.GetName()]) {
			found[file.GetName()], names = file, append(names, file.GetName())
		}
	}
	// A descriptor begins with field 1, its file's name. So does much else, such as its mention in
	// another's imports, and of several candidates for one name the longest is the real one.
	for end := range after(executable, ".proto") {
		for size := len(".proto"); size <= min(end, 255); size++ {
			head := protowire.AppendVarint([]byte{0x0a}, uint64(size))
			if bytes.HasSuffix(executable[:end-size], head) {
				consider(executable[end-size-len(head):])
			}
		}
	}
	// Older generators compress it.
	const compressed = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\xff"
	for end := range after(executable, compressed) {
		if z, err := gzip.NewReader(bytes.NewReader(executable[end-len(compressed):])); err == nil {
			z.Multistream(false)
			plain, _ := io.ReadAll(io.LimitReader(z, 16<<20)) // what is cut short will not parse
			consider(plain)
		}
	}

	s := &Schema{files: new(protoregistry.Files)}
	for _, name := range names {
		s.add(found, name)
	}
	s.types = dynamicpb.NewTypes(s.files)
	return s
}

// after yields the place just past each occurrence of text.
func after(b []byte, text string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for at := 0; ; {
			i := bytes.Index(b[at:], []byte(text))
			at += i + len(text)
			if i < 0 || !yield(at) {
				return
			}
		}
	}
}

// parse reads the descriptor at the start of b, or returns nil. Nothing marks its end; but its
// fields come in rising order, and whatever follows it soon stops looking like one of them.
func parse(b []byte) *descriptorpb.FileDescriptorProto {
	file := new(descriptorpb.FileDescriptorProto)
	fields := file.ProtoReflect().Descriptor().Fields()
	for last := protowire.Number(0); ; {
		number, _, size := protowire.ConsumeField(b)
		field := fields.ByNumber(number)
		if size < 0 || field == nil || number < last || number == last && !field.IsList() {
			break
		}
		part := new(descriptorpb.FileDescriptorProto)
		if proto.Unmarshal(b[:size], part) != nil || len(part.ProtoReflect().GetUnknown()) > 0 ||
			part.Syntax != nil && !strings.HasPrefix(*part.Syntax, "proto") && *part.Syntax != "editions" {
			break
		}
		proto.Merge(file, part)
		b, last = b[size:], number
		if strings.HasPrefix(file.GetSyntax(), "proto") {
			break // only an edition could follow
		}
	}
	if len(file.MessageType)+len(file.EnumType)+len(file.Service) == 0 {
		return nil
	}
	return file
}

// add registers a file after its imports. One that makes no sense is left out.
func (s *Schema) add(found map[string]*descriptorpb.FileDescriptorProto, name string) {
	file := found[name]
	if file == nil {
		return
	}
	delete(found, name)
	for _, dependency := range file.Dependency {
		s.add(found, dependency)
	}
	if d, err := (protodesc.FileOptions{AllowUnresolvable: true}).New(file, s.files); err == nil {
		_ = s.files.RegisterFile(d)
	}
}

// JSON decodes a request to a method such as /freight.Booking/Book, or its reply. It reports
// false if the method is not in the schema, or the bytes are not one of its messages.
func (s *Schema) JSON(method string, reply bool, body []byte) ([]byte, bool) {
	d, _ := s.files.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(method, "/"), "/", ".")))
	m, ok := d.(protoreflect.MethodDescriptor)
	if !ok {
		return nil, false
	}
	kind := m.Input()
	if reply {
		kind = m.Output()
	}
	if kind.IsPlaceholder() {
		return nil, false
	}
	message := dynamicpb.NewMessage(kind)
	if (proto.UnmarshalOptions{AllowPartial: true, Resolver: s.types}).Unmarshal(body, message) != nil || len(message.GetUnknown()) > 0 {
		return nil, false
	}
	text, err := protojson.MarshalOptions{AllowPartial: true, UseProtoNames: true, Resolver: s.types}.Marshal(message)
	var compact bytes.Buffer // protojson varies its spacing on purpose
	if err != nil || json.Compact(&compact, text) != nil {
		return nil, false
	}
	return compact.Bytes(), true
}
