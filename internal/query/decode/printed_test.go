package decode

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/s2"
)

func TestCompressedBytesAreSearchedInAListOfNumbers(t *testing.T) {
	var zipped bytes.Buffer
	z := gzip.NewWriter(&zipped)
	fmt.Fprint(z, strings.Repeat("cancel ORDER-17, ", 20))
	if err := z.Close(); err != nil {
		t.Fatal(err)
	}
	for _, verb := range []string{"%v", "%#v", "% x"} {
		if result := NewScanner("ORDER-17").Scan(fmt.Appendf(nil, "body="+verb, zipped.Bytes())); result.Excerpt == nil {
			t.Errorf("it is not found in %s", verb)
		}
	}
}

func deflated(text string) []byte {
	var b bytes.Buffer
	z, _ := flate.NewWriter(&b, flate.DefaultCompression) // the level is valid
	fmt.Fprint(z, text)
	_ = z.Close() // a buffer takes anything
	return b.Bytes()
}

func TestBytesWithNoMagicNumberAreSearchedInAListOfNumbers(t *testing.T) {
	text := strings.Repeat("cancel ORDER-17, ", 20)
	var packed bytes.Buffer
	z := brotli.NewWriter(&packed)
	fmt.Fprint(z, text)
	_ = z.Close() // a buffer takes anything
	for _, data := range [][]byte{deflated(text), packed.Bytes(), s2.EncodeSnappy(nil, []byte("ORDER-16, cancel ORDER-18, "+text))} {
		for _, list := range []string{fmt.Sprint(data), fmt.Sprintf("%#v", data), fmt.Sprintf("% x", data), strings.ReplaceAll(fmt.Sprint(data), " ", ",")} {
			if result := NewScanner("ORDER-17").Scan([]byte("body=" + list)); result.Excerpt == nil {
				t.Errorf("it is not found in %.30s", list)
			}
		}
	}
	long := deflated(fmt.Sprint(rand.New(rand.NewPCG(1, 2)).Perm(3000), text))
	if result := NewScanner("ORDER-17").Scan(fmt.Append(nil, long)); result.Excerpt == nil && result.Opacity == Plain {
		t.Error("in a long list, the text is neither found nor named")
	}
}

func TestAnOrdinaryListOfNumbersIsPlain(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, numbers := range [][]int{dice.Perm(100), dice.Perm(1000), slices.Repeat([]int{12, 97}, 50), slices.Repeat([]int{200, 201, 204}, 50)} {
		if result := NewScanner("ORDER-17").Scan(fmt.Append(nil, numbers)); result.Opacity != Plain {
			t.Errorf("%v is opaque", numbers[:10])
		}
	}
}

func TestCompressedBytesThatParseAsProtobufAreSearched(t *testing.T) {
	block := []byte("\x19\x10ORD-7\x1d\x01\x20,8888hhhh") // in Snappy, five letters, a copy of eleven, and nine more
	parser := scan{Scanner: NewScanner("x"), budget: 1000}
	if !parser.examineProtobuf(block) || parser.Opacity != Plain {
		t.Fatal("the block does not pass for protobuf")
	}
	if result := NewScanner("ORD-777777").Scan(append([]byte{0x0a, byte(len(block))}, block...)); result.Excerpt == nil {
		t.Errorf("it gives %+v", result)
	}
}

func TestAWordBeforeAListDoesNotHideItsCompressedBytes(t *testing.T) {
	var packed bytes.Buffer
	z := gzip.NewWriter(&packed)
	fmt.Fprint(z, strings.Repeat("cancel ORDER-17, ", 20))
	_ = z.Close() // a buffer takes anything
	for _, before := range []string{"payload", "received", "12:30:45"} {
		if result := NewScanner("ORDER-17").Scan(fmt.Appendf(nil, "%s % x", before, packed.Bytes())); result.Excerpt == nil {
			t.Errorf("it is not found after %q", before)
		}
	}
}

func TestAListIsNamedOnlyIfItCouldBeCompressedOrEncrypted(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	if weights := dice.Perm(250)[:80]; NewScanner("ORDER-17").Scan(fmt.Append(nil, weights)).Opacity != Plain {
		t.Error("a list of weights is opaque")
	}
	for range 200 {
		random, narrow := make([]byte, 65+dice.IntN(400)), make([]int, 300)
		for i := range random {
			random[i] = byte(dice.Uint32())
		}
		for i := range narrow {
			narrow[i] = 20 + dice.IntN(231)
		}
		if NewScanner("ORDER-17").Scan(fmt.Append(nil, random)).Opacity == Plain {
			t.Errorf("random bytes are plain: %v", random)
		}
		if got := NewScanner("ORDER-17").Scan(fmt.Append(nil, narrow)).Opacity; got != Plain {
			t.Errorf("numbers from 20 to 250 have the opacity %v: %v", got, narrow)
		}
	}
}
