package preamble

import (
	"strings"
	"testing"
)

func mysqlPacket(number byte, payload string) string {
	return string([]byte{byte(len(payload)), 0, 0, number}) + payload
}

func TestANoteOfMySQLKeepsTheSessionAndNoPassword(t *testing.T) {
	fixed := "\x08" + strings.Repeat("\x00", 31)
	login := []byte(mysqlPacket(1, fixed+"app\x00\x06secretshop\x00plugin\x00"))
	n := New(3, login)
	n.See(login)
	n.See([]byte(mysqlPacket(3, "\x03set the second step of a secret")))
	for _, exchange := range [][2]string{
		{"\x03SET NAMES utf8", ""}, {"\x03SET NAMES utf8", ""}, {"\x03SET TRANSACTION READ ONLY", ""}, {"\x03SET PASSWORD = 'secret'", ""},
		{"\x16select 1", "\x00\x01\x00\x00\x00"}, {"\x16select 2", "\x00\x02\x00\x00\x00"}, {"\x16selcet", "\xff\x28\x04#42000"}, {"\x19\x01\x00\x00\x00", ""},
		{"\x03START TRANSACTION", ""}, {"\x03COMMIT", ""}, {"\x03BEGIN", ""}, {"\x03select 3", "\x01 and its rows"},
	} {
		n.See([]byte(mysqlPacket(0, exchange[0])))
		n.Hear([]byte(mysqlPacket(1, exchange[1])))
	}
	want := mysqlPacket(MySQLLogin, fixed+"shop") + mysqlPacket(MySQLSetting, "\x03SET NAMES utf8") + mysqlPacket(MySQLStatement, "\x02\x00\x00\x00select 2") + mysqlPacket(MySQLTransaction, "")
	if string(n.kept) != want || n.magic == 0 {
		t.Errorf("it keeps %q", n.kept)
	}
}

func TestAVariableThatBeginsLikeSetTransactionIsKept(t *testing.T) {
	login := mysqlPacket(1, strings.Repeat("\x00", 32)+"app\x00")
	for _, setting := range []string{"\x03SET transaction_isolation = 'READ-COMMITTED'", "\x03set transaction_read_only=1"} {
		if kept, valid := follow(login, mysqlPacket(0, setting)); !strings.HasSuffix(kept, mysqlPacket(MySQLSetting, setting)) || !valid {
			t.Errorf("after %q it keeps %q, valid %v", setting, kept, valid)
		}
	}
}

// A proxy passes on what its client has pipelined, so a command can come between a prepare and its answer.
func TestACommandMayFollowAPrepareBeforeItsAnswer(t *testing.T) {
	login := mysqlPacket(1, strings.Repeat("\x00", 32)+"app\x00")
	write := func(payload string) string { return mysqlPacket(0, payload) }
	prepared := func(id string) string { return "<" + mysqlPacket(1, "\x00"+id+"\x00\x00\x00") }
	for size := range 40 {
		first, second := "\x16"+strings.Repeat("x", size), "\x16select 2"
		kept, valid := follow(login, write(first), prepared("\x01"), write(second), write("\x19\x01\x00\x00\x00"), prepared("\x02"))
		if want := mysqlPacket(MySQLLogin, login[4:36]) + mysqlPacket(MySQLStatement, "\x02\x00\x00\x00select 2"); kept != want || !valid {
			t.Errorf("after a close it keeps %q, valid %v", kept, valid)
		}
		if kept, valid := follow(login, write(first), write(second), prepared("\x01"), prepared("\x02")); valid {
			t.Errorf("it cannot tell two answers apart, and keeps %q", kept)
		}
	}
}
