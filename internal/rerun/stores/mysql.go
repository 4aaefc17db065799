package stores

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"reprise.dev/reprise/internal/query/protocols"
)

// MySQL is understood only by a scratch copy. Without one, its server is one of an unknown protocol.

const mysqlPrepare, mysqlExecute, mysqlLongData, mysqlClose = 0x16, 0x17, 0x18, 0x19

// MySQLStatementID is the id that a rerun gives a statement which it prepares. Servers count theirs from 1, so it is none of those.
func MySQLStatementID(sql []byte) uint32 { return crc32.ChecksumIEEE(sql) | 1<<31 }

// mysqlParts leaves out a statement's id, which depends on the connection.
func mysqlParts(request []byte) [][]byte {
	switch _, payload, _ := protocols.NextMySQL(request); {
	case len(payload) < 5:
		return nil
	case payload[0] == mysqlExecute:
		return bytes.Split([]byte(protocols.SpellMySQLExecution("", payload)), []byte(" ?"))
	case payload[0] == mysqlLongData, payload[0] == mysqlClose:
		return [][]byte{payload[:1], payload[5:]}
	}
	return nil
}

// mysqlAnswerTo gives a prepared statement the id that MySQLStatementID does.
func mysqlAnswerTo(request, answer []byte) []byte {
	if len(request) < 5 || request[3] != 0 || request[4] != mysqlPrepare || len(answer) < 9 || answer[4] != 0 {
		return answer
	}
	answer = slices.Clone(answer)
	binary.LittleEndian.PutUint32(answer[5:], MySQLStatementID(request[5:]))
	return answer
}
