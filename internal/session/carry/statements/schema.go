package statements

import (
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// Unreadable code may make a temporary table and execute a statement, with no gate between the two. The statement finds that table
// only if its session has got a temporary schema since its last use. So each copy must be on the same side of that moment as the client's own would be.

// MakeSchemaSQL has a row once the backend has a temporary schema. It makes one if the role may, and leaves the path as it was.
const MakeSchemaSQL = `SELECT pg_catalog.set_config('search_path', path, true) FROM (SELECT pg_catalog.current_setting('search_path') OFFSET 0) old (path)
WHERE CASE WHEN pg_catalog.pg_is_in_recovery() OR NOT pg_catalog.has_database_privilege(pg_catalog.current_database(), 'TEMP') THEN false
WHEN pg_catalog.set_config('search_path', pg_catalog.concat('pg_temp', pg_catalog.left(path, 0)), true) IS NOT NULL THEN pg_catalog.current_schema() IS NOT NULL END`

// LacksSchema reports whether the client has had a temporary schema that its backend may lack.
func (c *Carrier) LacksSchema() bool {
	return c.client.HadTemporary && !c.holder.Lease().HasSchema && !c.isOwnBackend()
}

// NeedsSchema reports whether the backend must get that ahead of a statement.
func (c *Carrier) NeedsSchema(v *plain.Verdict) bool {
	return v.Level == plain.Owner && c.LacksSchema() && c.SeesAll(v)
}

// giveSchema is for such a statement if its transaction has begun. A rollback takes the schema back, so it counts only for this one.
func (c *Carrier) giveSchema() error {
	for name, st := range c.client.Named {
		if st.Native {
			if err := c.takeOver(name.Bytes(), st); err != nil {
				return err
			}
		}
	}
	rows, err := c.ask(MakeSchemaSQL, c.MayRunApart())
	if len(rows) > 0 {
		c.OutdateCopies()
	}
	return err
}

// OutdateCopies follows the making of that schema, by which the server would read each copy anew.
func (c *Carrier) OutdateCopies() {
	for _, st := range c.client.Named {
		if st.Beside.HasSchema() {
			c.outdate(st)
		}
	}
}

func (c *Carrier) outdate(st *prepared.Statement) {
	if c.client.Copy(st) > prepared.StandIn && !st.Native && !st.Frozen() {
		c.client.SetCopy(st, prepared.StandIn)
	}
}

// hasLostItsPlan reports whether the client has got its temporary schema since a statement's last use, or dropped an object there that it may name.
func (c *Carrier) hasLostItsPlan(st *prepared.Statement) bool {
	if now := c.client.Temporaries; st.Beside.HasSchema() && st.Beside != now {
		gone := now.Lacks(classify.UnqualifiedNames(st.SQL, c.dialect()))
		return len(st.Beside.Lacks(gone)) < len(gone)
	}
	return !st.Beside.HasSchema()
}

// lendUnused lends those statements, and has the server read them anew at their use.
func (c *Carrier) lendUnused(lend func(classify.Name, *prepared.Statement) error) error {
	if err := c.readTemporaries(); err != nil || !c.client.Temporaries.HasSchema() {
		return err
	}
	unused := map[*prepared.Statement]bool{}
	for name, st := range c.client.Named {
		if c.summary(st).Plannable && !c.isLent(name, st) && c.hasLostItsPlan(st) {
			unused[st] = true
			if err := lend(name, st); err != nil {
				return err
			}
		}
	}
	if len(unused) == 0 {
		return nil
	}
	_, err := c.ask("DISCARD PLANS", c.MayRunApart())
	for _, st := range c.client.Named {
		if !unused[st] && st.Beside.HasSchema() {
			c.outdate(st)
		}
	}
	return err
}
