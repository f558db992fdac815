package plain

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A backend never forgets a custom setting's name, and then reads it as empty where a new one has none. These two spellings cannot tell:
//
//	NULLIF(current_setting(name, true), '')
//	COALESCE(current_setting(name, true), '')

// MayTell reports whether the statement may tell that a custom setting is empty, and not missing. Code that cannot be read counts only in a write.
func (v *Verdict) MayTell(name string) bool {
	fits := func(told string) bool {
		start, _, computed := strings.Cut(told, holePrefix)
		return told == name || computed && strings.HasPrefix(name, start)
	}
	return v.Kinds.Has(Writes) && v.Kinds.Has(Unseen) || v.Kinds&unseenWork == unseenWork || slices.ContainsFunc(v.Tells, fits)
}

// readSetting follows a call of current_setting.
func (w *walk) readSetting(args []argument) {
	names, masked := unknown.alts, false
	if len(args) > 0 {
		names = w.valueOf(args[0]).scalar().alts
	}
	if len(args) == 2 && args[0].masked {
		missingOK, _ := w.valueOf(args[1]).constant()
		masked = missingOK == "true"
	}
	for _, name := range names {
		switch {
		case hasHole(name):
			include(&w.Reads, Unknown)
		case strings.Contains(name, "."):
			include(&w.Reads, settings.FoldName(name))
		default:
			continue
		}
		if w.Kinds |= ShowsCustom; !masked {
			w.tells(name)
		}
	}
}

// tells notes a setting's name, or the known beginning of a computed one.
func (s *State) tells(name string) {
	if start, _, computed := strings.Cut(name, holePrefix); computed {
		include(&s.Tells, settings.FoldName(start)+holePrefix)
	} else if strings.Contains(name, ".") {
		include(&s.Tells, settings.FoldName(name))
	}
}

// isMasked reports whether a call is the first of two arguments of NULLIF or COALESCE, and the second is empty. The cursor is at its bracket.
func (r *reader) isMasked() bool {
	c := r.c
	if !r.leadsMask {
		return false
	} else if _, closed := c.takeBrackets("(", ")"); !closed || !c.take(",") || c.tok.Kind != sqltext.String || !r.literal(&c).equal(texts("")) {
		return false
	}
	c.advance()
	c.take("::", "text")
	return c.is(")")
}

// noteMask is isMasked for a node's first argument.
func (t *treeReader) noteMask(n *catalog.Node) {
	if n.Word != "NULLIFEXPR" && n.Word != "COALESCEEXPR" {
		return
	}
	if args := n.Get("args").Items; len(args) == 2 && treeValue(args[1]).equal(texts("")) {
		t.masked[args[0]] = true
	}
}
