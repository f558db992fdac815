package catalog

import "strconv"

const hypertableSQL = `SELECT EXISTS (
  SELECT FROM timescaledb_information.hypertables, pg_catalog.pg_class c, pg_catalog.pg_namespace n
  WHERE c.oid = $1::pg_catalog.oid AND n.oid = c.relnamespace AND hypertable_schema = n.nspname AND hypertable_name = c.relname)`

// vetHypertable adds an obstacle if t is a hypertable of TimescaleDB. Its rows go
// to chunks that the insert itself creates, so they cannot be vetted beforehand.
func vetHypertable(query Query, t *Table) error {
	is, err := query(hypertableSQL, strconv.Itoa(int(t.OID)))
	if string(is) == "t" {
		t.Obstacles = append(t.Obstacles, t.Name+" is a TimescaleDB hypertable")
	}
	return err
}
