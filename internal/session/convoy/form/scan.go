package form

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// StartsQuery reports whether a text begins as a read does.
func StartsQuery(sql []byte, d sqltext.Dialect) bool {
	lexer := sqltext.NewLexer(sql, d)
	first := lexer.Next()
	return lexer.Is(first, "select") || lexer.Is(first, "with")
}

// scanner goes through a query's tokens, and knows which stand where only a comparison can take them.
type scanner struct {
	lexer               sqltext.Lexer
	token, last, before sqltext.Token
	listed              bool // the token is in the list of an IN or an ANY, and that has had no other bracket
	between             bool // a BETWEEN awaits its AND
	bound               bool // the token follows one of those two
	place
}

func newScanner(sql []byte, d sqltext.Dialect) scanner {
	return scanner{lexer: sqltext.NewLexer(sql, d)}
}

func (s *scanner) is(t sqltext.Token, texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return s.lexer.Is(t, text) })
}

func (s *scanner) next() bool {
	s.before, s.last, s.token, s.bound = s.last, s.token, s.lexer.Next(), false
	s.follow()
	switch last := s.last; last.Kind {
	case sqltext.Word:
		s.listed = false
		if s.bound = s.between && s.lexer.Is(last, "and"); s.bound {
			s.between = false
		} else if s.lexer.Is(last, "between") {
			s.between, s.bound = true, true
		}
	case sqltext.Punct:
		s.listed = s.listed && s.lexer.Is(last, ",") || s.lexer.Is(last, "(") && s.is(s.before, "in", "any")
	}
	return s.token.Kind != sqltext.EOF
}

// isCompared reports whether the token is by itself the right side of a comparison, or an item of its list.
func (s *scanner) isCompared() bool {
	starts := s.bound || s.listed && s.last.Kind == sqltext.Punct || s.last.Kind == sqltext.Operator && s.is(s.last, "=", "<", ">", "<=", ">=", "<>", "!=")
	return starts && s.endsOperand()
}

// isCount reports whether it is by itself a LIMIT or an OFFSET.
func (s *scanner) isCount() bool { return s.is(s.last, "limit", "offset") && s.endsOperand() }

// plainTypes read a literal just as they read a parameter, whatever follows. An interval does not.
var plainTypes = []string{"uuid", "text", "varchar", "int", "int4", "integer", "int8", "bigint", "date", "timestamp", "timestamptz", "bytea"}

// endsOperand looks ahead. A literal of no type may be given one.
func (s *scanner) endsOperand() bool {
	ahead := s.lexer
	t := ahead.Next()
	if s.token.Kind != sqltext.Number && ahead.Is(t, "::") {
		if !s.is(ahead.Next(), plainTypes...) {
			return false
		}
		t = ahead.Next()
	}
	return s.endsCondition(t)
}

func (s *scanner) endsCondition(t sqltext.Token) bool {
	return t.Kind == sqltext.EOF || s.is(t, ")", ";", ",", "and", "or", "order", "limit", "offset", "group", "having", "fetch", "union")
}
