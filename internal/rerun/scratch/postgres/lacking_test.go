package postgres

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/stores"
)

func TestOnlyAPlainConditionPinsAStatementsRows(t *testing.T) {
	for sql, want := range map[string]string{
		"update stock set n = $2 where id = $1":                     "id",
		"insert into stock (id, n) values ($1, $2)":                 "id n",
		"select n from stock where hall = 'a' and n > 2":            "hall",
		"select n from stock where id = $1 or n > 2":                "",
		"select n from stock join orders on item = k where id = $1": "",
		"select n from stock, orders where id = $1":                 "",
	} {
		if keys := keysOf(&detail{statements: 1, words: stores.Words(sql)[0]}); strings.Join(keys, " ") != want {
			t.Errorf("the keys of %s are %q", sql, keys)
		}
	}
}
