package statements

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// Two kinds of statement outlive ADD COLUMN on a connection of their own, where a new copy would have another result.

// runAsDescribed deals with an INSERT .. RETURNING * whose table has gained columns between its Parse and its Bind.
// Directly the Parse would have held the table's lock, and the insert would have come first. An insert that may merge
// has no backend to hold that, so it returns just the columns that it would have then. It reports whether it could.
func (c *Carrier) runAsDescribed(name []byte, st *prepared.Statement, now []wire.Field) bool {
	then := st.Desc.Fields
	if !c.followsParse(st) || !c.client.Env.ASCIISafe || c.Rewrites(st) || len(now) < len(then) || !prepared.SameResult(then, now[:len(then)]) {
		return false
	}
	var columns []string
	for _, f := range then {
		columns = append(columns, f.Name)
	}
	sql := sqltext.SpellOutStar(st.SQL, c.dialect(), columns)
	if sql != nil {
		c.parseAgain(name, st, sql, prepared.StandIn, nil)
	}
	return sql != nil
}

// keepColumns deals with SELECT * FROM f(). That depends on the function, and not on the type of its rows. So it keeps its columns when
// that type gains or renames one, until something else ends its plan. It reports whether it could give the copy the old result.
func (c *Carrier) keepColumns(name []byte, st *prepared.Statement, now []wire.Field) bool {
	q := sqltext.ReadStarQuery(st.SQL, c.dialect())
	if q == nil || !slices.ContainsFunc(now, func(f wire.Field) bool { return f.Table == 0 }) || !c.mayHaveItsPlan(st) {
		return false
	}
	names := c.oldNames(st, q, now)
	if names == nil {
		return false
	}
	for i, old := range names {
		if old != now[i].Name && (slices.Contains(q.Names, old) || slices.Contains(q.Names, now[i].Name)) { // that word now means something else
			return false
		}
	}
	head, tail, end := q.Keeping(names)
	e := carry.Edit(st.SQL[:end], c.dialect().UTF8)
	e.Add(head)
	e.CopyTo(end)
	e.Add(tail)
	sql, edits := e.Finish()
	defer c.asBefore(st)()
	c.parseAgain(name, st, sql, prepared.StandIn, edits)
	c.Line.Answer.Fields = st.Desc.Fields
	return true
}

// mayHaveItsPlan reports whether the client has done nothing that ends a statement's plan, and its text can be edited.
func (c *Carrier) mayHaveItsPlan(st *prepared.Statement) bool {
	all := c.client
	return st.Lookup == all.lookup() && !strings.Contains(st.Lookup.Local, plain.Unknown) && c.holder.Lease().Discarded <= st.At &&
		all.Env.ASCIISafe && all.lexesAlike(st) && !c.Rewrites(st) && !all.Catalog.Closed()
}

// oldNames is prepared.OldNames. The client's own backend may have an older snapshot, but no other may be had.
func (c *Carrier) oldNames(st *prepared.Statement, q *sqltext.StarQuery, now []wire.Field) (names []string) {
	aside, free := c.client.Catalog.Aside()
	asks := []catalog.Ask{c.askWithin, aside}
	if free {
		slices.Reverse(asks)
	}
	words, _ := json.Marshal(q)
	for _, ask := range asks {
		rows, _ := ask(prepared.RowTypesSQL, hex.EncodeToString(words), fmt.Sprint(time.Duration(plain.Now()-st.At).Seconds())) // without them it fails
		if names = prepared.OldNames(st.Desc.Fields, now, rows); names != nil || c.Line.Txn.Skipping() || c.Line.Signals.Cancelled() {
			break
		}
	}
	return names
}

// askWithin is a catalog.Ask on the client's backend, where a failure does its request no harm. A loss shows at the next exchange.
func (c *Carrier) askWithin(sql string, args ...string) ([][]string, error) {
	isolate := c.underSavepoint
	if c.MayRunApart() {
		isolate = c.apart
	} else if !c.inOpenBlock() {
		return nil, nil
	}
	for i, arg := range args {
		sql = strings.ReplaceAll(sql, "$"+strconv.Itoa(i+1), sqltext.QuoteLiteral(arg))
	}
	got, err := isolate(func() error {
		c.Line.Run(catalog.Shield()[1]) // the first is for a new transaction
		c.Line.Run(sql)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return got.rows, nil
}
