package hint

import (
	"cmp"
	_ "embed"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
)

// The server cannot list a session's custom settings. So that none is missed where the hint is wrong, or cannot follow
// the code, all of a database's definitions are searched for their names.

//go:embed customs.sql
var customsSQL string

// sources are the parts of customsSQL, each with the table that it reads. One that is closed to the role is left out.
var sources = []struct{ table, sql string }{
	{"pg_proc", `SELECT oid, xmin, concat(prosrc, ' SET ' || array_to_string(proconfig, ' SET ')), concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid >= 16384`},
	{"pg_trigger", `SELECT oid, xmin, encode(tgargs, 'escape'), tgqual::text FROM pg_trigger WHERE oid >= 16384 AND NOT tgisinternal`},
	{"pg_rewrite", `SELECT oid, xmin, '', concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384`},
	{"pg_policy", `SELECT oid, xmin, '', concat(polqual, polwithcheck) FROM pg_policy WHERE oid >= 16384`},
	{"pg_attrdef", `SELECT oid, xmin, '', adbin::text FROM pg_attrdef WHERE oid >= 16384`},
	{"pg_constraint", `SELECT oid, xmin, '', conbin::text FROM pg_constraint WHERE oid >= 16384 AND contype = 'c'`},
}

// printedSQL stands in for pg_proc. Replacing a function renews its rows in pg_depend, which every role may read.
// A parsed body that uses a table or its row type is not printed, since that waits for the table's lock. Only a body in
// SQL can be parsed, and a function in that language depends on none. The type may be inside an array or a domain.
const printedSQL = `SELECT objid, xmin, CASE WHEN (pg_identify_object(classid, objid, 0)).type <> 'aggregate'
  AND NOT EXISTS (SELECT FROM pg_depend t WHERE t.classid = f.classid AND t.objid = f.objid AND t.refclassid = 'pg_class'::regclass OFFSET 0)
  AND (EXISTS (SELECT FROM pg_depend l WHERE l.classid = f.classid AND l.objid = f.objid AND l.refclassid = 'pg_language'::regclass OFFSET 0)
    OR NOT EXISTS (WITH RECURSIVE used (class, oid) AS (SELECT f.classid, f.objid
      UNION SELECT d.* FROM used, LATERAL (SELECT refclassid, refobjid FROM pg_depend
        WHERE classid = class AND objid = oid AND refclassid IN ('pg_type'::regclass, 'pg_class'::regclass) OFFSET 0) d)
      SELECT FROM used WHERE class = 'pg_class'::regclass))
  THEN pg_get_functiondef(objid) END, ''
FROM pg_depend f WHERE classid = 'pg_proc'::regclass AND objid >= 16384 AND refclassid = 'pg_namespace'::regclass`

// rightsSQL names the tables of $1 that are closed to the role, and the function that it would then need and may not call.
const rightsSQL = `SELECT t FROM string_to_table($1, ' ') t WHERE NOT has_table_privilege(t, 'SELECT')
UNION ALL SELECT 'pg_get_functiondef' WHERE NOT has_table_privilege('pg_proc', 'SELECT') AND NOT has_function_privilege('pg_get_functiondef(oid)', 'EXECUTE')`

// closedSources returns the answer to rightsSQL. A role that may not ask is taken to have all rights.
func closedSources(ask Ask) ([]string, error) {
	var tables []string
	for _, source := range sources {
		tables = append(tables, source.table)
	}
	rows, err := ask(rightsSQL, strings.Join(tables, " "))
	if isLasting(err) {
		return nil, nil
	}
	return slices.Concat(rows...), err
}

// surveySQL returns customsSQL for what is not closed, or "" if all is.
func surveySQL(closed []string) string {
	var parts []string
	for _, source := range sources {
		if !slices.Contains(closed, source.table) {
			parts = append(parts, source.sql)
		} else if source.table == "pg_proc" && !slices.Contains(closed, "pg_get_functiondef") {
			parts = append(parts, printedSQL)
		}
	}
	if parts == nil {
		return ""
	}
	return strings.Replace(customsSQL, "{sources}", strings.Join(parts, "\nUNION ALL "), 1)
}

