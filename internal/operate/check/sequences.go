package check

import (
	"context"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// cachedSQL lists up to ten cached sequences that are narrower than bigint, the largest cache first, with how many there are.
const cachedSQL = `
SELECT (pg_catalog.pg_identify_object('pg_catalog.pg_class'::pg_catalog.regclass, seqrelid, 0)).identity,
	seqtypid::pg_catalog.regtype, seqcache, pg_catalog.count(*) OVER ()
FROM pg_catalog.pg_sequence WHERE seqcache > 1 AND seqtypid <> 'pg_catalog.int8'::pg_catalog.regtype ORDER BY 3 DESC, 1 LIMIT 10`

// cachedSequences names sequences that would run out early. A backend drops its cached values
// between clients, so that none can read another's, and each transaction then uses up a whole cache.
func cachedSequences(ctx context.Context, conn *backend.Conn, database string) (findings []Finding, err error) {
	const s subject = "sequences"
	rows, err := conn.Query(ctx, cachedSQL)
	for _, row := range rows {
		findings = append(findings, s.is(Warning, "in database %q, each transaction may use up %s values of the %s sequence %s; run ALTER SEQUENCE %[4]s CACHE 1",
			database, row[2], row[1], row[0]))
	}
	if len(rows) > 0 && rows[0][3] != strconv.Itoa(len(rows)) {
		findings = append(findings, s.is(Warning, "database %q has %s such sequences in all", database, rows[0][3]))
	}
	return findings, err
}
