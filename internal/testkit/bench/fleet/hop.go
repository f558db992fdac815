package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/echo"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// After the load, its two hops are measured by themselves, at the same rate. The clients send their
// statements to servers that answer at once, one on each proxy's machine, and those send the database
// messages of a batch's size.
const (
	hopWarmUp    = 4 * time.Second
	hopBatchRows = 100
	hopBackends  = 4 // on each machine
)

func (p *Plan) hopStart() time.Time { return p.end().Add(settle + p.Lead) }

// last returns when the last measurement ends.
func (p *Plan) last() time.Time {
	if len(p.Echo) == 0 {
		return p.end()
	}
	return p.hopStart().Add(hopWarmUp + p.HopTime)
}

// Hop runs on the machine of the given one of the plan's echo addresses, and leaves its record in the database.
func Hop(ctx context.Context, p Plan, node int) error {
	w, err := p.workload()
	if err != nil {
		return err
	}
	if node < 0 || node >= len(p.Echo) {
		return fmt.Errorf("--node must be below %d, the number of --echo addresses", len(p.Echo))
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", p.Echo[node])
	if err != nil {
		return err
	}
	var server errgroup.Group
	serving, stop := context.WithDeadline(ctx, p.last().Add(2*settle))
	defer stop()
	server.Go(func() error { return echo.Serve(serving, listener) })
	log, err := p.sendBatches(ctx, w)
	if err = errors.Join(err, server.Wait()); err != nil {
		return err
	}
	return p.deliver(ctx, node, map[part]*record.Log{databaseHop: log})
}

// sendBatches times this machine's share of the round trips that the load's batches would make.
func (p *Plan) sendBatches(ctx context.Context, w *workload.Workload) (*record.Log, error) {
	if err := load.Sleep(ctx, time.Until(p.hopStart())-p.Lead/2); err != nil {
		return nil, err
	}
	log := &record.Log{Start: p.hopStart(), End: hopWarmUp + p.HopTime, Clients: make([]record.Client, hopBackends)}
	gap := time.Duration(float64(time.Second) * hopBatchRows * hopBackends * float64(len(p.Echo)) / p.Load.Rate)
	batch := make([]byte, hopBatchRows*(w.Payload+50))
	group, ctx := errgroup.WithContext(ctx)
	for i := range log.Clients {
		group.Go(func() error {
			return workload.WithConn(ctx, p.Database, func(conn *pgx.Conn) error {
				c := &log.Clients[i]
				for due := gap * time.Duration(i) / hopBackends; due < log.End && time.Since(log.Start) < log.End; due += gap {
					if err := load.Sleep(ctx, due-time.Since(log.Start)); err != nil {
						return err
					}
					sent := time.Since(log.Start).Truncate(time.Microsecond)
					if _, err := conn.Exec(ctx, "SELECT octet_length($1::bytea)", batch); err != nil {
						return err
					}
					c.Attempts = append(c.Attempts, record.Attempt{Due: sent, Sent: sent, Done: time.Since(log.Start)})
				}
				return nil
			})
		})
	}
	return log, group.Wait()
}

func (p *Plan) summarizeHops(r *Result, logs map[part][]*record.Log) error {
	if len(p.Echo) == 0 {
		return nil
	}
	if len(logs[clientHop]) < p.loaded() || len(logs[databaseHop]) < len(p.Echo) {
		return fmt.Errorf("the hops were measured by only %d load machines and %d proxy machines", len(logs[clientHop]), len(logs[databaseHop]))
	}
	r.ClientHop = record.SummarizeAll(logs[clientHop], hopWarmUp, hopWarmUp+p.HopTime, nil, nil)
	r.DatabaseHop = record.SummarizeAll(logs[databaseHop], hopWarmUp, hopWarmUp+p.HopTime, nil, nil)
	return nil
}
