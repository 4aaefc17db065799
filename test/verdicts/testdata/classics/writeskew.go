package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// Write skew. Two replicas each see two doctors on call, through a view, and each lets one go. They write different
// rows, so PostgreSQL lets both commit. The fix locks the shift.

func rota() {
	db, err := pgxpool.New(context.Background(), os.Getenv("POSTGRES"))
	if err != nil {
		log.Fatal(err)
	}
	const cover = "select doctors from cover where shift = $1"
	handle("/plan", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		_, err := db.Exec(ctx, "insert into duties values ($1, 'first', true), ($1, 'second', true)", id)
		return "planned", err
	})
	handle("/leave/{doctor}", func(ctx context.Context, id string, r *http.Request) (answer string, _ error) {
		err := pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
			if fixed() {
				if _, err := tx.Exec(ctx, "select from duties where shift = $1 for update", id); err != nil {
					return err
				}
			}
			var doctors int
			if err := tx.QueryRow(ctx, cover, id).Scan(&doctors); err != nil || doctors < 2 {
				answer = "stay"
				return err
			}
			time.Sleep(700 * time.Millisecond) // telling the ward
			answer = "go"
			_, err := tx.Exec(ctx, "update duties set on_call = false where shift = $1 and doctor = $2", id, r.PathValue("doctor"))
			return err
		})
		return answer, err
	})
	handle("/roll", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		var doctors int
		if err := db.QueryRow(ctx, cover, id).Scan(&doctors); err != nil {
			return "", err
		}
		if doctors == 0 {
			fmt.Printf("ALERT\tshift uncovered\t%s\n", id)
		}
		fmt.Printf("NOTE\troll called\t%s\n", id)
		return "", nil
	})
}
