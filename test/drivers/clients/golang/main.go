//go:build drivers

// Command golang inserts rows through pgx or lib/pq, or with another driver's
// messages. ../../doc.go describes the protocol.
package main

import (
	"bufio"
	"cmp"
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"
	_ "github.com/jackc/pgx/v5/stdlib"
	"github.com/lib/pq"
)

var insertSQL = cmp.Or(os.Getenv("STATEMENT"), `INSERT INTO history (workflow_id, seq, kind, payload, blob, tags)
	VALUES ($1, $2, $3, $4, $5, $6) RETURNING id`)

// A queryFunc runs insertSQL.
type queryFunc func(args ...any) scanner

type scanner interface{ Scan(dest ...any) error }

func main() {
	if err := run(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(setup string) error {
	query, err := open(setup)
	if err != nil {
		return err
	}
	in := bufio.NewScanner(os.Stdin)
	for in.Scan() {
		args, err := parse(in.Text())
		if err != nil {
			return err
		}
		var id int64
		if err := query(args...).Scan(&id); err != nil {
			fmt.Println("error", sqlState(err), strings.ReplaceAll(err.Error(), "\n", " "))
		} else {
			fmt.Println("ok", id)
		}
	}
	return in.Err()
}

func open(setup string) (queryFunc, error) {
	if flights := replays[setup]; flights != nil {
		return (&replayer{flights: flights, types: pgtype.NewMap()}).query, nil
	}
	switch setup {
	case "pgx-stdlib":
		return openSQL("pgx", false)
	case "libpq":
		return openSQL("postgres", false)
	case "libpq-prepared":
		return openSQL("postgres", true)
	}
	ctx := context.Background()
	pool, err := pgxpool.New(ctx, "default_query_exec_mode="+strings.TrimPrefix(setup, "pgx-"))
	if copies, _ := strconv.Atoi(os.Getenv("COPIES")); copies > 0 {
		return func(args ...any) scanner { return batch{pool, args, copies} }, err
	}
	return func(args ...any) scanner { return pool.QueryRow(ctx, insertSQL, args...) }, err
}

type batch struct {
	pool   *pgxpool.Pool
	args   []any
	copies int
}

// Scan sends the batch, and keeps the last result.
func (b batch) Scan(dest ...any) error {
	var queued pgx.Batch
	for range b.copies {
		queued.Queue(insertSQL, b.args...).QueryRow(func(row pgx.Row) error { return row.Scan(dest...) })
	}
	return b.pool.SendBatch(context.Background(), &queued).Close()
}

func openSQL(driver string, prepared bool) (queryFunc, error) {
	ctx := context.Background()
	db, err := sql.Open(driver, "")
	if err != nil {
		return nil, err
	}
	if !prepared {
		return func(args ...any) scanner { return db.QueryRowContext(ctx, insertSQL, args...) }, nil
	}
	stmt, err := db.PrepareContext(ctx, insertSQL)
	return func(args ...any) scanner { return stmt.QueryRowContext(ctx, args...) }, err
}

func parse(line string) ([]any, error) {
	f := strings.Split(line, "\t")
	seq, seqErr := strconv.Atoi(f[1])
	blob, blobErr := hex.DecodeString(f[4])
	kind := sql.NullString{String: f[2], Valid: f[2] != ""}
	tags := pq.StringArray(strings.Split(f[5], "|"))
	return []any{f[0], seq, kind, f[3], blob, tags}, errors.Join(seqErr, blobErr)
}

func sqlState(err error) string {
	var server interface{ SQLState() string }
	if errors.As(err, &server) {
		return server.SQLState()
	}
	return "-"
}
