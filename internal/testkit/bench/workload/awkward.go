package workload

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// forms has every fixed form by its name.
var forms = func() map[string]*form {
	all := maps.Clone(basicForms)
	for _, more := range []map[string]*form{cliffForms, upsertForms, spellingForms, codeForms, keyedForms, unitForms} {
		maps.Copy(all, more)
	}
	return all
}()

var (
	literalDrivers = []string{"simple", "literal"}
	textDrivers    = []string{"text", "unnamed", "simple"}
)

// cliffForms are ordinary tables and statements on which a way of saving work can cost more than it saves.
var cliffForms = map[string]*form{
	"set-literal": reference(func(f *form) {
		f.setOwn("bigint", "$next", "{row}seq + 1")
		f.drivers = literalDrivers
	}),
	"where-literal": reference(func(f *form) {
		f.overwrite(" WHERE {name}.seq <= $seq", "")
		f.drivers = literalDrivers
	}),
	"returning-literal": reference(func(f *form) { f.returns, f.drivers = []string{"id, $seq::int AS seq"}, literalDrivers }),

	// The server accepts these rows, though a naive test of their constraints would not.
	"case-blind": reference(func(f *form) {
		f.before = []string{"CREATE COLLATION {schema}.blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"}
		f.add(column{name: "level", ddl: "text COLLATE {schema}.blind CHECK (level IN ('low', 'high'))", encoder: oneOf("LOW", "High")})
	}),
	"rounding": reference(func(f *form) {
		f.before = []string{"CREATE DOMAIN {schema}.cents AS numeric(5, 2)"}
		f.add(column{name: "ratio", ddl: "{schema}.cents CHECK (ratio <= 100)", bare: true, stored: "ratio + 0.0040",
			encoder: constant("100.0040", "\x00\x02\x00\x00\x00\x00\x00\x04\x00\x64\x00\x28")})
	}),
	"not-enforced": reference(func(f *form) {
		f.after, f.version = append(f.after, "ALTER TABLE {table} ADD CHECK (event_type = 'Retired') NOT ENFORCED"), 18
	}),
	"period": reference(func(f *form) {
		f.before, f.version = []string{"CREATE EXTENSION IF NOT EXISTS btree_gist SCHEMA {schema}"}, 18
		f.add(column{name: "valid", ddl: "int4range", encoder: constant("[1,2)", "\x02\x00\x00\x00\x04\x00\x00\x00\x01\x00\x00\x00\x04\x00\x00\x00\x02")})
		f.columns[0], f.parents, f.bad = lastingColumn, true, append(f.bad, BadParent)
		f.after = append(f.after, "CREATE TABLE {table}_periods AS SELECT id, int4range(0, 10) AS valid FROM {schema}.workflows",
			"ALTER TABLE {table}_periods ADD PRIMARY KEY (id, valid WITHOUT OVERLAPS)",
			"ALTER TABLE {table} ADD FOREIGN KEY (workflow_id, PERIOD valid) REFERENCES {table}_periods (id, PERIOD valid) NOT VALID")
	}),
	"char-parent": reference(func(f *form) {
		f.add(column{name: "code", ddl: "text", encoder: encodePaddedCode})
		f.bad = append(f.bad, BadParent)
		f.after = append(f.after, "CREATE TABLE {table}_codes AS SELECT generate_series(10, 99)::char(3) AS code",
			"ALTER TABLE {table}_codes ADD PRIMARY KEY (code)", "ALTER TABLE {table} ADD FOREIGN KEY (code) REFERENCES {table}_codes")
	}),

	"stale-statistics": reference(func(f *form) { // from when each workflow had one row
		f.after = append(f.after, "CREATE INDEX ON {table} (workflow_id)",
			"ALTER TABLE {table} SET (autovacuum_enabled = false), ALTER workflow_id SET (n_distinct = -1)", "ANALYZE {table}")
	}),
	"seg": reference(func(f *form) {
		f.before, f.drivers, f.textOnly = []string{"CREATE EXTENSION IF NOT EXISTS seg SCHEMA {schema}"}, textDrivers, true
		f.add(column{name: "span", ddl: "{schema}.seg", stored: "span::text", encoder: oneOf("1 .. 5", "2.5 .. 7")})
	}),
	"costly": reference(func(f *form) { // a row takes about 8 ms
		f.after = append(f.after, "ALTER TABLE {table} ADD CHECK (md5(repeat(event_type, 200000)) <> '') NOT VALID")
	}),
	"daily":     daily(8),
	"daily400":  daily(400),
	"daily480":  daily(480),
	"daily5000": daily(5000),
}

