package protocols

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"reprise.dev/reprise/internal/must"
)

// The client is franz-go, and the broker is its kfake.
func TestKafka(t *testing.T) {
	broker := must.Get(kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "orders"), kfake.EnableSASL(), kfake.Superuser("PLAIN", "ann", "a-password")))
	defer broker.Close()
	value := strings.Repeat("seat 7 ", 50)
	codecs := []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}
	for offset, codec := range codecs {
		versions := []*kversion.Versions{kversion.V2_1_0(), kversion.V3_0_0(), kversion.Stable()}[offset%3]
		var p tap
		client := must.Get(kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.MaxVersions(versions), kgo.ProducerBatchCompression(codec),
			kgo.SASL(plain.Auth{User: "ann", Pass: "a-password"}.AsMechanism()), kgo.ConsumeTopics("orders"), kgo.ConsumeStartOffset(kgo.NewOffset().At(int64(offset))),
			kgo.Dialer(func(_ context.Context, network, address string) (net.Conn, error) {
				c, err := net.Dial(network, address)
				return &tapped{Conn: c, tap: &p}, err
			})))
		record := &kgo.Record{Topic: "orders", Key: []byte("ann"), Value: []byte(value), Headers: []kgo.RecordHeader{{Key: "via", Value: []byte("web")}}}
		must.Get(client.ProduceSync(t.Context(), record).First())
		must.Get(0, client.PollRecords(t.Context(), 1).Err())
		client.Close()

		p.mu.Lock()
		var all string
		for _, o := range p.operations {
			all += fmt.Sprintf("[%s | %s | %s]\n", o.Name(), o.Request, o.Answer)
		}
		p.mu.Unlock()
		shown := "ann=" + value + " -- via: web"
		wanted := []string{"/0: " + shown + " | ", fmt.Sprintf("/0 at %d\nOK]", offset), fmt.Sprintf("/0 at %d: %s\nOK]", offset, shown), "[Metadata | Metadata | OK]"}
		if offset%3 < 2 { // later versions name a topic by its id
			wanted = append(wanted, "[Produce orders | Produce\norders/0: ann=", "[Fetch orders | ")
		}
		if i := slices.IndexFunc(wanted, func(text string) bool { return !strings.Contains(all, text) }); i >= 0 {
			t.Errorf("%q is not in\n%s", wanted[i], all)
		}
		if strings.Contains(all, "a-password") || !strings.Contains(all, "[SASLAuthenticate") {
			t.Errorf("the login is missing, or shows its password:\n%s", all)
		}
	}
}

func kafkaExchange(id int32, errorCode int16) (request, answer string) {
	commit := &kmsg.OffsetCommitRequest{Version: 7, Group: "billing", Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: "orders", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: 2, Offset: 9}}},
	}}
	response := kmsg.OffsetCommitResponse{Version: 7, Topics: []kmsg.OffsetCommitResponseTopic{
		{Topic: "orders", Partitions: []kmsg.OffsetCommitResponseTopicPartition{{Partition: 2, ErrorCode: errorCode}}},
	}}
	body := response.AppendTo(binary.BigEndian.AppendUint32(nil, uint32(id)))
	return string(kmsg.NewRequestFormatter().AppendRequest(nil, commit, id)), string(binary.BigEndian.AppendUint32(nil, uint32(len(body)))) + string(body)
}

func TestKafkaPassesOverAnEarlierAnswerAndShowsAnError(t *testing.T) {
	_, earlier := kafkaExchange(4, 0)
	request, answer := kafkaExchange(5, kerr.RebalanceInProgress.Code)
	expect(t, converse(new(Session), ">"+request, "<"+earlier+answer[:6], "<"+answer[6:]),
		"OffsetCommit orders | OffsetCommit\norders/2 at 9 for billing | REBALANCE_IN_PROGRESS | [1] [2 3]")
}
