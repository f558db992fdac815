package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// ErrNoWrite refuses a statement that has nothing to gain from a shared commit.
var ErrNoWrite = &Refusal{Reason: "the function writes no table", Hint: "None is needed: such a statement waits for no commit."}

// buildCall plans a statement that only calls a function. Its Table stands for those that the function writes.
func (b *builder) buildCall() {
	p, name := &b.plan, b.Insert.Table
	p.Verb, p.OwnOnly, p.Guards = sqltext.Calls, true, GuardValues
	for _, f := range b.Fields {
		b.binding.Returned = append(b.binding.Returned, Returned{SQL: sqltext.QuoteIdent(f.Name), Type: f.Type})
	}
	returnsSet := false
	for _, f := range b.Names.Functions {
		switch {
		case f.Asked != name.Name:
		case f.Work == nil || f.Schema != b.Table.Schema:
			b.note(refuse("Write it in SQL or PL/pgSQL, and give it a name of its own.", "the name %s may stand for a function that cannot be read", f.Name))
		default:
			returnsSet = returnsSet || !f.Scalar
		}
	}
	if b.vetCode([]string{name.Name}, alone, "the statement"); len(b.refusals) > 0 {
		return
	}
	p.Code.Drops = returnsSet
	if p.target = name.String() + "(" + b.arguments() + ")"; b.Insert.Call.From {
		p.target = "* FROM " + p.target
	}
	p.target = boundedCall("SELECT "+p.target, returnsSet, b.Fields)
	b.planWithValues([]string{name.Name}, len(p.Slots) > 0)
}

// callWrites reports whether the function that a statement calls may write a table.
func (b *builder) callWrites() bool {
	return slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool {
		return f.Asked == b.Insert.Table.Name && f.Work != nil && (b.Table.OID != 0 || f.Work.Refusal.Why != "" && f.Work.Kinds.Has(plain.Writes|plain.Unseen))
	})
}

func (b *builder) arguments() string {
	var arguments []string
	for i, e := range b.Insert.Values {
		b.note(b.vetCalls(e, inTail))
		c := &column{Column: new(catalog.Column)}
		var err error
		c.sql, c.timed, err = b.expression(e, nil, &c.slots)
		if b.note(err); len(e.Sequences) > 0 || len(b.plan.witnesses) > 0 {
			b.note(refuse("Compute the value in the application, or in the function.", "an argument calls nextval, or has a branch with a parameter"))
		}
		c.timed = c.timed || b.callsClock(c, funcNames(e))
		argument := c.sql
		if name := b.Insert.Call.Names[i]; name != "" {
			argument = sqltext.QuoteIdent(name) + " => " + c.sql
		}
		b.row, arguments = append(b.row, c), append(arguments, argument)
	}
	return strings.Join(arguments, ", ")
}

// boundedCall makes a query fail, as width.go does, if it returns several rows or a very wide one.
func boundedCall(query string, returnsSet bool, fields []wire.Field) string {
	var excess []string
	if slices.ContainsFunc(fields, func(f wire.Field) bool { return f.Size < 0 }) {
		excess = append(excess, "pg_catalog.octet_length(pg_catalog.concat(r.*)) OPERATOR(pg_catalog.>) "+maxReturnedSQL)
	}
	if returnsSet {
		excess = append(excess, "(SELECT pg_catalog.count(*) FROM r) OPERATOR(pg_catalog.>) 1")
	}
	if excess == nil {
		return query
	}
	return fmt.Sprintf("WITH r AS MATERIALIZED (%s) SELECT * FROM r WHERE %s", query, failsIfWide(strings.Join(excess, " OR ")))
}
