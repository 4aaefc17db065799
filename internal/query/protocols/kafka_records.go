package protocols

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// appendKafkaRecords appends a line for each record in a partition's batches. A broker may cut the last batch short.
func appendKafkaRecords(lines []string, partition string, batches []byte, withOffsets bool) []string {
	const lengthEnd, magic, codecBits, controlBit = 12, 2, 7, 1 << 5
	for room := maxMessage; len(batches) >= lengthEnd; {
		size := lengthEnd + int(binary.BigEndian.Uint32(batches[lengthEnd-4:]))
		if size > len(batches) {
			break
		}
		var batch kmsg.RecordBatch
		if batch.ReadFrom(batches[:size]) != nil || batch.Magic != magic {
			return append(lines, partition+" (not decoded)")
		}
		batches = batches[size:]
		records, err := inflateKafka(batch.Attributes&codecBits, batch.Records, room)
		if err != nil {
			return append(lines, partition+" (not decoded)")
		}
		room -= len(records)
		for len(records) > 0 && batch.Attributes&controlBit == 0 {
			length, n := binary.Varint(records)
			var r kmsg.Record
			if n <= 0 || length < 0 || length > int64(len(records)-n) || r.ReadFrom(records[:n+int(length)]) != nil {
				return append(lines, partition+" (not decoded)")
			}
			records = records[n+int(length):]
			place := partition
			if withOffsets {
				place = fmt.Sprintf("%s at %d", partition, batch.FirstOffset+int64(r.OffsetDelta))
			}
			lines = append(lines, place+": "+describeKafkaRecord(&r))
		}
	}
	return lines
}

func describeKafkaRecord(r *kmsg.Record) string {
	var text []byte
	if r.Key != nil {
		text = fmt.Appendf(text, "%s=", r.Key)
	}
	text = append(text, r.Value...)
	for _, h := range r.Headers {
		text = fmt.Appendf(text, " -- %s: %s", h.Key, h.Value)
	}
	return string(text)
}

// inflateKafka undoes a batch's compression. It returns at most the given number of bytes of a compressed one.
func inflateKafka(codec int16, b []byte, most int) ([]byte, error) {
	const none, gzipped, snappy, lz4Frame, zstdFrame = 0, 1, 2, 3, 4
	switch codec {
	case none:
		return b, nil
	case gzipped:
		r, err := gzip.NewReader(bytes.NewReader(b))
		if err != nil {
			return nil, err
		}
		return io.ReadAll(io.LimitReader(r, int64(most)))
	case snappy:
		const bestRatio = 32
		return xerial.DecodeCapped(make([]byte, 0, max(0, min(most, bestRatio*len(b)))), b)
	case lz4Frame:
		return io.ReadAll(io.LimitReader(lz4.NewReader(bytes.NewReader(b)), int64(most)))
	case zstdFrame:
		r, err := zstd.NewReader(bytes.NewReader(b), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxMessage))
		if err != nil {
			return nil, err
		}
		defer r.Close()
		return io.ReadAll(io.LimitReader(r, int64(most)))
	}
	return nil, errors.New("an unknown compression")
}
