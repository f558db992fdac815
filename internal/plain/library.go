package plain

import (
	"iter"
	"path"
	"regexp"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// computingLibraries are those whose volatile functions run no SQL that stores anything, and keep nothing that a later client
// could see, but for libraryExceptions.
const computingLibraries = `pgcrypto|uuid-ossp|pg_uuidv7|pgx_ulid|(postgis(_raster|_sfcgal)?|rtpostgis)-[\d.]+|vector|` +
	`pg_stat_statements|pgstattuple|pg_buffercache|pg_prewarm|pageinspect|pg_visibility|pg_freespacemap|pgrowlocks|pg_walinspect|` +
	`hstore|ltree|citext|cube|_int|pg_trgm|unaccent|tablefunc|moddatetime|insert_username`

var (
	computingLibrary = regexp.MustCompile(`^(` + computingLibraries + `)$`)

	// bookkeepingLibrary matches those whose triggers only keep books of their own. Their other functions run DDL, jobs and clients' SQL.
	bookkeepingLibrary = regexp.MustCompile(`^(timescaledb.*|citus.*|lo)$`)

	knownExtension = regexp.MustCompile(`^(` + computingLibraries + `|postgis.*|timescaledb.*|citus.*|tcn|lo|temporal_tables|` +
		`plpgsql|intarray|btree_gin|btree_gist|bloom|fuzzystrmatch|earthdistance|seg|tsm_system_\w+)$`)

	// projecting matches the symbols of PostGIS that look up a projection, which the backend then keeps.
	projecting = regexp.MustCompile(`^(transform|LWGEOM_asKML|geom_from_[gk]ml|geography_\w+)$`)

	// libraryExceptions go by a function's symbol, and hold whatever it declares.
	libraryExceptions = []struct {
		symbol *regexp.Regexp
		conduct
	}{
		{regexp.MustCompile(`^(dblink_connect|accept_weak_input|set_system_time)$`), leavesState},
		{regexp.MustCompile(`^(crosstab|connectby|xpath_table|dblink_)`), runsUnseen},
		{regexp.MustCompile(`^set_limit$`), notKnown},
		{regexp.MustCompile(`^triggered_change_notification$`), conduct{kinds: varies | Writes | Notifies}},
	}
)

// IsKnownExtension reports whether the code of an extension or a library is known.
func IsKnownExtension(name string) bool { return knownExtension.MatchString(name) }

// callC takes a function in C at its word, unless more is known. t is nil unless a trigger calls it.
func (w *walk) callC(f *function, t *trigger) {
	w.loads.add(f.Library, f.OID)
	if f.Extension == "postgis" && projecting.MatchString(f.Source) {
		w.project()
	}
	for _, exception := range libraryExceptions {
		if exception.symbol.MatchString(f.Source) {
			w.behave(w.where, exception.conduct)
			return
		}
	}
	believed := f.Result != triggerOID // the server makes no use of a C trigger's volatility, so nothing keeps that true
	switch library := libraryOf(f.Library); {
	case believed && f.Volatility == catalog.Immutable || f.Internal || f.Extension == "unaccent":
	case believed && f.Volatility != catalog.Volatile || computingLibrary.MatchString(library):
		w.behave(w.where, conduct{kinds: varies})
		w.noteSolitary(w.where)
	case f.Result == triggerOID && (bookkeepingLibrary.MatchString(library) || library == "temporal_tables" && w.keepHistory(t)):
		w.behave(w.where, conduct{kinds: varies | Writes})
	default:
		w.behave(w.where, conduct{Unseen, "is a volatile function in C"})
	}
}

var projections = catalog.Key{Form: catalog.Projections}

// project takes a look-up of a projection. Its backend can be shared only if the node can tell when that is out of date.
func (w *walk) project() {
	w.Kinds |= KeepsTypes
	if rows := w.find(projections); rows != nil && rows.closed {
		w.behave(w.where, conduct{Unlistable, "uses spatial_ref_sys, which has row security, another owner than PostGIS, or is closed to some role"})
	} else if rows != nil && w.under&deferring != 0 {
		w.Kinds |= Projects | ProjectsLate
	} else if rows != nil {
		w.Kinds |= Projects
	}
}

// keepHistory follows the insert into the table that a trigger's second argument names, if that is known.
func (w *walk) keepHistory(t *trigger) (known bool) {
	if t == nil || len(t.arguments) < 2 || t.arguments[1] == "" {
		return false
	}
	table, known := splitNames(t.arguments[1], ".")
	if known {
		w.visit(keyOf(table), read|insert|fill)
	}
	return known
}

// configurable matches the libraries that have settings, and whose loading is known to change nothing else.
var configurable = regexp.MustCompile(`^(plpgsql|pg_trgm|vector|isn|postgres_fdw|postgis(_raster)?-[\d.]+)$`)

func libraryOf(file string) string { return strings.TrimSuffix(path.Base(file), ".so") }

// libraries has a function of each.
type libraries map[string]uint32

func (set *libraries) add(file string, function uint32) {
	if *set == nil {
		*set = libraries{}
	}
	(*set)[libraryOf(file)] = function
}

// addLibrary is for a mere namesake.
func (o *object) addLibrary(file string, function uint32) {
	if configurable.MatchString(libraryOf(file)) {
		o.libraries.add(file, function)
	}
}

// Libraries yields those that the statement may load on a backend which others share, each with a function that needs it. There may be repeats.
func (v *Verdict) Libraries() iter.Seq2[string, uint32] {
	return func(yield func(string, uint32) bool) {
		for library, function := range v.loads {
			if v.Level != Owner && !yield(library, function) {
				return
			}
		}
		for _, o := range v.objects {
			for library, function := range o.libraries {
				if !yield(library, function) {
					return
				}
			}
		}
	}
}
