package main

import (
	"context"
	"fmt"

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
	if _, err := conn.Script(ctx, "BEGIN READ ONLY; PREPARE explained AS "+cmd.Statement+"\n; ROLLBACK"); err != nil {
		if _, refused := wire.Refusal(err); refused { // the merge engine says why
			return nil, nil
		}
		return nil, err
	}
	var prover plain.Prover
	prover.Vouch(cmd.Session.PlainFunctions)
	verdicts := []*plain.Verdict{prover.Prove(&f.Claim, nil, func() []string { return []string{plain.Unknown} })}
	_, _ = prover.Refresh(check.Asker(ctx, conn), 0, verdicts) // what it cannot settle is an obstacle
	switch why := convoy.Obstacle(cmd.Session.Convoy, p.engine.MergingOff(), f, verdicts[0]); {
	case f.Obstacle == "" && verdicts[0].Kinds.Has(plain.Writes): // a call
		return nil, nil
	case why != "":
		return &merge.Explanation{Causes: []*plan.Refusal{{Reason: why}}}, nil
	}
	limit := fmt.Sprintf("It shares a read-only transaction while %d reads of its role and settings are under way, unless it is slow or its result is large.", cmd.Session.Convoy.From)
	return &merge.Explanation{Limits: []string{limit}}, nil
}
