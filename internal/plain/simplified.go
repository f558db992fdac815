package plain

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// In a UNION ALL, or under constraint_exclusion, the planner simplifies the checks of a table that is only read.
// That runs few of their functions, so a read is proved with just those.

// simplified is a call in such a check.
type simplified struct {
	function uint32
	anchored bool // a column is a whole argument, so it is not folded
}

// addSimplified adds what simplifying a check may run, if that has anything that is not built in.
func addSimplified(tree string, to func() *facts) {
	root, ok := catalog.ParseTree(tree)
	if !ok {
		to().unreadable()
		return
	}
	for nodes := root.Items; len(nodes) > 0; nodes = append(nodes[1:], nodes[0].Items...) {
		n := nodes[0]
		if oid := max(n.Get("funcid").Number(), n.Get("opfuncid").Number()); isOwn(oid) {
			f := to()
			f.simplified = append(f.simplified, simplified{oid, slices.ContainsFunc(n.Get("args").Items, isColumn)})
		} else if oid := n.Get("resulttype").Number(); n.Word == "COERCETODOMAIN" {
			to().referOID(oid, typed)
		}
	}
}

func isColumn(n *catalog.Node) bool {
	return n.Word == "VAR" || n.Word == "RELABELTYPE" && isColumn(n.Get("arg"))
}

// simplify follows a call if the planner may inline or fold it, or compute one of its defaults.
func (w *walk) simplify(c simplified) {
	runs := func(f *function) bool {
		computesDefault := strings.Count(f.Defaults, "{") > strings.Count(f.Defaults, "{CONST ")
		return f.Language == "sql" || computesDefault || f.Volatility == catalog.Immutable && !c.anchored
	}
	key := catalog.ByOID(c.function)
	if o := w.find(key); o != nil && slices.ContainsFunc(o.functions, runs) {
		w.call(key, invoke, nil, nil)
	} else if w.work != nil {
		w.work.Watch.Functions(key)
	}
}
