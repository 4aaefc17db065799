package main

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"go.etcd.io/bbolt"

	. "example.com/programs/program"
)

// ledger prints the names in its database, and then adds each line that one client sends. Its values make the file grow.
func ledger(context.Context) {
	_, err := os.Stat("ledger")
	db, bucket := Must(bbolt.Open("ledger", 0o600, nil)), []byte("names")
	var names []string
	Check(db.Update(func(tx *bbolt.Tx) error {
		for err := range tx.Check() {
			Check(err)
		}
		return Must(tx.CreateBucketIfNotExists(bucket)).ForEach(func(name, _ []byte) error {
			names = append(names, string(name))
			return nil
		})
	}))
	l := Listen()
	fmt.Println("found", err == nil, names)
	c := Must(l.Accept())
	for lines := bufio.NewScanner(c); lines.Scan(); {
		Check(db.Update(func(tx *bbolt.Tx) error { return tx.Bucket(bucket).Put(lines.Bytes(), Noise(20_000)) }))
		Must(fmt.Fprintln(c, "done"))
	}
	Check(db.Close())
}
