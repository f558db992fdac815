package hint

import (
	"cmp"
	"encoding/hex"

	"pgcarpool/internal/session/classify"
)

// declaringSQL has a row with the version of all PL/pgSQL functions and, unless that is $1, the source of each that may have variables.
const declaringSQL = `WITH functions AS NOT MATERIALIZED (
  SELECT oid, xmin, prosrc FROM pg_proc WHERE oid >= 16384 AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
  AND pronamespace <> pg_my_temp_schema() AND NOT pg_is_other_temp_schema(pronamespace)),
version AS (SELECT concat(count(*), ' ', sum(hashint8(oid::int8 * 65599 + xmin::text::int8))) FROM functions)
SELECT 'version', * FROM version
UNION ALL
SELECT DISTINCT 'source', encode(convert_to(prosrc, 'UTF8'), 'hex') FROM functions WHERE (TABLE version) <> $1 AND prosrc COLLATE "C" ~* 'declare'`

// declarations is the types of the variables of all a database's functions.
type declarations struct {
	classify.Footprint
	version string
}

// KeepsTypes reports whether the database has any function after which a backend keeps a type that may be wrong for a
// later client. Code that cannot be followed may have called it.
func (c *Catalog) KeepsTypes(ask Ask, path Path) (bool, error) {
	d, err := c.declarations(ask)
	if err != nil {
		return false, err
	} else if d.Effects.Has(classify.KeepsTypes) {
		return true, nil
	}
	if err := c.Refresh(ask, &d.Footprint, path, Now()); err != nil {
		return false, err
	}
	var r Reach
	c.Widen(&d.Footprint, path, &r)
	return r.Effects.Has(classify.KeepsTypes) || r.Size() == maxReached || !r.Complete(0), nil
}

func (c *Catalog) declarations(ask Ask) (*declarations, error) {
	last, next := cmp.Or(c.declared.Load(), new(declarations)), new(declarations)
	rows, err := ask(declaringSQL, last.version)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if row[0] == "version" {
			next.version = row[1]
		} else if source, err := hex.DecodeString(row[1]); err == nil {
			next.AddDeclarations(source, sourceDialect)
		} else {
			return nil, errShape
		}
	}
	if next.version == last.version {
		return last, nil
	}
	c.declared.Store(next)
	return next, nil
}

// proceduralSQL finds a function in a language that is not built in. Every role may read pg_depend.
const proceduralSQL = `SELECT FROM pg_depend WHERE refclassid = 'pg_language'::regclass AND classid = 'pg_proc'::regclass AND objid >= 16384 LIMIT 1`

// HasProcedural stands in for KeepsTypes where definitions cannot be read. It reports whether any function may have variables.
func HasProcedural(ask Ask) bool {
	rows, err := ask(proceduralSQL)
	return err != nil || len(rows) > 0
}
