package catalog

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// A backend computes the constant parts of a domain's check, an index or a partition key once, for whoever comes first, and no reset undoes
// that. Some built-in functions are called immutable and yet read a setting: age(), AT TIME ZONE with an abbreviation, JSON paths, quote_ident(),
// and the output of floats and bytea. See journal/bugs/index-kept-the-first-writers-zone.md.

// PlannedPattern matches all trees for which FoldsSetting holds, and those that use a function or domain that is not built in. Simplifying any other leaves nothing.
const PlannedPattern = `(funcid|resulttype) [0-9]{5}|(const|result)type (142|1184|1266|2275|4072) |COERCEVIAIO|funcid 1282 `

var (
	styledTypes = []uint32{pgtype.XMLOID, pgtype.TimestamptzOID, pgtype.TimetzOID, pgtype.JSONPathOID}
	// The calls that take or give those and read nothing: to_timestamp of a number, and the rounding of a timestamptz.
	stylelessCalls = []uint32{1158, 1967}
)

const quoteIdentOID, cstringOID = 1282, 2275

// part is what is known of a piece of a tree.
type part struct {
	varies  bool // the planner cannot make it a constant
	styled  bool // it has a value of one of styledTypes
	printed bool // it has one whose text may depend on a setting
	folds   bool // see FoldsSetting
}

// FoldsSetting reports whether simplifying a tree may give a constant that depends on a setting.
func FoldsSetting(root *Node) bool { return readPart(root).folds }

func readPart(n *Node) (p part) {
	if len(n.Items) == 0 && strings.HasSuffix(n.Field, "type") {
		oid := n.Number()
		return part{styled: slices.Contains(styledTypes, oid), printed: oid > 1 && !IsPrintedAlike(oid)}
	}
	args, varying, given := n.Get("args"), map[*Node]bool{}, part{} // given is of the arguments that are constant
	for _, item := range n.Items {
		inner := []*Node{item}
		if item == args {
			inner = args.Items
		}
		for _, node := range inner {
			its := readPart(node)
			if varying[node] = its.varies; item == args && !its.varies {
				given.styled, given.printed = given.styled || its.styled, given.printed || its.printed
			}
			p = part{p.varies || its.varies && node.Field != "result", p.styled || its.styled, p.printed || its.printed, p.folds || its.folds}
		}
	}
	switch isConstant := func(n *Node) bool { return !varying[n] }; n.Word {
	case "VAR", "PARAM", "COERCETODOMAINVALUE", "SQLVALUEFUNCTION":
		p.varies = true
	case "COALESCEEXPR", "CASEEXPR":
		p.varies = varying[n.Get("arg")] || len(args.Items) > 0 && varying[args.Items[0]]
	case "BOOLEXPR", "ROWEXPR":
		p.varies = !slices.ContainsFunc(args.Items, isConstant)
	case "COERCEVIAIO":
		p.folds = p.folds || !p.varies && p.printed
	case "FUNCEXPR", "OPEXPR":
		p = readCall(n, p, given)
	}
	return p
}

// readCall takes what is known of all of a call's parts, and of its constant arguments.
func readCall(n *Node, p, given part) part {
	function, result, args := n.Get("funcid").Number(), n.Get("funcresulttype").Number(), n.Get("args").Items
	own := function >= FirstUserOID // it may be inlined, and then compute with its constants, or return one
	clock := len(args) == 0 && result == pgtype.TimestamptzOID && !own
	p.varies = clock || p.varies && !slices.ContainsFunc(args, isNull)
	reads := p.styled && !slices.Contains(stylelessCalls, function) || function == quoteIdentOID || result == cstringOID
	p.folds = p.folds || reads && !p.varies || own && given.styled
	p.varies = p.varies && (!own || !given.printed)
	return p
}

func isNull(n *Node) bool { return n.Get("constisnull").Word == "true" }

// IsPrintedAlike reports whether the text of a type's values is known to depend on no setting.
func IsPrintedAlike(oid uint32) bool {
	return Timeless(oid) && !slices.Contains([]uint32{pgtype.Float4OID, pgtype.Float8OID, pgtype.ByteaOID}, oid)
}