// upsertForms have values of their own in SET, as the libraries that they are named for send them.
var upsertForms = map[string]*form{
	"gorm":         stepCounter("{name}.hits + $step"),
	"ent":          stepCounter("COALESCE({name}.hits, 0) + $step"),
	"limiter":      stepCounter("CASE WHEN {name}.hits < $step THEN $step ELSE {name}.hits + $step END"),
	"drizzle":      reference(func(f *form) { f.setOwn("timestamptz", "$moment", "to_timestamp({row}seq + 946684800.0)") }),
	"sqlalchemy":   reference(func(f *form) { f.setOwn("numeric", "$exact::numeric(10, 2)", "{row}seq % 10000") }),
	"to-timestamp": reference(func(f *form) { f.setOwn("timestamptz", "to_timestamp($seconds)", "to_timestamp({row}seq + 0.5)") }),
}

// ownValues are values that a statement may have outside its row. Each follows from the row's seq.
var ownValues = []column{
	integerColumn("step", "", 8, func(*Row) int64 { return 1 }),
	integerColumn("next", "", 8, func(r *Row) int64 { return int64(r.Seq) + 1 }),
	{name: "exact", bare: true, encoder: encodeExact},
	{name: "seconds", bare: true, encoder: func(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
		return appendFloat(dst, float64(r.Seq)+0.5, f)
	}},
	{name: "moment", cast: "::timestamptz", encoder: func(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
		return appendTime(dst, int64(r.Seq), f)
	}},
}

// encodeExact writes the last four digits of a row's seq as a numeric.
func encodeExact(dst []byte, _ *Workload, r *Row, f wire.Format) []byte {
	if f == wire.Text {
		return strconv.AppendInt(dst, int64(r.Seq%10_000), 10)
	}
	dst = append(dst, 0, 1, 0, 0, 0, 0, 0, 0) // one group of digits, weight 0, positive, scale 0
	return binary.BigEndian.AppendUint16(dst, uint16(r.Seq%10_000))
}

// spellingForms are inserts that real drivers and schemas send, and that have a plainer equivalent.
var spellingForms = map[string]*form{
	"prisma": reference(qualified),
	"prisma-upsert": reference(func(f *form) {
		qualified(f)
		f.overwrite(" WHERE "+quotedTable+`."seq" = EXCLUDED."seq"`, "")
	}),
	"no-nulls": nullable(0),
	"nulls":    nullable(0.3),
	"sparse":   sparse(true),
	"dense":    sparse(false),
	"expressions": reference(func(f *form) {
		f.source = "VALUES ($workflow_id, COALESCE($seq::int, 0), NULLIF($event_type, ''), CASE WHEN $seq::int <> 0 THEN $payload::jsonb END)"
	}),
	"select":    reference(func(f *form) { f.source = "SELECT $workflow_id::uuid, $seq::int, $event_type::text, $payload::jsonb" }),
	"generated": generated("(payload ->> 'step')::int", ""),
	"function":  generated("{schema}.step_of(payload)", "LANGUAGE sql RETURN (p ->> 'step')::int"),
	"plpgsql":   generated("{schema}.step_of(payload)", "LANGUAGE plpgsql AS $$ BEGIN RETURN (p ->> 'step')::int; END $$"),
	"tenants":   reference(func(f *form) { f.settings = map[string]string{"app.tenant": "{client}"} }),
	"paths": reference(func(f *form) {
		f.target, f.settings = "{name}", map[string]string{"search_path": "tenant_{client}, {schema}"}
	}),
	"point": reference(func(f *form) {
		f.add(column{name: "place", ddl: "text", encoder: encodePoint})
		f.drivers = textDrivers
	}),
	"postgis": reference(func(f *form) {
		f.before, f.drivers, f.textOnly = []string{"CREATE EXTENSION IF NOT EXISTS postgis"}, textDrivers, true
		f.add(column{name: "place", ddl: "geometry(Point, 4326)", stored: "ST_AsEWKT(place)", encoder: encodePoint})
	}),
}

