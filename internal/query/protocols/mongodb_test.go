package protocols

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/wiremessage"
)

func TestAWriteThatFailsItsWriteConcernOrInPartHasFailed(t *testing.T) {
	wire := func(id, answers int32, document bson.M) []byte {
		body, err := bson.Marshal(document)
		if err != nil {
			t.Fatal(err)
		}
		at, b := wiremessage.AppendHeaderStart(nil, id, answers, wiremessage.OpMsg)
		b = append(wiremessage.AppendMsgSectionType(wiremessage.AppendMsgFlags(b, 0), wiremessage.SingleDocument), body...)
		return bsoncore.UpdateLength(b, at, int32(len(b)))
	}
	s := new(Session)
	o := s.Wrote(1, wire(7, 0, bson.M{"insert": "seats"})).Operations[0]
	s.Read(2, wire(8, 7, bson.M{"n": 1, "writeConcernError": bson.M{"errmsg": "timed out"}}))
	if !o.Failed || o.Outcome != "timed out" {
		t.Errorf("it is shown as %+v", o)
	}
	o = s.Wrote(3, wire(9, 0, bson.M{"bulkWrite": 1})).Operations[0]
	s.Read(4, wire(10, 9, bson.M{"nErrors": 1, "nInserted": 1, "cursor": bson.M{"firstBatch": bson.A{bson.M{"n": 1}, bson.M{"errmsg": "E11000"}}}}))
	if !o.Failed || o.Outcome != "E11000" {
		t.Errorf("a bulk write with an error is shown as %+v", o)
	}
	o = s.Wrote(5, wire(11, 0, bson.M{"bulkWrite": 1})).Operations[0]
	s.Read(6, wire(12, 11, bson.M{"nErrors": 0, "nInserted": 2, "cursor": bson.M{"firstBatch": bson.A{}}}))
	if o.Failed || o.Outcome != "2 rows" {
		t.Errorf("one with none is shown as %+v", o)
	}
}
