package flush

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A row runs under the zone and styles that its client was last told. So it would not follow a reload, as the client's own
// backend would. A transaction tests for that first, and leaves its rows to their sessions.

// Defaults says which of those a row's client takes from the server's configuration.
type Defaults struct {
	Followed settings.Followed
	Loaded   int64 // the client has been told of all reloads up to this value of backend.LoadedSQL
}

// sameDefaults takes a Loaded, and arrays of names and of the values that were told, where an empty one stands for the backend's.
// An empty name comes first, so that even a failure brings the news of the reload. Each setting is left as it was.
var sameDefaults = Statement{
	SQL: `SELECT ` + backend.LoadedSQL + ` FROM ROWS FROM (pg_catalog.unnest($2), pg_catalog.unnest($3)) followed (name, told)
WHERE ` + backend.LoadedSQL + ` OPERATOR(pg_catalog.>) $1 AND CASE WHEN pg_catalog.texteq(name, '') THEN true
  ELSE pg_catalog.set_config(name, (ARRAY[pg_catalog.current_setting(name), (` + failUnless(
		`pg_catalog.texteq(CASE WHEN pg_catalog.texteq(told, '') THEN pg_catalog.current_setting(name) ELSE told END, pg_catalog.set_config(name, NULL, true))`,
		"a reload has changed a default, so these rows will run by themselves") + `)::pg_catalog.text])[1], true) IS NOT NULL END`,
	Params: []uint32{pgtype.Int8OID, pgtype.TextArrayOID, pgtype.TextArrayOID},
}

// testDefaults queues that test.
func (p *program) testDefaults(rows ...*Row) {
	type kind struct {
		settings.Followed
		Style
	}
	loaded, kinds := int64(math.MaxInt64), make([]kind, 0, 8)
	for _, r := range rows {
		if d := r.Own.Defaults; d.Followed != 0 {
			if loaded = min(loaded, d.Loaded); !slices.Contains(kinds, kind{d.Followed, r.Style}) {
				kinds = append(kinds, kind{d.Followed, r.Style})
			}
		}
	}
	if len(kinds) == 0 {
		return
	}
	names, told := append(make([]string, 0, 16), ""), append(make([]string, 0, 16), "")
	for _, k := range kinds {
		for _, name := range k.Names() {
			if i := slices.Index(names, name); i < 0 || told[i] != k.value(name) {
				names, told = append(names, name), append(told, k.value(name))
			}
		}
	}
	p.query(&sameDefaults, step{role: forDefaults, onRow: readReload}, binary.BigEndian.AppendUint64(nil, uint64(loaded)), textArray(names), textArray(told))
}

func textArray(items []string) []byte {
	dst, mark := value.BeginArray(make([]byte, 0, 128), pgtype.TextOID)
	for _, item := range items {
		dst = append(appendInt32(dst, len(item)), item...)
	}
	return value.EndArray(dst, mark, len(items))[4:] // without its length
}

func readReload(p *program, _ *step) error {
	if len(p.values) != 1 || len(p.values[0]) != 8 {
		return errMismatch
	}
	p.backend.noteLoaded(p.values[0])
	return nil
}

// noteLoaded passes on the news of a reload, which the rows' clients must get with their answers.
func (b *Backend) noteLoaded(value []byte) {
	if loaded := int64(binary.BigEndian.Uint64(value)); loaded != b.loaded {
		if b.loaded = loaded; b.conn.NoteLoaded != nil {
			b.conn.NoteLoaded(loaded)
		}
	}
}
