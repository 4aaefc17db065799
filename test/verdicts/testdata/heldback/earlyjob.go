package main

import (
	"context"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/nats-io/nats.go"
)

// A job that is queued before its transaction commits, as in Leach's "Transactionally Staged Job Drains in Postgres".
// The worker cannot see the row yet. The fix publishes after the commit.

func signup() {
	db := must(pgxpool.New(context.Background(), os.Getenv("POSTGRES")+"&pool_max_conns=8"))
	bus := must(nats.Connect(os.Getenv("NATS")))
	handle("/members/{name}/{language}", func(r *http.Request) (string, error) {
		ctx, name := r.Context(), r.PathValue("name")
		announce := func() error { return bus.Publish("joined."+r.PathValue("language"), []byte(name)) }
		err := pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, "insert into members (name, email) values ($1, $2)", name, name+"@example.com"); err != nil {
				return err
			}
			if !fixed() {
				if err := announce(); err != nil {
					return err
				}
			}
			_, err := post(ctx, "crm", "/contacts/"+name)
			return err
		})
		if err == nil && fixed() {
			err = announce()
		}
		return "joined", err
	})
}

func mailer() {
	log := log.New(os.Stdout, "mailer ", log.LstdFlags|log.Lmicroseconds|log.Lshortfile)
	ctx := context.Background()
	db := must(pgxpool.New(ctx, os.Getenv("POSTGRES")+"&pool_max_conns=4"))
	welcome := func(name, subject string) {
		var email string
		_, err := post(ctx, "templates", "/welcome/"+name+"?for="+subject)
		if err == nil {
			err = db.QueryRow(ctx, "select email from members where name = $1", name).Scan(&email)
		}
		if err != nil {
			log.Printf("no welcome mail for %s: %v", name, err)
			return
		}
		log.Printf("mailed %s", email)
	}
	must(must(nats.Connect(os.Getenv("NATS"))).QueueSubscribe("joined.*", "mailers", func(m *nats.Msg) { go welcome(string(m.Data), m.Subject) }))
}

// templates has the English text ready, and must translate any other.
func templates() {
	handle("/welcome/{name}", func(r *http.Request) (string, error) {
		if r.FormValue("for") != "joined.en" {
			time.Sleep(150 * time.Millisecond)
		}
		return "Welcome, " + r.PathValue("name"), nil
	})
}
