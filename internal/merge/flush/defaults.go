package flush

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A flush's backend is given the zone and styles that its clients were last told, since their plans rest on those. So it
// would not follow a reload, as the clients' own backends would. A transaction tests for that first, and leaves its rows to their sessions.

// Defaults says which of those a row's client takes from the server's configuration.
type Defaults struct {
	Followed settings.Followed
	Loaded   int64 // the client has been told of all reloads up to this value of backend.LoadedSQL
}

// sameDefaults takes a Loaded, and a list of names. An empty name comes first, so that even a failure brings the news of the reload.
var sameDefaults = Statement{
	SQL: `SELECT ` + backend.LoadedSQL + ` FROM pg_catalog.string_to_table($2, ',') name WHERE ` + backend.LoadedSQL + ` OPERATOR(pg_catalog.>) $1 AND ` + failUnless(
		`CASE WHEN pg_catalog.texteq(name, '') THEN true ELSE pg_catalog.texteq(pg_catalog.current_setting(name), pg_catalog.set_config(name, NULL, true)) END`,
		"a reload has changed a default, so these rows will run by themselves"),
	Params: []uint32{pgtype.Int8OID, pgtype.TextOID},
}

// testDefaults queues that test.
func (p *program) testDefaults(rows ...*Row) {
	all := Defaults{Loaded: math.MaxInt64}
	for _, r := range rows {
		if d := r.Own.Defaults; d.Followed != 0 {
			all = Defaults{all.Followed | d.Followed, min(all.Loaded, d.Loaded)}
		}
	}
	if all.Followed != 0 {
		names := "," + strings.Join(all.Followed.Names(), ",")
		p.query(&sameDefaults, step{role: forDefaults, onRow: readReload}, binary.BigEndian.AppendUint64(nil, uint64(all.Loaded)), []byte(names))
	}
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
	if loaded := int64(binary.BigEndian.Uint64(value)); loaded != b.loaded && b.conn.NoteLoaded != nil {
		b.loaded = loaded
		b.conn.NoteLoaded(loaded)
	}
}
