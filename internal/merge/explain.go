package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Explanation says whether a statement merges. It does if there are no Causes.
type Explanation struct {
	Causes []*plan.Refusal
	Limits []string // sentences on what keeps its batches small or slow
	SQL    string   // the merged statement, without its optional guards

	OwnStatement bool // its rows share only the commit
}

// Explain plans sql for a login and its settings. It writes nothing to the database.
func (e *Engine) Explain(ctx context.Context, login backend.Login, settings settings.Set, sql string) (x Explanation, err error) {
	profile, err := e.pool.Profile(ctx, login, settings)
	if err != nil {
		return x, err
	}
	if sqltext.HidesASCII(profile.Param("client_encoding")) {
		return x, x.add(&plan.Refusal{Reason: sqltext.ErrHiddenASCII.Error(), Hint: "Use UTF8."})
	}
	in := newScopes(login, settings, sqltext.DialectOf(profile.Param), e.config.Limits).plain.Value()
	err = e.withBackend(ctx, in, func(b *flush.Backend) error {
		if err := x.add(e.explainMembers(&x, b, in, []byte(sql))); err != nil {
			return err
		}
		// The table has causes of its own, even if the statement could not be read.
		verb, name := sqltext.TargetOf([]byte(sql), in.dialect)
		if name.Name == "" {
			return nil
		}
		table, err := catalog.ReadTable(b.Query, name)
		if err != nil {
			return x.add(err)
		}
		x.addCauses(plan.Obstacles(table.Obstacles)...)
		if len(x.Causes) > 0 && verb == sqltext.Inserts && len(table.Fired(catalog.OnInsert)) > 0 {
			x.addCauses(e.triggerCauses(b, in, name)...)
		}
		if e.switches.off(table) {
			x.addCauses(errOff)
		}
		return nil
	})
	return x, err
}

var errOff = &plan.Refusal{Reason: reasonOff, Hint: "Take it out of no-merge, or run ENABLE MERGING in the console."}

// triggerCauses returns those that a table's triggers give to any insert.
func (e *Engine) triggerCauses(b *flush.Backend, in scope, table sqltext.Name) []*plan.Refusal {
	var x Explanation
	_ = x.add(e.explainMembers(&x, b, in, []byte("INSERT INTO "+table.String()+" DEFAULT VALUES"))) // the statement has a cause already
	return slices.DeleteFunc(x.Causes, func(r *plan.Refusal) bool { return !strings.HasPrefix(r.Reason, plan.TriggerCause) })
}

// limitsOf says what a statement's functions mean for its batches.
func limitsOf(code *plan.Code) (limits []string) {
	if code.Notifies {
		limits = append(limits, "It notifies, so its rows share a commit only with each other, and pass through for a client that has used LISTEN.")
	}
	if len(code.Read) > 0 {
		limits = append(limits, "It looks rows up, so its rows share a commit only with each other.")
	}
	if code.Turn != 0 {
		limits = append(limits, "A function locks rows, so its batches take turns.")
	}
	if code.CustomPlans {
		limits = append(limits, "It gives values to a function in SQL, so each row is planned anew. One in PL/pgSQL would not need that.")
	}
	return limits
}

// explainMembers explains each row of a query, and the first in full.
func (e *Engine) explainMembers(x *Explanation, b *flush.Backend, in scope, sql []byte) error {
	var ms members
	if err := ms.split(&Request{SQL: sql}, in.dialect); err != nil {
		return err
	}
	var first *planned
	for _, member := range ms.list {
		p, err := e.explainForm(b, in, member.SQL)
		if err != nil {
			return err
		}
		first = cmp.Or(first, p)
		if err := vetMember(member, p.plan, first.plan, flush.ShapeKey(p.plan) == flush.ShapeKey(first.plan)); err != nil && len(ms.list) > 1 {
			return err
		}
	}
	if x.describe(first); len(ms.list) > 1 {
		x.Limits = append(x.Limits, fmt.Sprintf("Its %d rows merge as one unit, which shares a commit only with other units. The SQL is that for the first.", len(ms.list)))
	}
	return nil
}

func (e *Engine) explainForm(b *flush.Backend, in scope, sql []byte) (*planned, error) {
	var lifted sqltext.Lifted
	switch err := lifted.Lift(sql, in.dialect, false); {
	case errors.Is(err, sqltext.ErrNotInsert):
		return nil, &plan.Refusal{Reason: "the statement is not an INSERT, UPDATE or DELETE", Hint: "If it has one inside a WITH, send that by itself."}
	case err != nil:
		return nil, err
	case tooLong(&lifted):
		return nil, errTooLong
	}
	p, err := e.study(b, in, newForm(&lifted, nil, nil), e.now())
	if err != nil {
		return nil, err
	}
	if e.switches.off(p.plan.Table) {
		return nil, errOff
	}
	return p, vetWritable(b, p)
}

// vetWritable looks for what fails each row, but only when it runs.
func vetWritable(b *flush.Backend, p *planned) error {
	const hint = "Check the URL's role."
	switch readOnly, err := b.Evaluate("pg_catalog.current_setting('transaction_read_only')"); {
	case err != nil:
		return err
	case readOnly == "on":
		return &plan.Refusal{Reason: "transactions are read-only", Hint: hint}
	}
	for _, s := range p.plan.Sequences {
		isIdentity := func(c catalog.Column) bool {
			return c.Identity != "" && len(c.Sequences) == 1 && c.Sequences[0].OID == s.OID
		}
		if !s.Drawable && !slices.ContainsFunc(p.plan.Table.Columns, isIdentity) {
			return &plan.Refusal{Reason: "the role may not draw from a sequence that the row needs", Hint: hint}
		}
	}
	if err := b.TryRights(p.binding.Own, p.plan.OwnParams()); b.Lost() || wire.HasCode(err, codeNoRight) { // any other may come from the NULLs
		return err
	}
	return nil
}

func (x *Explanation) describe(p *planned) {
	x.SQL = p.plan.SQL(plan.Variant{Returning: p.binding.FromServer()})
	if x.OwnStatement = p.plan.OwnOnly; x.OwnStatement {
		x.SQL, x.Limits = p.binding.Own, append(x.Limits, "Rows share a commit, but each needs a statement of its own.")
	}
	if p.plan.Code != nil {
		x.Limits = append(x.Limits, limitsOf(p.plan.Code)...)
	}
	if p.plan.ReadsSettings {
		x.Limits = append(x.Limits, "It may read custom settings, so only clients with the same values of those share a batch.")
	}
	if p.plan.Caches {
		x.Limits = append(x.Limits, "It draws from a sequence with a CACHE, whose rest is lost whenever another backend draws. CACHE 1 wastes nothing.")
	}
	if p.plan.OncePerKey {
		x.Limits = append(x.Limits, "It updates with a rounded or shared time, or notifies, so rows of one key commit one after another.")
	}
}

// add takes the causes in err, and returns err if it is of another kind.
func (x *Explanation) add(err error) error {
	r, ok := errors.AsType[*plan.Refusal](asRefusal(err))
	if !ok {
		return err
	}
	x.addCauses(r)
	x.addCauses(r.More...)
	return nil
}

func (x *Explanation) addCauses(causes ...*plan.Refusal) {
	for _, cause := range causes {
		if !slices.ContainsFunc(x.Causes, func(c *plan.Refusal) bool { return c.Reason == cause.Reason }) {
			x.Causes = append(x.Causes, cause)
		}
	}
}
