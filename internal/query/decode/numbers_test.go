package decode

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"reprise.dev/reprise/internal/must"
)

// messageOfEveryNumber has a field of each numeric type, a list of each, and itself.
func messageOfEveryNumber() protoreflect.MessageDescriptor {
	m := &descriptorpb.DescriptorProto{Name: new("M")}
	add := func(name string, kind descriptorpb.FieldDescriptorProto_Type, label descriptorpb.FieldDescriptorProto_Label) {
		m.Field = append(m.Field, &descriptorpb.FieldDescriptorProto{Name: &name, Number: new(int32(len(m.Field) + 1)), Type: &kind, Label: &label})
	}
	for _, name := range strings.Fields("DOUBLE FLOAT INT64 UINT64 INT32 FIXED64 FIXED32 UINT32 SFIXED32 SFIXED64 SINT32 SINT64") {
		kind := descriptorpb.FieldDescriptorProto_Type(descriptorpb.FieldDescriptorProto_Type_value["TYPE_"+name])
		add("one"+name, kind, descriptorpb.FieldDescriptorProto_LABEL_OPTIONAL)
		add("many"+name, kind, descriptorpb.FieldDescriptorProto_LABEL_REPEATED)
	}
	add("inner", descriptorpb.FieldDescriptorProto_TYPE_MESSAGE, descriptorpb.FieldDescriptorProto_LABEL_OPTIONAL)
	m.Field[len(m.Field)-1].TypeName = new(".M")
	file := &descriptorpb.FileDescriptorProto{Name: new("m"), Syntax: new("proto3"), MessageType: []*descriptorpb.DescriptorProto{m}}
	return must.Get(protodesc.NewFile(file, nil)).Messages().Get(0)
}

func fillAtRandom(dice *rand.Rand, m protoreflect.Message) {
	for range 3 {
		f := m.Descriptor().Fields().Get(dice.IntN(m.Descriptor().Fields().Len()))
		if f.Message() != nil {
			fillAtRandom(dice, m.Mutable(f).Message())
			continue
		}
		n := int64(dice.Uint64()) >> dice.IntN(48)
		var v protoreflect.Value
		switch f.Kind() {
		case protoreflect.DoubleKind:
			v = protoreflect.ValueOf(float64(n) / 1000)
		case protoreflect.FloatKind:
			v = protoreflect.ValueOf(float32(n) / 1000)
		case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
			v = protoreflect.ValueOf(int32(n))
		case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
			v = protoreflect.ValueOf(uint32(n))
		case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
			v = protoreflect.ValueOf(uint64(n))
		default:
			v = protoreflect.ValueOf(n)
		}
		if f.IsList() {
			m.Mutable(f).List().Append(v)
		} else {
			m.Set(f, v)
		}
	}
}

func TestANumberIsFoundWithNoTypesWhereverItsTypesWouldShowIt(t *testing.T) {
	dice, descriptor, long := rand.New(rand.NewPCG(5, 0)), messageOfEveryNumber(), regexp.MustCompile(`\d{6,}`)
	shown, byChance := 0, 0
	for range 5000 {
		m := dynamicpb.NewMessage(descriptor)
		fillAtRandom(dice, m)
		wire, text := must.Get(proto.Marshal(m)), string(must.Get(protojson.Marshal(m)))
		for _, digits := range long.FindAllString(text, -1) {
			if shown++; NewNumber(digits[dice.IntN(len(digits)-5):]).In(wire) == NoMatch {
				t.Fatalf("an end of %s is not found in %s", digits, text)
			}
		}
		if NewNumber("48151623").In(wire) != NoMatch {
			byChance++
		}
	}
	if shown < 5000 || byChance > 2 {
		t.Errorf("%d numbers were shown, and another was found %d times", shown, byChance)
	}
}
