package schema

import (
	"bytes"
	"compress/gzip"
	"os"
	"testing"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
)

const check = grpc_health_v1.Health_Check_FullMethodName

func encode(t testing.TB, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestDecodesByARealBinary(t *testing.T) {
	self, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		t.Fatal(err)
	}
	s := Scan(self)
	for _, c := range []struct {
		method string
		reply  bool
		body   []byte
		want   string
	}{
		{check, false, encode(t, &grpc_health_v1.HealthCheckRequest{Service: "SHP-1"}), `{"service":"SHP-1"}`},
		{check, true, encode(t, &grpc_health_v1.HealthCheckResponse{Status: 1}), `{"status":"SERVING"}`},
		{check, true, []byte("rpc error: no"), ""},
		{"/no.Such/Method", false, nil, ""},
		{"GET /index.html", false, nil, ""},
	} {
		if got, ok := s.JSON(c.method, c.reply, c.body); string(got) != c.want || ok != (c.want != "") {
			t.Errorf("%s %q: got %s, %v; want %s", c.method, c.body, got, ok, c.want)
		}
	}
}

func descriptor(t testing.TB) []byte {
	return encode(t, protodesc.ToFileDescriptorProto(grpc_health_v1.File_grpc_health_v1_health_proto))
}

func TestFindsCompressedDescriptors(t *testing.T) {
	executable := bytes.NewBufferString("before")
	z, _ := gzip.NewWriterLevel(executable, gzip.BestCompression)
	_, _ = z.Write(descriptor(t))
	_ = z.Close()
	executable.WriteString("after")
	if got, ok := Scan(executable.Bytes()).JSON(check, false, []byte("\n\x01x")); !ok || string(got) != `{"service":"x"}` {
		t.Errorf("got %s, %v", got, ok)
	}
}

func FuzzScan(f *testing.F) {
	f.Add(descriptor(f), []byte("\n\x01x"))
	f.Fuzz(func(_ *testing.T, executable, body []byte) { Scan(executable).JSON(check, false, body) })
}
