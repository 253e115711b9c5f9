package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"larchfield.example/unidose/once"
)

// Perform and Settle both insert the attempt's id into one table. Its primary key lets only
// the first succeed, and makes the second wait until that has committed. See schema.sql.
type postgres struct{ *pgxpool.Pool }

// openPostgres takes the user, the password and the database from PGUSER, PGPASSWORD and PGDATABASE.
func openPostgres(ctx context.Context, at once.Endpoint) (once.System, error) {
	settings, err := pgxpool.ParseConfig("postgres://" + at.Address + "?sslmode=disable&pool_max_conns=16&synchronous_commit=on")
	if err != nil {
		return nil, err
	}
	settings.ConnConfig.TLSConfig = at.TLS
	// A machine that dies closes no socket. Its transaction would keep its locks for hours, and Settle would wait for them.
	settings.ConnConfig.RuntimeParams["idle_in_transaction_session_timeout"] = "2s"
	pool, err := pgxpool.NewWithConfig(ctx, settings)
	if err != nil {
		return nil, err
	}
	if err := pool.Ping(ctx); err != nil {
		pool.Close()
		return nil, err
	}
	return postgres{pool}, nil
}

const takeFreeSeat = `UPDATE seats SET booking = $3, guest = $4 WHERE venue = $1 AND show = $2 AND seat = (
	SELECT seat FROM seats WHERE venue = $1 AND show = $2 AND booking IS NULL ORDER BY seat LIMIT 1 FOR UPDATE
) RETURNING seat`

func (db postgres) Perform(ctx context.Context, attempt once.Attempt, text json.RawMessage) (any, error) {
	var request seatRequest
	if err := json.Unmarshal(text, &request); err != nil {
		return nil, err
	}
	// Nothing takes effect before the commit, so only its failure leaves a doubt.
	tx, err := db.Begin(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", once.ErrNotPerformed, err)
	}
	defer tx.Rollback(ctx)
	var reply seatReply
	err = tx.QueryRow(ctx, takeFreeSeat, request.Venue, request.Show, request.Booking, request.Guest).Scan(&reply.Seat)
	if err == nil || errors.Is(err, pgx.ErrNoRows) {
		_, err = tx.Exec(ctx, `INSERT INTO attempts VALUES ($1, $2)`, attempt.ID, reply.Seat)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", once.ErrNotPerformed, err)
	}
	return reply, tx.Commit(ctx)
}

func (db postgres) Settle(ctx context.Context, attempt once.Attempt) (any, error) {
	var seat *int
	const voidOrFind = `INSERT INTO attempts VALUES ($1, NULL) ON CONFLICT (id) DO UPDATE SET id = $1 RETURNING seat`
	if err := db.QueryRow(ctx, voidOrFind, attempt.ID).Scan(&seat); err != nil {
		return nil, err
	}
	if seat == nil {
		return nil, once.ErrNotPerformed
	}
	return seatReply{*seat}, nil
}

// Store changes with the cluster, with its timeline, which each recovery from a backup begins anew, and with the
// table, which a restored dump makes anew.
func (db postgres) Store(ctx context.Context) (name string, err error) {
	const identify = `SELECT concat_ws('/', system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8), 'attempts'::regclass::oid, d.oid)
		FROM pg_control_system(), pg_database d WHERE d.datname = current_database()`
	err = db.QueryRow(ctx, identify).Scan(&name)
	return name, err
}
