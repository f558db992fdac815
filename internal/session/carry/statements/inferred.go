package statements

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Until its Sync a Parse holds its tables, so directly the types that it has inferred are still the columns' at each Bind.
// Through a node a migration may come between. A value must then not pass through the old type, which may drop its zone or its digits.

// HasUnheldTypes reports whether st's Parse is of the present transaction, and has inferred a type.
func (c *Client) HasUnheldTypes(st *prepared.Statement) bool {
	return c.IsNew(st) && st.Desc != nil && st.Source == nil && !slices.Equal(st.Desc.Params, st.Declared)
}

// followsParse reports whether nothing has run since st's Parse, in its transaction. Otherwise a change may be the client's own.
func (c *Carrier) followsParse(st *prepared.Statement) bool {
	return c.client.IsNew(st) && c.Line.Txn.Idle() && !c.Line.Bound
}

// inferAgain returns the types that such a statement's Parse would find now, if it has held no lock on this backend, and otherwise nil.
// It asks once in a request, and so takes the locks for all of that request's Binds.
func (c *Carrier) inferAgain(st *prepared.Statement) ([]uint32, error) {
	l, r := c.Line, c.Request
	if st == nil || !c.client.HasUnheldTypes(st) || st.At > c.holder.Lease().Since || !c.summary(st).Plannable || c.Refuses() {
		return nil, nil
	} else if types, asked := r.inferred[st]; asked {
		return types, nil
	}
	l.Drop(relay.OwnName)
	l.Parse(relay.OwnName, st.SQL, st.Declared, relay.Hidden())
	l.Describe(wire.KindStatement, relay.OwnName, relay.Op{Hidden: true, Learns: true})
	l.Drop(relay.OwnName)
	r.locks = true
	if err := l.CatchUp(); err != nil {
		return nil, err
	}
	put(&r.inferred, st, slices.Clone(l.Answer.Params))
	return r.inferred[st], nil
}

// giveRetyped is Give for a statement for which those are others than its client was told. It reports whether st is one.
func (c *Carrier) giveRetyped(b *wire.Bind, name []byte, st *prepared.Statement) (bool, error) {
	now, err := c.inferAgain(st)
	if now == nil || slices.Equal(now, st.Desc.Params) || len(b.Params) != len(now) || !b.ParamFormats.Fits(len(b.Params)) {
		return false, err
	}
	told, types := st.Desc, slices.Clone(now)
	// After a change of the client's own, the old types hold. The node cannot tell that from another's, so both readings must agree.
	mayBeOwn := c.Line.Bound && (c.Reach.Kinds.Has(plain.Definitions) || st.Lookup != c.client.lookup())
	for i, old := range told.Params {
		if types[i] == old || b.Params[i] == nil || b.ParamFormats.At(i) != wire.Binary && !mayBeOwn {
			continue
		} else if !convertsWhole(old, types[i]) {
			return true, c.refuse(errMigrated(fmt.Sprint("the type of parameter $", i+1)))
		}
		types[i] = old
	}
	st.Desc = &merge.Description{Params: types, Fields: told.Fields}
	c.outdateCopy(name, st)
	err = c.Give(name, st)
	st.Desc = told
	c.outdateCopy(name, st) // later transactions have the types that the client was told
	return true, err
}

// errMigrated lacks the routine by which drivers know to try again unseen.
func errMigrated(what string) *wire.Error {
	e := wire.Errorf("0A000", "a migration has changed %s since the statement was described", what)
	e.Hint = "The statement has not run. Prepare it again."
	return e
}

// convertsWhole reports whether a value of one type means the same in another, or else is refused there.
func convertsWhole(from, to uint32) bool {
	within := func(types ...uint32) bool { return slices.Contains(types, from) && slices.Contains(types, to) }
	return within(pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID) || within(pgtype.TextOID, pgtype.VarcharOID)
}
