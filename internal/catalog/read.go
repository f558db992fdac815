// Package catalog reads the definitions of a database's objects, and tells whether they have changed.
//
// One query lists the parts of an object, and both its description and its version are made from that list, so a version
// covers all that was read. No query locks a table of the user's, but for PostGIS's projections. The package keeps nothing and judges nothing.
package catalog

import (
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"regexp"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Ask runs the statements of Shield and then sql, in a transaction of their own, and returns the rows.
type Ask func(sql string, args ...string) ([][]string, error)

// Shield returns statements that guard a transaction from the settings of the client whose backend it borrows.
func Shield() []string {
	return []string{backend.Undeferred, `SELECT WHERE pg_catalog.concat(pg_catalog.set_config('statement_timeout', '0', true),
pg_catalog.set_config('lock_timeout', '1s', true), ` + backend.UntimedSQL + `,
pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true), pg_catalog.set_config('jit', 'off', true),
pg_catalog.set_config('enable_seqscan', 'off', true), pg_catalog.set_config('enable_indexscan', 'on', true),
pg_catalog.set_config('enable_nestloop', 'on', true), pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true)) IS NULL`}
}

// Tables lists what the queries read. A role that lacks one of them can read no definition.
const Tables = "pg_aggregate, pg_amop, pg_amproc, pg_attrdef, pg_attribute, pg_cast, pg_class, pg_constraint, pg_depend, pg_event_trigger, pg_extension, " +
	"pg_foreign_data_wrapper, pg_foreign_server, pg_foreign_table, pg_index, pg_inherits, pg_language, pg_namespace, pg_operator, " +
	"pg_partitioned_table, pg_policy, pg_proc, pg_range, pg_rewrite, pg_sequence, pg_statistic_ext, pg_trigger, pg_type"

var (
	//go:embed keys.sql
	keysSQL string
	//go:embed parts.sql
	partsSQL string
	//go:embed ambient.sql
	ambientSQL string

	description = regexp.MustCompile(`(?s)\{\{(.*?)\}\}`)
	comment     = regexp.MustCompile(`(?m)^\s*--.*\n`)

	versionsSQL    = query("NULL", "")
	definitionsSQL = query("$1", ", encode(convert_to(concat(jsonb_agg(DISTINCT jsonb_strip_nulls(about) || jsonb_build_object('Kind', kind))), 'UTF8'), 'hex')")
)

// LookUps are the queries of Versions and Read. Planning one costs twenty times as much as running it.
var LookUps = [...]string{versionsSQL, definitionsSQL}

// query returns SQL for a row for each key: the server's start, its stamp, and any more columns. Hexadecimal means the same in every client's encoding.
func query(described, more string) string {
	parts := "SELECT * FROM (" + strings.Replace(partsSQL, "PLANNED", PlannedPattern, 1) + ") p WHERE k.form <> 'ambient' UNION ALL SELECT * FROM (" + ambientSQL + ") p WHERE k.form = 'ambient'"
	return comment.ReplaceAllString("SELECT (SELECT "+backend.StartedSQL+"), d.* FROM\n"+keysSQL+
		", LATERAL (SELECT coalesce(sum(hashtextextended(concat(kind, stamp) COLLATE \"C\", 0) >> 24), 0)"+more+" FROM ("+description.ReplaceAllString(parts, described)+") parts (kind, stamp, about)) d ORDER BY k.n", "")
}

// objectsSQL has the OID, the name and the extension of each table, view and function from the OID $1 up.
const objectsSQL = `SELECT oid, encode(convert_to(name, 'UTF8'), 'hex'), coalesce((SELECT encode(convert_to(extname, 'UTF8'), 'hex') FROM pg_depend, pg_extension e
  WHERE objid = o.oid AND classid = o.catalog AND deptype = 'e' AND e.oid = refobjid LIMIT 1), '') FROM (
  SELECT oid, tableoid, relnamespace, concat('relation ', oid::regclass) FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'f') AND NOT relispartition
  UNION ALL
  SELECT oid, tableoid, pronamespace, concat('function ', pronamespace::regnamespace, '.', proname) FROM pg_proc
  WHERE NOT array_append(proargtypes::regtype[], prorettype::regtype)
    && '{trigger,event_trigger,internal,cstring,language_handler,fdw_handler,index_am_handler,table_am_handler,tsm_handler}'::regtype[]) o (oid, catalog, schema, name)
WHERE oid >= $1::oid AND NOT pg_is_other_temp_schema(schema)
ORDER BY name, oid`

// Object is a relation or function.
type Object struct {
	OID       uint32
	Name      string // such as "function public.run"
	Extension string // of which it is a member, if any
}

// Objects lists the database's relations and functions. Partitions, and functions that only the server calls, are left out.
func Objects(ask Ask) (objects []Object, err error) {
	rows, err := ask(objectsSQL, strconv.Itoa(FirstUserOID))
	for _, row := range rows {
		if len(row) != 3 {
			return nil, errShape
		}
		oid, _ := strconv.ParseUint(row[0], 10, 32)
		name, _ := hex.DecodeString(row[1])
		extension, _ := hex.DecodeString(row[2])
		objects = append(objects, Object{uint32(oid), string(name), string(extension)})
	}
	return objects, err
}

var errShape = errors.New("unexpected answer to a look-up in the catalog")

// Versions returns each key's Definition without its Parts, which is much cheaper than Read.
func Versions(ask Ask, keys []Key) ([]Definition, error) { return read(ask, versionsSQL, keys) }

// Read returns each key's Definition.
func Read(ask Ask, keys []Key) ([]Definition, error) { return read(ask, definitionsSQL, keys) }

func read(ask Ask, sql string, keys []Key) ([]Definition, error) {
	list, err := json.Marshal(keys)
	if err != nil {
		return nil, err
	}
	rows, err := ask(sql, hex.EncodeToString(list))
	if err != nil {
		return nil, err
	} else if len(rows) != len(keys) {
		return nil, errShape
	}
	definitions := make([]Definition, len(keys))
	for i, row := range rows {
		if err := definitions[i].decode(row); err != nil {
			return nil, errors.Join(errShape, err)
		}
	}
	return definitions, nil
}

func (d *Definition) decode(row []string) (err error) {
	if len(row) < 2 {
		return errShape
	}
	if d.Version.Started, err = strconv.ParseInt(row[0], 10, 64); err != nil {
		return err
	}
	if d.Version.Stamp, err = strconv.ParseInt(row[1], 10, 64); err != nil || len(row) == 2 || row[2] == "" {
		return err
	}
	text, err := hex.DecodeString(row[2])
	if err != nil {
		return err
	}
	return json.Unmarshal(text, &d.Parts)
}