// survey tells when a database's definitions were last searched for custom settings.
type survey struct {
	version string
	at      Moment
}

// Customs returns the custom settings that any definition is known to make or read. The list only grows.
func (c *Catalog) Customs() []string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Clip(c.customs.Guesses)
}

// NoteShown takes custom settings that a client's statement reads. SQL that comes from data may make them.
func (c *Catalog) NoteShown(names []string) {
	if len(names) > 0 {
		c.showing.Lock()
		defer c.showing.Unlock()
		c.shown.Add(&classify.State{Guesses: names})
	}
}

// Shown returns what NoteShown has taken. The list only grows.
func (c *Catalog) Shown() []string {
	c.showing.Lock()
	defer c.showing.Unlock()
	return slices.Clip(c.shown.Guesses)
}

// Resurvey brings Customs up to date if the backend that ask leads to has shown DDL since the last survey.
func (c *Catalog) Resurvey(ask Ask, signs *Signs) error {
	rows, err := ask("SELECT " + SignSQL)
	if err != nil || len(rows) != 1 {
		signs.Note(All)
		return err
	}
	scope, _ := strconv.Atoi(rows[0][0])
	signs.Note(Scope(scope))
	return c.Survey(ask, slices.Max(signs.latest[:]))
}

// lastSurvey returns the latest survey by a role to which the same was closed.
func (c *Catalog) lastSurvey(closed string) survey {
	found, _ := c.surveyed.Load(closed)
	last, _ := found.(survey)
	return last
}

// Survey brings Customs up to date with all that the role may read, unless that was done since a Moment and lately.
func (c *Catalog) Survey(ask Ask, since Moment) error {
	now := Now()
	if since = max(since, now-MaxAge); c.lastSurvey("").at > since {
		return nil
	}
	closed, err := closedSources(ask)
	key, sql := strings.Join(closed, " "), surveySQL(closed)
	last := c.lastSurvey(key)
	if err != nil || sql == "" || last.at > since {
		return err
	}
	rows, err := ask(sql, last.version)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	next := survey{at: now}
	for _, row := range rows {
		switch what, text := row[0], row[1]; what {
		case "version":
			next.version = text
		case "constant":
			text = string(datum(text)[textHeader:])
			fallthrough
		default:
			c.customs.Guess([]byte(text))
		}
	}
	c.surveyed.Store(key, next)
	return nil
}

// extensionsSQL has the name and the schema of each extension. Every role may read pg_depend.
const extensionsSQL = `SELECT (pg_identify_object(class, oid, 0)).name, (SELECT min(refobjid)::regnamespace::text FROM pg_depend
  WHERE classid = class AND objid = oid AND refclassid = 'pg_namespace'::regclass)
FROM (SELECT DISTINCT refclassid, refobjid FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid >= 16384) e (class, oid)`

// statelessExtension matches those that statelessLibrary does not, for want of a volatile function or by their name.
var statelessExtension = regexp.MustCompile(`^(plpgsql|intarray|btree_gin|btree_gist|bloom|fuzzystrmatch|earthdistance|seg)$`)

// Extensions returns what any code may have left in the database's extensions: Opaque for an open dblink connection,
// and Taints if there is any that can keep state. After an error there may be more.
func Extensions(ask Ask) (effects classify.Effects, err error) {
	rows, err := ask(extensionsSQL)
	if isLasting(err) {
		return classify.Taints, nil
	}
	for _, row := range rows {
		switch name, schema := row[0], row[1]; {
		case name == "dblink":
			effects |= classify.Taints
			open, err := ask("SELECT WHERE " + cmp.Or(schema, "pg_catalog") + ".dblink_get_connections() IS NOT NULL")
			if err != nil && !isLasting(err) {
				return effects, err
			} else if len(open) > 0 {
				effects |= classify.Opaque
			}
		case !statelessLibrary.MatchString(name) && !statelessExtension.MatchString(name):
			effects |= classify.Taints
		}
	}
	return effects, err
}

// isLasting reports whether a query has failed for want of a right or a library, so that another try is of no use.
func isLasting(err error) bool {
	e, refused := wire.Refusal(err)
	return refused && (e.Class() == "42" || e.Class() == "58")
}
