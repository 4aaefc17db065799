package decode

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"html"
	"io"
	"math/rand/v2"
	"mime/quotedprintable"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"google.golang.org/protobuf/encoding/protowire"

	"reprise.dev/reprise/internal/must"
)

type encoder func([]byte) []byte

func through[W io.WriteCloser](open func(io.Writer) W) encoder {
	return func(b []byte) []byte {
		var out bytes.Buffer
		w := open(&out)
		for piece := range slices.Chunk(b, 300) {
			must.Get(w.Write(piece))
		}
		must.Get(0, w.Close())
		return out.Bytes()
	}
}

func field(b []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag([]byte{0x08, 0x96, 0x01}, 2, protowire.BytesType), b)
}

// readable encodings must be undone, alone or on top of each other.
var readable = map[string]encoder{
	"gzip":     through(gzip.NewWriter),
	"zlib":     through(zlib.NewWriter),
	"zstd":     through(func(w io.Writer) *zstd.Encoder { return must.Get(zstd.NewWriter(w)) }),
	"LZ4":      through(lz4.NewWriter),
	"Snappy":   through(func(w io.Writer) *s2.Writer { return s2.NewWriter(w, s2.WriterSnappyCompat()) }),
	"block":    func(b []byte) []byte { return s2.EncodeSnappy(nil, b) },
	"protobuf": field,
	"base64":   func(b []byte) []byte { return must.Get(json.Marshal(map[string][]byte{"data": b})) },
	"token":    func(b []byte) []byte { return base64.RawURLEncoding.AppendEncode([]byte("Bearer v1."), b) },
	"PEM":      func(b []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: "X", Bytes: b}) },
	"base32":   func(b []byte) []byte { return base32.StdEncoding.AppendEncode(nil, b) },
	"hex":      func(b []byte) []byte { return hex.AppendEncode([]byte(`0x`), b) },
	"URL":      func(b []byte) []byte { return []byte("q=" + url.QueryEscape(string(b))) },
	"Go":       func(b []byte) []byte { return fmt.Appendf(nil, "%+q", b) },
}

// others need only be named, or are for text alone.
var others = map[string]encoder{
	"deflate": through(func(w io.Writer) *flate.Writer { return must.Get(flate.NewWriter(w, 9)) }),
	"block":   readable["block"],
	"batch":   func(b []byte) []byte { return s2.EncodeSnappy(nil, b)[1:] },
	"cipher": func(b []byte) []byte {
		key := make([]byte, len(b))
		must.Get(rand.NewChaCha8([32]byte{byte(len(b))}).Read(key))
		for i := range key {
			key[i] ^= b[i]
		}
		return key
	},
	"UTF-16": func(b []byte) (out []byte) {
		for _, unit := range utf16.Encode([]rune(string(b))) {
			out = append(out, byte(unit), byte(unit>>8))
		}
		return out
	},
}

const text = `Müller & Söhne/"17" 🚢`

var document = []byte(strings.Repeat(`Müller & Söhne/"16" 🚢, `, 12) + text + " and so on")

func found(data []byte, text string) (bool, Result) {
	result := NewScanner(text).Scan(data)
	return bytes.Contains(data, []byte(text)) || bytes.Contains(result.Excerpt, []byte(text)), result
}

func TestTextIsFoundBeneathAnyTwoEncodings(t *testing.T) {
	for innerName, inner := range readable {
		for outerName, outer := range readable {
			if innerName == "block" && outerName != "protobuf" {
				continue // nothing marks its start or its end, so it is among the others
			}
			if ok, result := found(outer(inner(document)), text); !ok {
				t.Errorf("it is not found in %s in %s: %+v", innerName, outerName, result)
			}
		}
	}
}

func TestTextIsFoundInBytesAsProgramsPrintThem(t *testing.T) {
	indented := bytes.ReplaceAll(readable["PEM"]([]byte(strings.Repeat("x", 40)+text)), []byte("\n"), []byte("\n  "))
	wrapped := through(quotedprintable.NewWriter)([]byte(strings.Repeat("x", 70) + text))
	for name, printed := range map[string]string{
		"%v":                         fmt.Sprintf("body=%v", document),
		"%#v":                        fmt.Sprintf("%#v", document),
		"% x":                        fmt.Sprintf("% x", document),
		"% X":                        fmt.Sprintf("% X", document),
		"a JSON array":               strings.ReplaceAll(fmt.Sprint(document), " ", ","),
		"hex.Dump":                   "read: " + hex.Dump(document),
		"hex.Dump of gzip":           hex.Dump(readable["gzip"](document)),
		"indented base64":            string(indented),
		"one quoted-printable line":  string(through(quotedprintable.NewWriter)([]byte(text))),
		"quoted-printable, with \\n": strings.ReplaceAll(string(wrapped), "\r", ""),
	} {
		if ok, result := found([]byte(printed), text); !ok {
			t.Errorf("it is not found in %s: %+v", name, result)
		}
	}
	if ok, _ := found([]byte("pin=NDcxMQ=="), "4711"); !ok {
		t.Error("a short text is not found in base64")
	}
	for _, other := range []string{"[152 55 49 49]", "[52 55 49 490]"} {
		if ok, result := found([]byte(other), "4711"); ok || result.Opacity != Plain {
			t.Errorf("%s gives %+v", other, result)
		}
	}
}