func (f *form) add(columns ...column) *form {
	f.columns = append(f.columns, columns...)
	return f
}

// overwrite makes the reference insert an upsert, whose SET ends in one way for a row and in another for a batch.
func (f *form) overwrite(row, batch string) {
	const set = "ON CONFLICT (workflow_id, seq) DO UPDATE SET event_type = EXCLUDED.event_type, payload = EXCLUDED.payload"
	f.conflict, f.bad, f.clause, f.batchClause = Overwrite, invalidKinds, set+row, set+batch
}

// setOwn makes the reference insert an upsert that also sets a column to a value from outside its row.
// The audit finds the row corrupted unless that equals an expression, in which {row} qualifies a column.
func (f *form) setOwn(ddl, value, equal string) {
	f.overwrite(", own = "+value, ", own = "+strings.ReplaceAll(equal, "{row}", "EXCLUDED."))
	f.after = append(f.after, "ALTER TABLE {table} ADD own "+ddl)
	f.columns[1].stored = "CASE WHEN own IS NULL OR own = " + strings.ReplaceAll(equal, "{row}", "") + " THEN seq END"
}

func stepCounter(sum string) *form {
	return reference(func(f *form) {
		counter(f)
		f.clause, f.batchClause = "ON CONFLICT (workflow_id) DO UPDATE SET hits = "+sum, f.clause
	})
}

func daily(days int) *form {
	return reference(func(f *form) {
		f.table, f.partitions = f.table+" PARTITION BY RANGE ("+timeColumn+")", dailyPartitions(days)
		f.after = []string{"ALTER TABLE {table} ADD PRIMARY KEY (id, " + timeColumn + ")", "CREATE INDEX ON {table} (workflow_id, seq)"}
		f.conflict, f.bad = NoKey, invalidKinds
	})
}

const quotedTable = `"{schema}"."{name}"`

func qualified(f *form) {
	f.target, f.returns = quotedTable, []string{quotedTable + `."id"`, quotedTable + `."id", ` + quotedTable + `."` + timeColumn + `"`, ""}
}

// nullable has 20 more columns, in which a share of the values is a literal NULL or DEFAULT.
func nullable(share float64) *form {
	return reference(func(f *form) {
		f.drivers = literalDrivers
		for i := range 20 {
			c := []column{countColumn, noteColumn}[i%2]
			c.name, c.salt, c.nulls, c.defaults = fmt.Sprint(c.name, i), uint64(i+1), share, i%4 == 0
			f.add(c)
		}
	})
}

// sparse has further columns that are often NULL, and whose clients may then leave them out.
func sparse(omits bool) *form {
	return reference(func(f *form) {
		f.spelling.omits = omits
		for i := range maxOmitted {
			c := []column{countColumn, noteColumn}[i%2]
			c.name, c.salt, c.nulls = fmt.Sprint(c.name, i), uint64(i+1), 0.4
			f.add(c)
		}
	})
}

// generated has an expression in a generated column and in an index. It may call a function with the given body.
func generated(expression, body string) *form {
	return reference(func(f *form) {
		if body != "" {
			f.before = []string{"CREATE FUNCTION {schema}.step_of(p jsonb) RETURNS int IMMUTABLE " + body}
		}
		f.after = slices.Insert(f.after, 0,
			"ALTER TABLE {table} ADD step int GENERATED ALWAYS AS ("+expression+") STORED", "CREATE INDEX ON {table} (("+expression+"))")
	})
}

func constant(text, binary string) encoder {
	return func(dst []byte, _ *Workload, _ *Row, f wire.Format) []byte {
		if f == wire.Text {
			return append(dst, text...)
		}
		return append(dst, binary...)
	}
}

// encodePaddedCode writes two digits and a space, which only a comparison as char(3) ignores.
func encodePaddedCode(dst []byte, _ *Workload, r *Row, _ wire.Format) []byte {
	if r.Kind == BadParent {
		return append(dst, "xx "...)
	}
	return append(strconv.AppendUint(dst, 10+r.hash%90, 10), ' ')
}

func encodePoint(dst []byte, _ *Workload, r *Row, _ wire.Format) []byte {
	dst = append(strconv.AppendUint(append(dst, "SRID=4326;POINT("...), r.hash%180, 10), ' ')
	return append(strconv.AppendUint(dst, (r.hash>>32)%90, 10), ')')
}
