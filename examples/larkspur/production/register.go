package main

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/services"
)

const (
	cacheFor = 10 * time.Minute
	// An order that waits longer for a connection is turned away, while it still has the time to use one.
	poolWait = time.Second
	// queryLimit ends the queries of one order, if the database has gone silent.
	queryLimit = 5 * time.Second
)

// examples/production/profile/stores.go makes the tables.
const (
	// An order that is repeated finds its own row first.
	selectHold = `SELECT order_id, booked_at FROM bookings WHERE shipment = $1 ORDER BY order_id <> $2, booked_at LIMIT 1`
	insertHold = `INSERT INTO bookings (shipment, order_id, booked_at) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`
	// A few lanes have most of the orders, so their rows are very busy.
	countOrder = `INSERT INTO lanes (lane, orders) VALUES ($1, 1) ON CONFLICT (lane) DO UPDATE SET orders = lanes.orders + 1`

	lockShipment = `SELECT pg_advisory_xact_lock(hashtext($1))`
	insertIfFree = `INSERT INTO bookings (shipment, order_id, booked_at) SELECT $1, $2, $3 WHERE NOT EXISTS (SELECT FROM bookings WHERE shipment = $1)`
)

// A register keeps holds in the one database of all regions, behind its own region's cache.
//
// Here is the bug: it looks for a hold and then inserts one, with no lock. If two orders both look
// before either has inserted, both are confirmed.
type register struct {
	database *pgxpool.Pool
	cache    *redis.Client
	fixed    bool
}

func openRegister(url, cache string, fixed bool) (*register, error) {
	database, err := pgxpool.New(context.Background(), url)
	return &register{database, redis.NewClient(&redis.Options{Addr: cache, PoolSize: 8}), fixed}, err
}

func (r *register) Take(ctx context.Context, s *freight.Shipment, order string) (held services.Hold, fresh bool, err error) {
	// A few customers place most of the orders, so their keys are very busy.
	if err := r.cache.Incr(ctx, "orders:"+s.GetCustomer()).Err(); err != nil {
		return held, false, unavailable(err)
	}
	held, err = decode(r.cache.Get(ctx, "hold:"+s.GetId()).Result())
	if !errors.Is(err, redis.Nil) {
		return held, false, unavailable(err)
	}
	held, fresh, err = r.takeInDatabase(ctx, s, order)
	if err == nil {
		_, err = r.remember(ctx, s.GetId(), held)
	}
	return held, fresh, unavailable(err)
}

// takeInDatabase finishes its queries even if the caller gives up. pgx closes a connection whose query is cancelled,
// and a new one takes several long round trips. So a pool that has fallen behind, as in a cut, would never catch up.
func (r *register) takeInDatabase(ctx context.Context, s *freight.Shipment, order string) (held services.Hold, fresh bool, err error) {
	waiting, cancel := context.WithTimeout(ctx, poolWait)
	defer cancel()
	conn, err := r.database.Acquire(waiting)
	if err != nil {
		return held, false, err
	}
	defer conn.Release()
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), queryLimit)
	defer cancel()
	err = conn.QueryRow(ctx, selectHold, s.GetId(), order).Scan(&held.Order, &held.Since)
	if !errors.Is(err, pgx.ErrNoRows) {
		return held, false, err
	}
	held, err = r.insert(ctx, conn, s, order)
	return held, held.Order == order, err
}

func (r *register) Note(ctx context.Context, shipment, order string) (services.Hold, error) {
	held, err := r.remember(ctx, shipment, services.Hold{Order: order, Since: time.Now()})
	return held, unavailable(err)
}

// insert adds a hold in one transaction, and returns the hold that counts.
func (r *register) insert(ctx context.Context, conn *pgxpool.Conn, s *freight.Shipment, order string) (services.Hold, error) {
	held := services.Hold{Order: order, Since: time.Now()}
	var batch pgx.Batch
	if r.fixed {
		batch.Queue(lockShipment, s.GetId())
		batch.Queue(insertIfFree, s.GetId(), order, held.Since)
		batch.Queue(selectHold, s.GetId(), order).QueryRow(func(row pgx.Row) error { return row.Scan(&held.Order, &held.Since) })
	} else {
		batch.Queue(insertHold, s.GetId(), order, held.Since)
	}
	batch.Queue(countOrder, s.GetLane())
	err := conn.SendBatch(ctx, &batch).Close()
	return held, err
}

// remember caches a hold unless the cache has one, and returns the one that it has then.
func (r *register) remember(ctx context.Context, shipment string, held services.Hold) (services.Hold, error) {
	text, err := json.Marshal(held)
	if err != nil {
		return held, err
	}
	earlier, err := decode(r.cache.SetArgs(ctx, "hold:"+shipment, text, redis.SetArgs{Mode: "NX", Get: true, TTL: cacheFor}).Result())
	if errors.Is(err, redis.Nil) {
		return held, nil
	}
	return earlier, err
}

func decode(text string, err error) (held services.Hold, _ error) {
	if err == nil {
		err = json.Unmarshal([]byte(text), &held)
	}
	return held, err
}

// unavailable makes a store's failure one that callers retry.
func unavailable(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Unavailable, err.Error())
}
