package protocols

import "go.mongodb.org/mongo-driver/v2/bson"

// A MongoMessage is a command of MongoDB's, or an answer.
type MongoMessage struct {
	// Body has each sequence of documents as an array, after its own fields. It is nil if the message cannot be read.
	Body       bson.D
	IsLegacy   bool // it is an OP_QUERY, or the answer to one
	MoreToCome bool // a command needs no answer; an answer is followed by another
}

// NextMongo returns the message that b begins with, decompressed. Its size is 0 if b holds only part of it, and negative if it is no message.
func NextMongo(b []byte) (message MongoMessage, size int) {
	m, size := nextMongo(b)
	if size <= 0 {
		return message, size
	}
	message = MongoMessage{IsLegacy: m.isLegacy, MoreToCome: m.oneWay}
	var sequences bson.D
	for i, raw := range m.documents {
		var document bson.D
		if bson.Unmarshal(raw, &document) != nil {
			return MongoMessage{}, size
		}
		switch name, last := m.sequences[i], len(sequences)-1; {
		case name == "":
			message.Body = document
		case last >= 0 && sequences[last].Key == name:
			sequences[last].Value = append(sequences[last].Value.(bson.A), document)
		default:
			sequences = append(sequences, bson.E{Key: name, Value: bson.A{document}})
		}
	}
	message.Body = append(message.Body, sequences...)
	return message, size
}
