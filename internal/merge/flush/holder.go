package flush

import (
	"bytes"
	"encoding/json"
	"regexp"

	"github.com/cespare/xxhash/v2"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Holder has hashes of one version of a table's row, and of the transactions that have last locked it. Zero is unknown.
type Holder struct{ Row, Lockers uint64 }

// awaitedRow finds that row in the context of a wait. Not all of the server's languages spell it so.
var awaitedRow = regexp.MustCompile(`^[^\n"]*(\(\d+,\d+\))[^\n"]*"([^\n]+)"(\n|$)`)

// holderSQL takes a list of relations, a row's place and its table's name. It gives nothing unless just one has that name, and the role sees the row.
const holderSQL = `WITH named AS (
  SELECT oid, relkind, relnamespace FROM pg_catalog.pg_class WHERE oid = ANY (($1::json->>0)::oid[]) AND relname = $1::json->>2
)
SELECT oid || NULLIF(pg_catalog.query_to_xml(
  pg_catalog.format('SELECT ctid, xmin, xmax FROM ONLY %s WHERE ctid = %L', oid::regclass, $1::json->>1), false, true, '')::text, '')
FROM named WHERE (SELECT pg_catalog.count(*) FROM named) = 1 AND relkind = 'r' AND NOT pg_catalog.row_security_active(oid)
  AND pg_catalog.has_table_privilege(oid, 'SELECT') AND pg_catalog.has_schema_privilege(relnamespace, 'USAGE')`

// findHolder follows the end of a wait by a statement on t.
func (b *Backend) findHolder(t *Table, err error) Holder {
	e, refused := wire.Refusal(err)
	if !refused || b.lost || !t.facts.RunsQueries {
		return Holder{}
	}
	found := awaitedRow.FindStringSubmatch(e.Where)
	if found == nil {
		return Holder{}
	}
	param, _ := json.Marshal([]string{t.facts.RelationList(), found[1], found[2]}) // of strings
	row, _ := b.Query(holderSQL, string(param))
	if version, lockers, seen := bytes.Cut(row, []byte("<xmax>")); seen {
		return Holder{xxhash.Sum64(version), xxhash.Sum64(lockers)}
	}
	return Holder{}
}
