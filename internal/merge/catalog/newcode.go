package catalog

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
)

// Reread reads a table anew, without its expressions' texts and so without its lock.
func Reread(query Query, t *Table) (*Table, error) {
	return readTable(query, "0"+strconv.Itoa(int(t.OID)))
}

// RunsNoMoreThan reports whether a write to t can reach no function or type that is not built in, unless it could before.
func (t *Table) RunsNoMoreThan(old *Table) bool {
	known := old.reaches()
	isNew := func(oid uint32) bool { return oid >= FirstUserOID && !slices.Contains(known, oid) }
	unclear := func(e Expression) bool { return e.Unknown != "" || e.Subquery || e.RowOperator || e.Styled }
	same := func(a, b Trigger) bool { return a.Function == b.Function && a.Events == b.Events }
	return t.QualifiedName() == old.QualifiedName() && len(t.Obstacles) == 0 && slices.EqualFunc(t.Triggers, old.Triggers, same) &&
		reflect.DeepEqual(t.Planned, old.Planned) && !slices.ContainsFunc(t.Expressions, unclear) && !slices.ContainsFunc(t.reaches(), isNew)
}

// NewCallsAreTame returns a condition that no built-in function which t has gained can leave anything in a session.
func (t *Table) NewCallsAreTame(old *Table) string {
	known, oids := old.reaches(), []byte("0")
	for _, oid := range t.reaches() {
		if !slices.Contains(known, oid) {
			oids = fmt.Append(oids, ",", oid)
		}
	}
	return fmt.Sprintf(`NOT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.=) ANY ('{%s}')
  AND (provolatile OPERATOR(pg_catalog.=) 'v' OR proparallel OPERATOR(pg_catalog.<>) 's') AND proname OPERATOR(pg_catalog.!~) '%s')`, oids, freshFunctions)
}

// reaches lists its columns' types, and what its expressions call or cast to.
func (t *Table) reaches() (oids []uint32) {
	for _, c := range t.Columns {
		oids = append(oids, c.Type)
	}
	for _, e := range t.Expressions {
		oids = slices.Concat(oids, e.Calls, e.Casts)
	}
	return oids
}
