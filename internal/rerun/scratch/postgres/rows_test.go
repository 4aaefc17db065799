package postgres

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// Each table has the columns k, o and n. Only the first three are keyed, and only the first two take any row.
var linkedTables = []string{
	"plain (k text primary key, o text, n int)",
	"pairs (k int, o text, n int, primary key (k, o))",
	"checked (k varchar(1) primary key, o text, n int check (n < 3))",
	"twice (k text primary key, o text unique, n int)",
	"parent (k text primary key, o text references parent, n int)",
	"fired (k text primary key, o text, n int); create function add() returns trigger language plpgsql as $$ begin update fired set n = n + 1; return new; end $$;" +
		"create trigger add after insert on fired for each row execute function add()",
	"numbered (k text primary key, o text, n serial)",
	"padded (k char(3) primary key, o text, n int)",
	"viewed_ (k text primary key, o text, n int); create view viewed as select k, o, (select count(*) from viewed_) n from viewed_",
}

var linkedStatements = []string{
	"insert into T (k, o) values (K, O)",
	"insert into T (k, o, n) values (K, O, 1) on conflict do nothing",
	"insert into T (k, o, n) values (K, O, 1), (O, K, 1)",
	"insert into T (k, o, n) values (K, O, 1) on conflict (TARGET) do update set n = T.n + 1",
	"insert into T (k, o, n) values (K, O, 1) on conflict (TARGET) do update set n = T.n + 1 where T.n < 2",
	"insert into T (k, o, n) values (K, O, 1) on conflict (TARGET) do update set n = T.n + 1 returning n",
	"insert into T (k, o, n) values (K, O, 1) on conflict (TARGET) do update set k = O",
	"update T set n = n + 1 where k = K", "update T set k = O where k = K", "update T set n = 0 where k = K or k = O", "delete from T where o = O", "delete from T where k = K",
	"select o, n from T where k = K order by o", "select count(*) from T where k = K and o = O", "select count(*) from T where k = (select min(k) from T)",
}

func meet(a, b []engine.Part) bool {
	return slices.ContainsFunc(a, func(x engine.Part) bool {
		return slices.ContainsFunc(b, func(y engine.Part) bool {
			return x.Subject == y.Subject && (x.Key == y.Key || x.Key == "" || y.Key == "")
		})
	})
}

func TestAStatementIsAnsweredAlikeWithoutTheWritesThatItsPartsDoNotMeet(t *testing.T) {
	b := newBench(t, "create table "+strings.Join(linkedTables, "; create table ")+";")
	// last returns the answer to the last of some statements, and undoes them all.
	last := func(statements []string) string {
		var answer engine.Answer
		b.send("begin", engine.Likeness{})
		for _, sql := range statements {
			b.send("savepoint a", engine.Likeness{})
			if answer = b.send(sql, engine.Likeness{}); answer.Failed {
				b.send("rollback to a", engine.Likeness{})
			}
		}
		b.send("rollback", engine.Likeness{})
		b.send("select setval('numbered_n_seq', 1)", engine.Likeness{})
		return fmt.Sprintf("%q %v %v", rowsIn(answer.Bytes), outline(answer.Bytes), answer.Failed)
	}
	leftOut := map[string]int{}
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(all ...string) string { return all[random.IntN(len(all))] }
		table := strings.TrimSuffix(strings.Fields(pick(linkedTables...))[0], "_")
		var all []string
		for range 7 {
			value := func() string { return pick("'1'", "'1 '", "'01'", "'2'", "'2'", "'3'", "1") }
			all = append(all, strings.NewReplacer("TARGET", map[bool]string{true: "k, o", false: "k"}[table == "pairs"], "T", table, "K", value(), "O", value()).Replace(pick(linkedStatements...)))
		}
		var kept []string
		var wanted []engine.Part
		for i, sql := range slices.Backward(all) {
			asks, changes := engine.PartsOf(b.image, b.request(sql))
			if i == len(all)-1 || meet(changes, wanted) {
				kept, wanted = slices.Insert(kept, 0, sql), append(wanted, asks...)
			} else if len(changes) > 0 {
				leftOut[table]++
			}
		}
		if with, without := last(all), last(kept); with != without {
			t.Errorf("seed %d: %s after\n%s\nand %s after\n%s", seed, with, strings.Join(all, "\n"), without, strings.Join(kept, "\n"))
		}
	}
	if len(leftOut) != 3 || min(leftOut["plain"], leftOut["pairs"], leftOut["checked"]) < 20 {
		t.Errorf("so many writes were left out: %v", leftOut)
	}
}
