package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/operate/check"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy/form"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

const (
	defaultsSQL = `SELECT pg_catalog.current_setting('default_transaction_isolation'), EXTRACT(epoch FROM pg_catalog.current_setting('statement_timeout')::interval);
SET statement_timeout = 0; COMMIT; `

	// nullsSQL returns a list of arguments for the prepared statement.
	nullsSQL = backend.Alike + `SELECT COALESCE('(' || string_agg('NULL', ',') || ')', '') FROM pg_prepared_statements, unnest(parameter_types) WHERE name = 'explained'`
)

// explainRead judges a statement as a convoy would. It returns nil unless that is a read, which the server accepts.
func (cmd *explainCommand) explainRead(ctx context.Context, p planner, login backend.Login) (*merge.Explanation, error) {
	f := convoy.FormOf(cmd.Statement, sqltext.Dialect{StandardStrings: true, UTF8: true})
	if f == nil || f.Summary.Count != 1 || f.Obstacle == form.NotARead {
		return nil, nil
	}
	held, err := p.pool.Acquire(ctx, pool.Request{Class: pool.Session, Login: login, Settings: cmd.settings()})
	if err != nil {
		return nil, err
	}
	defer held.Discard()
	conn := held.Conn
	if err := conn.Configure(ctx, cmd.settings()); err != nil {
		return nil, err
	}
	rows, err := conn.Script(ctx, defaultsSQL+"BEGIN READ ONLY; PREPARE explained AS "+cmd.Statement+"\n; ROLLBACK; "+nullsSQL)
	if _, refused := wire.Refusal(err); refused { // the merge engine says why
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if len(rows) != 2 {
		return nil, backend.ErrShape
	}
	level := rows[0][0]
	timeout, _ := time.ParseDuration(rows[0][1] + "s")
	_, err = conn.Script(ctx, "BEGIN READ ONLY; EXPLAIN EXECUTE explained "+rows[1][0])
	if e, refused := wire.Refusal(err); refused && e.Code == "42501" { // any other refusal may be of the nulls
		return &merge.Explanation{Causes: []*plan.Refusal{{Reason: "the server refuses it: " + e.Message}}}, nil
	}
	if _, err := conn.Script(ctx, "ROLLBACK"); err != nil {
		return nil, err
	}
	var prover plain.Prover
	prover.Vouch(cmd.Session.PlainFunctions)
	verdicts := []*plain.Verdict{prover.Prove(&f.Claim, nil, func() []string { return []string{plain.Unknown} })}
	_, _ = prover.Refresh(check.Asker(ctx, conn), 0, verdicts) // what it cannot settle is an obstacle
	switch why := cmp.Or(convoy.Obstacle(cmd.Session.Convoy, p.engine.MergingOff(), f, verdicts[0]), convoy.SettingsObstacle(level, timeout, verdicts[0])); {
	case f.Obstacle == "" && verdicts[0].Kinds.Has(plain.Writes): // a call
		return nil, nil
	case why != "":
		return &merge.Explanation{Causes: []*plan.Refusal{{Reason: why}}}, nil
	}
	limit := fmt.Sprintf("It shares a read-only transaction while %d reads of its role and settings are under way, unless it is slow or its result is large.", cmd.Session.Convoy.From)
	return &merge.Explanation{Limits: []string{limit}}, nil
}