func TestTextIsFoundBeneathEscapes(t *testing.T) {
	for name, escaped := range map[string][]byte{
		"JSON":             must.Get(json.Marshal(string(must.Get(json.Marshal(text))))),
		"Python and PHP":   []byte(`M\u00fcller & S\u00f6hne\/\"17\" \ud83d\udea2`),
		"HTML":             []byte(html.EscapeString(text)),
		"quoted-printable": through(quotedprintable.NewWriter)(document),
		"chunks":           through(httputil.NewChunkedWriter)([]byte(strings.Repeat("x", 295) + text)),
		"gzip in a frame":  slices.Concat([]byte{0, 0, 9, 1}, readable["gzip"](document), []byte{0}),
	} {
		if ok, _ := found(escaped, text); !ok {
			t.Errorf("%s: it is not found in %q", name, escaped)
		}
	}
	const uuid = "550e8400-e29b-41d4-a716-446655440000"
	if ok, _ := found(field(must.Get(hex.DecodeString(strings.ReplaceAll(uuid, "-", "")))), uuid); !ok {
		t.Error("a UUID is not found in its 16 bytes")
	}
}

func TestWhatIsNotFoundIsNamed(t *testing.T) {
	for innerName, inner := range others {
		for outerName, outer := range readable {
			for _, data := range [][]byte{inner(document), outer(inner(slices.Concat(document, numbers)))} {
				if ok, result := found(data, text); !ok && result.Opacity == Plain {
					t.Errorf("%s in %s is silently missed", innerName, outerName)
				}
			}
		}
	}
}

// numbers do not compress to the length of an id.
var numbers = fmt.Append(nil, rand.New(rand.NewPCG(1, 1)).Perm(100))

func TestOrdinaryTrafficIsCovered(t *testing.T) {
	for _, data := range []string{
		"", "\x1b[31mé\x1b[0m 100%ab a&b C:\\new\r\n",
		`{"sha":"` + strings.Repeat("9f86d081884c7d65", 4) + `","id":"550e8400-e29b-41d4-a716-446655440000","token":"q1w2E3r4T5y6U7i8O9p0AsDfGhJkLzXc"}`,
		"GET /" + strings.Repeat("api/v1/Orders/", 20), strings.Repeat("x", 1000), strings.Repeat("1234567890", 100),
		string(field(field(document))), "\x00\x00\x00\x00\x05" + string(field(nil)),
		string(readable["base64"](readable["gzip"](slices.Concat(document, numbers)))),
	} {
		if ok, result := found([]byte(data), "ORDER-17"); ok || result.Opacity != Plain {
			t.Errorf("%q gives %+v", data, result)
		}
	}
}

func TestBombsAreCutShortAndNamed(t *testing.T) {
	nested := document
	for range 100 {
		nested = field(nested)
	}
	for name, data := range map[string][]byte{
		"gzip twice": readable["gzip"](readable["gzip"](bytes.Repeat([]byte("x"), 100<<20))),
		"magics":     bytes.Repeat([]byte("\x1f\x8b\x08\x08"), 1<<20),
		"nested":     nested,
	} {
		if _, result := found(data, "ORDER-17"); result.Opacity == Plain {
			t.Errorf("%s is taken for plain", name)
		}
	}
}

func FuzzScan(f *testing.F) {
	for _, encode := range readable {
		f.Add(encode(document))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if excerpt := NewScanner(text).Scan(data).Excerpt; excerpt != nil && !bytes.Contains(excerpt, []byte(text)) {
			t.Errorf("the excerpt is %q", excerpt)
		}
	})
}

func BenchmarkScanOfALogLine(b *testing.B) {
	line := []byte(strings.Repeat(`{"time":"2027-01-08T11:56:08.837Z","msg":"booked the shipment for a customer","order":"ORD-062577-00000026-B"}`+"\n", 8))
	scanner := NewScanner("SHP-062577-00000026")
	b.SetBytes(int64(len(line)))
	for b.Loop() {
		scanner.Scan(line)
	}
}

func TestARunShorterThanItsQuantumIsSearched(t *testing.T) {
	for n := 1; n <= 10; n++ {
		for _, letter := range []string{"a", "A", "2"} {
			if ok, _ := found([]byte("; "+strings.Repeat(letter, n)+"; text-"), "text-"); !ok {
				t.Errorf("the text is not found after %d of %q", n, letter)
			}
		}
	}
}
