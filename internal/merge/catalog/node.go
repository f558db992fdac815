package catalog

// traits is what a kind of node does, besides what its fields show.
type traits uint8

const (
	// lazy nodes may leave some of their operands out.
	lazy traits = 1 << iota
	// subquery says that it reads tables.
	subquery
)

// nodes lists every kind of node that a stored expression may have for its table's inserts to merge.
// Before adding one, read what the server's ExecInitExprRec does for it.
var nodes = map[string]traits{
	"VAR": 0, "CONST": 0, "CASETESTEXPR": 0, "COERCETODOMAINVALUE": 0,
	"FUNCEXPR": 0, "NAMEDARGEXPR": 0, "OPEXPR": 0, "DISTINCTEXPR": 0, "NULLIFEXPR": 0, "SCALARARRAYOPEXPR": 0, "SQLVALUEFUNCTION": 0,
	"RELABELTYPE": 0, "COLLATEEXPR": 0, "COERCETODOMAIN": 0, "ARRAYCOERCEEXPR": 0,
	"ARRAYEXPR": 0, "ROWEXPR": 0, "FIELDSELECT": 0, "MINMAXEXPR": 0, "NULLTEST": 0, "BOOLEANTEST": 0,

	"BOOLEXPR": lazy, "CASEEXPR": lazy, "CASEWHEN": lazy, "COALESCEEXPR": lazy, "SUBSCRIPTINGREF": lazy,

	"COERCEVIAIO": 0, "ROWCOMPAREEXPR": lazy, "JSONCONSTRUCTOREXPR": 0, "JSONEXPR": lazy,
	"JSONBEHAVIOR": 0, "JSONFORMAT": 0, "JSONISPREDICATE": 0, "JSONRETURNING": 0, "JSONVALUEEXPR": 0,

	"SUBLINK": subquery,
}
