package catalog

import (
	"slices"
	"strconv"
)

const boundsSQL = `SELECT pg_catalog.string_agg(coalesce(pg_catalog.pg_get_partition_constraintdef(relid), 'true'), ' OR ' ORDER BY relid DESC)
FROM pg_catalog.pg_partition_tree($1::pg_catalog.oid) WHERE isleaf`

// Past this many partitions, testing a row against each costs more than an abort now and then.
const maxBounds = 256

// ReadBounds returns a condition that holds for the rows that have a partition
// in t, or nothing if there is no need for one or it would be too long. Unlike
// ReadTable, it waits for the lock of every partition.
func ReadBounds(query Query, t *Table) (string, error) {
	if len(t.Members) > maxBounds || !t.Partitioned && !t.Partition || slices.ContainsFunc(t.Expressions, Expression.KeepsStyle) { // reading them would keep it too
		return "", nil
	}
	text, err := query(boundsSQL, strconv.Itoa(int(t.OID)))
	return string(text), err
}
