package main

import (
	"database/sql"
	"log/slog"
	"net/http"
	"os"

	_ "github.com/jackc/pgx/v5/stdlib"
)

// A duplicate account: an atomicity violation in TaxDC's terms. Two replicas each find that a name is free, and both insert it.
// The fix takes an advisory lock on the name.

func accounts() {
	log := slog.New(slog.NewJSONHandler(os.Stdout, nil))
	db := must(sql.Open("pgx", os.Getenv("POSTGRES")))
	db.SetMaxIdleConns(8)
	handle("/users/{name}/register/{device}", func(r *http.Request) (string, error) {
		ctx, name, device := r.Context(), r.PathValue("name"), r.PathValue("device")
		tx, err := db.BeginTx(ctx, nil)
		if err != nil {
			return "", err
		}
		defer tx.Rollback()
		if fixed() {
			if _, err := tx.ExecContext(ctx, "select pg_advisory_xact_lock(hashtext($1))", name); err != nil {
				return "", err
			}
		}
		var taken bool
		if err := tx.QueryRowContext(ctx, "select exists (select 1 from users where name = $1)", name).Scan(&taken); err != nil || taken {
			return "taken", err
		}
		if _, err := post(ctx, "screening", "/screen/"+name+"/"+device); err != nil {
			return "", err
		}
		var id int
		if err := tx.QueryRowContext(ctx, "insert into users (name, device) values ($1, $2) returning id", name, device).Scan(&id); err != nil {
			return "", err
		}
		log.Info("registered", "user", name, "id", id)
		return "registered", tx.Commit()
	})
	handle("/users/{name}/login", func(r *http.Request) (string, error) {
		var n int
		err := db.QueryRowContext(r.Context(), "select count(*) from users where name = $1", r.PathValue("name")).Scan(&n)
		if n > 1 {
			log.Error("ambiguous login", "user", r.PathValue("name"), "rows", n)
		}
		return "welcome", err
	})
}
