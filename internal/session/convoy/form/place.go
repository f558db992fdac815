package form

import "github.com/pgcarpool/pgcarpool/internal/pg/sqltext"

// clause is a part of a query.
type clause uint8

const (
	source    clause = iota // WITH, FROM, or what lies between two queries
	where                   // also that of an aggregate's FILTER
	condition               // ON or HAVING
	result                  // any other
)

// level is a scanner's place within one pair of brackets.
type level struct {
	clause clause
	// The server matches the expressions of a select list, a GROUP BY and the like by their spelling, and no two parameters are equal.
	matched bool // a level around it is in such a clause
	decides bool // a comparison here only decides which rows count, and nothing computes with its result
	groups  bool // it does so only as part of the level around it
	values  bool // it has had a parameter
	cases   uint8
}

// place follows a scanner through brackets and clauses.
type place struct {
	level
	around   [24]level
	depth    int
	lost     bool // the brackets are too deep, or do not pair
	computes bool // something has computed with a bracket that would else have decided
}

// follow takes the last token.
func (s *scanner) follow() {
	switch last := s.last; {
	case last.Kind == sqltext.Param:
		s.values = true
	case last.Kind == sqltext.Word && !s.is(s.before, ".", "as"):
		s.followWord(last)
	case last.Kind != sqltext.Punct:
	case s.is(last, "(", "["):
		if s.lost = s.lost || s.depth == len(s.around); s.lost {
			return
		}
		groups := s.isDecisive() && s.is(last, "(") && s.is(s.before, "where", "on", "having", "and", "or", "not", "(", "in", "any")
		s.around[s.depth], s.depth = s.level, s.depth+1
		s.level = level{clause: s.clause, matched: s.matched || s.clause > where, decides: groups, groups: groups}
	case s.is(last, ")", "]"):
		if s.lost = s.lost || s.depth == 0; s.lost {
			return
		}
		inner := s.level
		s.depth--
		if s.level = s.around[s.depth]; inner.groups && inner.values {
			s.values = true
			s.computes = s.computes || !s.endsCondition(s.token) && !s.is(s.token, "where", "join", "inner", "left", "right", "full", "cross")
		}
	}
}

func (s *scanner) followWord(word sqltext.Token) {
	enter := func(c clause) { s.level = level{clause: c, matched: s.matched, decides: c == where || c == condition} }
	switch {
	case s.is(word, "where"):
		enter(where)
	case s.is(word, "from", "on") && s.is(s.before, "distinct"):
	case s.is(word, "on", "having"):
		enter(condition)
	case s.is(word, "from", "union", "intersect", "except"), s.is(word, "join") && s.clause == condition:
		enter(source)
	case s.is(word, "select", "values", "group", "window", "order", "limit", "offset", "fetch"):
		enter(result)
	case s.is(word, "case"):
		s.cases++
	case s.is(word, "end") && s.cases > 0:
		s.cases--
	}
}

// mayLift reports whether a parameter in the token's place would mean what a literal does.
func (p *place) mayLift() bool { return p.clause == where && !p.matched && !p.lost }

// isDecisive reports whether a comparison in the token's place only decides which rows count, unless computes is set later.
func (p *place) isDecisive() bool { return p.decides && p.cases == 0 && !p.lost }
