package catalog

// traits is what a kind of node does, besides what its fields show.
type traits uint8

const (
	// lazy nodes may leave some of their operands out.
	lazy traits = 1 << iota
	// subquery says that it reads tables.
	subquery
	// simple nodes convert no value but by the functions that they name, and read no zone or style unless they read the clock.
	simple
)

// nodes lists every kind of node that a stored expression may have for its table's inserts to merge.
// Before adding one, read what the server's ExecInitExprRec does for it.
var nodes = map[string]traits{
	"VAR": simple, "CONST": simple, "CASETESTEXPR": simple, "COERCETODOMAINVALUE": simple,
	"FUNCEXPR": simple, "NAMEDARGEXPR": 0, "OPEXPR": simple, "DISTINCTEXPR": simple, "NULLIFEXPR": simple, "SCALARARRAYOPEXPR": simple, "SQLVALUEFUNCTION": simple,
	"RELABELTYPE": simple, "COLLATEEXPR": simple, "COERCETODOMAIN": simple, "ARRAYCOERCEEXPR": simple,
	"ARRAYEXPR": simple, "ROWEXPR": 0, "FIELDSELECT": 0, "MINMAXEXPR": 0, "NULLTEST": simple, "BOOLEANTEST": simple,

	"BOOLEXPR": lazy | simple, "CASEEXPR": lazy | simple, "CASEWHEN": lazy | simple, "COALESCEEXPR": lazy | simple, "SUBSCRIPTINGREF": lazy,

	"COERCEVIAIO": 0, "ROWCOMPAREEXPR": lazy, "JSONCONSTRUCTOREXPR": 0, "JSONEXPR": lazy,
	"JSONBEHAVIOR": 0, "JSONFORMAT": 0, "JSONISPREDICATE": 0, "JSONRETURNING": 0, "JSONVALUEEXPR": 0,

	"SUBLINK": subquery,
}
