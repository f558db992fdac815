package merge

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/value"
	"pgcarpool/internal/wire"
)

// planned is a form that merges.
type planned struct {
	identity    flush.Identity
	plan        *plan.Plan
	binding     *plan.Binding
	description *Description
	whole       *Description // with the lifted literals among its parameters
	// literalsParsed says that Parse itself reads some of its literals, and may refuse them.
	literalsParsed bool
}

// study asks the database about a form, and plans it. If the form does not
// merge the error is a *plan.Refusal. Any other error may pass.
func (e *Engine) study(ctx context.Context, s scope, f form) (*planned, error) {
	insert, err := sqltext.ParseInsert([]byte(f.sql))
	if err != nil {
		return nil, &plan.Refusal{Reason: err.Error()}
	}
	l, err := e.acquire(ctx, s)
	if err != nil {
		return nil, err
	}
	defer l.release()

	// The facts are read before and after, so that all in between belongs to them.
	facts, err := catalog.ReadTable(l.Query, insert.Table)
	if err != nil {
		return nil, asRefusal(err)
	}
	e.passed.found(s, insert.Table, facts.Schema)
	p, err := planOn(l.Backend, plan.Input{Insert: insert, ClientParams: f.clientParams, UTF8: s.dialect.UTF8, Table: facts}, f)
	if l.Lost() || isLockTimeout(err) {
		return nil, err
	}
	after, afterErr := catalog.ReadTable(l.Query, insert.Table)
	switch {
	case afterErr != nil:
		return nil, asRefusal(afterErr)
	case after.Fingerprint != facts.Fingerprint:
		return nil, catalog.ErrChanging
	}
	return p, asRefusal(err)
}

// planOn completes in with what the server says about f, and builds the plan.
func planOn(b *flush.Backend, in plan.Input, f form) (*planned, error) {
	own, err := describe(b, f)
	if err != nil {
		return nil, err
	}
	in.Params = own.Params
	p := &planned{whole: own, description: &Description{Params: own.Params[:f.clientParams], Fields: own.Fields}}
	for i := f.clientParams; i < len(own.Params); i++ {
		if f.declared[i] == 0 && !value.IsString(own.Params[i]) {
			p.literalsParsed = true
		}
	}
	p.identity.Name = in.Insert.Table
	if p.identity.Version, err = catalog.ReadVersion(b.Query, in.Table); err != nil {
		return nil, err
	}
	if in.Names, p.identity.Condition, err = resolve(b, plan.Ask(in.Insert, in.Params, in.Table)); err != nil {
		return nil, err
	}
	if p.identity.Condition != "" && in.Table.OneSnapshot {
		return nil, &plan.Refusal{
			Reason: "it depends on a domain, function, operator or enum label, whose change a REPEATABLE READ flush would not see",
			Hint:   "Use READ COMMITTED as the default isolation level.",
		}
	}
	if err := vetNeeds(b, f.needs); err != nil {
		return nil, err
	}
	conditions := slices.Concat([]string{p.identity.Condition}, f.needs.Conditions(), in.Table.SamePolicies())
	p.identity.Condition = strings.TrimPrefix(strings.Join(conditions, " AND "), " AND ")
	// Bounds only feed a guard, so a locked partition need not hold up the others' rows.
	in.Bounds, err = catalog.ReadBounds(b.Query, in.Table)
	if err != nil && !isLockTimeout(err) {
		return nil, err
	}
	if p.plan, p.binding, err = plan.Build(in); err != nil {
		return nil, err
	}
	if err := vetResult(b, p.plan, own.Fields, f.formats); err != nil {
		return nil, err
	}
	return p, nil
}

// vetNeeds checks the spellings that were lifted out of a form. The server never sees those, and a
// reload or another primary can make it refuse them, so each flush checks them too.
func vetNeeds(b *flush.Backend, needs sqltext.Needs) error {
	for _, need := range needs.Conditions() {
		switch holds, err := b.Evaluate(need); {
		case err != nil:
			return err
		case holds != "t":
			return &plan.Refusal{Reason: `the server does not accept the spelling of a literal, such as \' or 0xff`}
		}
	}
	return nil
}

// vetResult checks that the merged statement returns what the client's own would.
func vetResult(b *flush.Backend, p *plan.Plan, own []wire.Field, formats wire.Formats) error {
	merged, err := b.Describe(p.SQL(0), p.Params())
	switch {
	case err != nil:
		return err
	case len(merged.Fields) < len(own) || !sameResult(merged.Fields[:len(own)], own):
		return &plan.Refusal{Reason: "the merged statement would return other types"}
	case !formats.Fits(len(own)):
		return &plan.Refusal{Reason: "its result formats do not fit it"}
	}
	return nil
}

// resolve answers ask, and returns a condition under which the answer holds.
func resolve(b *flush.Backend, ask *catalog.Ask) (*catalog.Names, string, error) {
	names, err := catalog.Resolve(b.Query, ask)
	if err != nil {
		return nil, "", err
	}
	digest := names.Digest(ask)
	if digest == "" {
		return names, "", nil
	}
	before, err := b.Evaluate(digest)
	if err != nil {
		return nil, "", err
	}
	names, err = catalog.Resolve(b.Query, ask) // this answer is no older than the digest
	return names, digest + " = " + sqltext.QuoteLiteral(before), err
}

var paramInMessage = regexp.MustCompile(`\$(\d+)`)

// describe has the server parse a form. A string literal that is passed to a
// function such as concat has no type to infer, and the function reads it as text.
func describe(b *flush.Backend, f form) (*Description, error) {
	const codeIndeterminateType = "42P18"
	declared := slices.Clone(f.declared)
	for {
		d, err := b.Describe(f.sql, declared)
		e, ok := errors.AsType[*wire.Error](err)
		if !ok || e.Code != codeIndeterminateType || !paramInMessage.MatchString(e.Message) {
			return d, err
		}
		n, _ := strconv.Atoi(paramInMessage.FindStringSubmatch(e.Message)[1])
		if n <= f.clientParams || n > len(declared) || declared[n-1] != 0 {
			return d, err
		}
		declared[n-1] = pgtype.TextOID
	}
}

// asRefusal turns an error that would only come again into a refusal. The server's
// message could quote a value, so it stays out of the reason, which is reported widely.
func asRefusal(err error) error {
	if errors.Is(err, catalog.ErrNoTable) || errors.Is(err, catalog.ErrEncoding) {
		return &plan.Refusal{Reason: err.Error()}
	}
	if e, ok := errors.AsType[*wire.Error](err); ok && !isLockTimeout(e) {
		return &plan.Refusal{
			Reason: "the server does not accept it as it is (SQLSTATE " + e.Code + ")",
			Hint:   "The server says: " + e.Message,
		}
	}
	return err
}
