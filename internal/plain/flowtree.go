package plain

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// The flow of values in parsed definitions. Their columns are numbers, and the functions that are not built in OIDs.

const nextvalOID = 1574

// Built-in functions, operators and types by their OIDs.
var (
	clockOIDs    = []uint32{274, 1299, 2647, 2648, 2649, 6342}
	keeperOIDs   = []uint32{1159, 2027, 2028, 2069, 1189, 1190, 2032, 2033} // of zones, and of adding or subtracting a span
	equalityOIDs = []uint32{1320, 1321, 2060, 2061}
	timeOIDs     = []uint32{pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.TimeOID, pgtype.TimetzOID}
)

// treeOrigins is flow.value for a parsed expression.
func treeOrigins(text string) origins {
	root, ok := catalog.ParseTree(text)
	if !ok {
		return from(theClock, "").via(cut)
	} else if len(root.Items) == 1 {
		n := root.Items[0]
		if args := n.Get("args").Items; len(args) == 1 && n.Get("funcformat").Word == "2" { // a serial's cast
			n = args[0]
		}
		if n.Get("funcid").Number() == nextvalOID || n.Get("funcresulttype").Number() == pgtype.UUIDOID && len(n.Get("args").Items) == 0 {
			return from(newID, "")
		}
	}
	return nodeOrigins(root)
}

func nodeMeaning(n *catalog.Node) meaning {
	word, _ := treeValue(n).constant()
	return meaningOf(append([]byte{}, word...))
}

func nodeOrigins(n *catalog.Node) (o origins) {
	for _, item := range n.Items {
		o = append(o, nodeOrigins(item)...)
	}
	isLong := func(arg *catalog.Node) bool { return nodeMeaning(arg) == longUnit }
	switch oid := max(n.Get("funcid").Number(), n.Get("opfuncid").Number()); {
	case n.Word == "VAR":
		return from(newColumn, numbered(int(n.Get("varattno").Number())))
	case n.Word == "PARAM":
		return from(aName, "$")
	case n.Word == "CONST" && nodeMeaning(n) == nowWord, slices.Contains(clockOIDs, oid):
		return from(theClock, "")
	case n.Word == "SQLVALUEFUNCTION" && n.Get("op").Number() <= lastClockOperation && n.Get("type").Number() != pgtype.DateOID:
		if digits := n.Get("typmod").Word; digits != "-1" && digits != "6" {
			return from(theClock, "").via(cut)
		}
		return from(theClock, "")
	case isOwn(oid):
		return append(o.via(cut), from(aResult, strconv.Itoa(int(oid)))...)
	case slices.Contains(keeperOIDs, oid):
	case n.Get("funcresulttype").Number() == pgtype.DateOID, n.Word == "FUNCEXPR" && slices.ContainsFunc(n.Get("args").Items, isLong):
		return nil
	case oid != 0, n.Word == "COERCETODOMAIN", n.Word == "COERCEVIAIO":
		return o.via(cut)
	}
	return o
}

var (
	treeSkips   = regexp.MustCompile(`\{(ONCONFLICTEXPR|MERGEACTION|SUBLINK|JOINEXPR) `)
	treeInserts = regexp.MustCompile(`:commandType [35] `)
	treeUpdates = regexp.MustCompile(`:commandType [25] |\{ONCONFLICTEXPR :action 2 `)
)

// readTree takes parsed statements, whose values are not followed, or a condition. It returns what they may give.
func (j *lateJudge) readTree(tree string, isCondition bool) origins {
	root, _ := catalog.ParseTree(tree)
	if root != nil {
		j.findTests(root, isCondition)
	}
	o := treeOrigins(tree).without(func(s strand) bool { return s.kind == newColumn })
	if strings.Contains(tree, "{QUERY ") && !strings.Contains(tree, ":isReturn true") {
		j.loose = append(j.loose, o...)
	}
	w, anything := &storing{skips: treeSkips.MatchString(tree)}, map[string][]origins{star: {from(aName, star)}}
	if treeInserts.MatchString(tree) {
		w.inserted = anything
	}
	if treeUpdates.MatchString(tree) {
		w.updated = anything
	}
	if w.inserted != nil || w.updated != nil {
		j.writes = append(j.writes, w)
	}
	return o
}

// findTests notes the columns of time that a condition tests against anything but constants.
func (j *lateJudge) findTests(n *catalog.Node, inTest bool) {
	inTest = n.Word != "QUERY" && (inTest || n.Field == "quals" || n.Field == "qual" || n.Field == "onConflictWhere" || n.Word == "CASEWHEN")
	isColumn := func(n *catalog.Node) bool { return n.Word == "VAR" }
	args := n.Get("args").Items
	isBare := slices.Contains(equalityOIDs, n.Get("opno").Number()) && len(args) == 2 && isColumn(args[0]) && isColumn(args[1])
	if inTest && len(args) > 0 && n.Word != "" && n.Word != "BOOLEXPR" && !isBare && len(nodeOrigins(n)) > 1 {
		j.noteTested(n)
	}
	for _, item := range n.Items {
		j.findTests(item, inTest)
	}
}

func (j *lateJudge) noteTested(n *catalog.Node) {
	if n.Word == "VAR" && slices.Contains(timeOIDs, n.Get("vartype").Number()) {
		include(&j.tested, int(n.Get("varattno").Number()))
	}
	for _, item := range n.Items {
		j.noteTested(item)
	}
}
