package hint

import (
	"cmp"
	_ "embed"
	"regexp"
	"slices"
	"strconv"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
)

// The server cannot list a session's custom settings. So that none is missed where the hint is wrong, or cannot follow
// the code, all of a database's definitions are searched for their names.

//go:embed customs.sql
var customsSQL string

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

// Survey brings Customs up to date, unless that was done since a Moment and lately.
func (c *Catalog) Survey(ask Ask, since Moment) error {
	last, now := cmp.Or(c.surveyed.Load(), new(survey)), Now()
	if last.at > max(since, now-MaxAge) {
		return nil
	}
	rows, err := ask(customsSQL, last.version)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	next := &survey{at: now}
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
	c.surveyed.Store(next)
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
