package decode

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/s2"
)

func TestAShortCompressedValueIsNotTakenForAnID(t *testing.T) {
	const id = "ORD-7777777777777777777777-B" // so that no format leaves it as it is
	formats := map[string]encoder{"deflate": others["deflate"], "Snappy": func(b []byte) []byte { return s2.EncodeSnappy(nil, b) }}
	for _, window := range []int{10, 16, 22} {
		formats[fmt.Sprint("Brotli ", window)] = through(func(w io.Writer) *brotli.Writer {
			return brotli.NewWriterOptions(w, brotli.WriterOptions{Quality: 9, LGWin: window})
		})
	}
	for name, compress := range formats {
		packed := compress([]byte(`{"order":"` + id + `"}`))
		for _, value := range []string{base64.StdEncoding.EncodeToString(packed), hex.EncodeToString(packed)} {
			ok, result := found([]byte("cursor="+value+";"), id)
			if !ok || !strings.HasPrefix(name, result.Encodings[len(result.Encodings)-1]) {
				t.Errorf("%s as %s gives %+v", name, value, result)
			}
		}
	}
}

func TestAShortTextInAnIDIsNamed(t *testing.T) {
	value := []byte(base64.StdEncoding.EncodeToString([]byte("\x00\x01\xfe4711\x00\x02\xff\x03\x04")))
	if ok, result := found(value, "4711"); ok || result.Opacity != Armored {
		t.Errorf("a text that may be there by chance gives %+v", result)
	}
	if ok, result := found(value, "4712"); ok || result.Opacity != Plain {
		t.Errorf("a text that is not there gives %+v", result)
	}
}

func linesWithIDs(n int) (lines [][]byte) {
	for i := range n {
		id := sha256.Sum256(fmt.Append(nil, i))
		lines = append(lines, fmt.Appendf(nil, `{"msg":"booked the shipment for a customer","trace":"%x","token":"%s"}`, id[:16], base64.StdEncoding.EncodeToString(id[8:])))
	}
	return lines
}

func TestIDsAreNeitherNamedNorFoundByChance(t *testing.T) {
	for _, line := range linesWithIDs(20_000) {
		if ok, result := found(line, "SHP-0625"); ok || result.Opacity != Plain {
			t.Fatalf("%s gives %+v", line, result)
		}
	}
}

func BenchmarkScanOfALineWithIDs(b *testing.B) {
	lines, scanner := linesWithIDs(1000), NewScanner("SHP-062577-00000026")
	b.SetBytes(int64(len(lines) * len(lines[0])))
	for b.Loop() {
		for _, line := range lines {
			scanner.Scan(line)
		}
	}
}
