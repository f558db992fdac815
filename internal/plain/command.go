package plain

import (
	"cmp"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

func (c *cursor) startsQuery() bool {
	return c.is("select", "insert", "update", "delete", "merge", "with", "values", "table", "(")
}

// command scans one statement.
func (s *scanner) command(c cursor) {
	if c.done() {
		return
	}
	if s.columns = s.origin != fromClient && c.hasAny("from", "insert", "update", "merge"); c.startsQuery() {
		if !s.setIfKnown(c) && !s.setEach(c) {
			s.query(c)
		}
		s.noteChange(c)
		s.noteInsert(c)
		return
	}
	verb, rest := c.word(), *c.next()
	if s.Kinds |= steers; s.detail != nil {
		s.unusual("has the command " + strings.ToUpper(verb))
	}
	switch verb {
	case "begin", "start", "end", "abort", "savepoint", "release", "checkpoint", "lock", "wait":
	case "commit", "rollback":
		if rest.is("prepared") || s.origin == fromTemplate && !rest.done() {
			s.Kinds |= Definitions | Writes
		}
	case "show":
		s.Kinds |= varies | resumes | ShowsCustom
		s.tells(settingName(&rest))
	case "fetch", "move":
		s.Kinds |= varies | resumes
	case "notify":
		s.Kinds |= Writes | Notifies
	case "call":
		s.expression(rest)
	case "do":
		s.do(rest)
	case "copy":
		s.copy(rest)
	case "truncate":
		s.truncate(rest)
	case "explain":
		s.explain(rest)
	case "set":
		s.setCommand(rest)
	case "reset":
		s.resetCommand(rest)
	case "listen", "unlisten":
		s.Kinds |= Channels
	case "declare":
		s.declareCursor(rest)
	case "close":
		s.Kinds |= Releases
	case "prepare", "execute", "deallocate", "discard":
		s.followed(verb, rest)
	case "load":
		s.refuse("loads a library", Unlistable)
	default:
		s.definition(c)
	}
}

// followed scans the commands that the session must follow, which it can do only in a client's own text.
func (s *scanner) followed(verb string, c cursor) {
	switch {
	case verb == "discard" && c.is("plans") && s.origin == fromClient:
	case verb == "discard" && c.is("temp", "temporary"):
		s.Kinds |= Releases
	case s.origin != fromClient:
		s.refuse("has a command that is followed only in a client's own text", Unseen)
	case verb == "discard":
		if c.is("all") {
			s.Kinds |= Releases | Channels | Statements
			s.resetAll()
			s.reset(userSetting, false)
		}
	case verb == "prepare" && c.is("transaction") && c.next().tok.Kind == sqltext.String:
		s.Kinds |= Writes
	case verb == "prepare":
		c.advance()
		s.names(c.takeUntil("as"), typed)
		c.advance()
		kept := s.kept
		s.kept = true
		s.unrun(c)
		s.Kinds, s.kept = s.Kinds|Statements, kept
	default:
		s.Kinds |= Statements
		if c.advance(); verb == "execute" {
			s.expression(c)
		}
	}
}

// unrun scans a statement that is parsed and perhaps planned. It may call functions, but skips no insert.
func (s *scanner) unrun(c cursor) {
	const skipping = Skips | SkipsWithin
	before := s.Kinds & skipping
	s.nested(c)
	s.Kinds = s.Kinds&^skipping | before
}

// nested scans a statement inside another.
func (s *scanner) nested(c cursor) {
	if s.untagged = true; s.depth == maxDepth {
		s.tooLarge()
		return
	}
	s.depth++
	s.command(c)
	s.depth--
}

func (s *scanner) explain(c cursor) {
	runs := s.origin == fromTemplate
	if c.is("(") && !c.next().startsQuery() {
		options, _ := c.takeBrackets("(", ")")
		for ; !options.done(); options.advance() {
			runs = runs || options.is("analyze", "analyse") || options.tok.Kind == sqltext.QuotedIdent
		}
	}
	runs = c.takeAny("analyze", "analyse") || runs
	if c.take("verbose"); runs {
		s.nested(c)
	} else {
		s.unrun(c)
	}
}

func (s *scanner) declareCursor(c cursor) {
	c.advance()
	for c.takeAny("binary", "asensitive", "insensitive", "no", "scroll", "cursor") {
	}
	if c.take("without", "hold"); c.take("with", "hold") {
		s.Kinds |= Cursors | Keeps
	}
	if !c.take("for") {
		s.unreadable()
	}
	s.nested(c)
}

func (s *scanner) copy(c cursor) {
	if s.untagged, s.copies = true, true; c.is("(") {
		s.query(c)
		return
	}
	c.take("binary")
	table, u := c.takeName(), read
	if c.takeBrackets("(", ")"); !c.is("to") {
		u |= insert | fill
	}
	if c.takeUntil("where"); table == nil {
		s.unreadable()
		return
	}
	s.use(table, u)
	s.expression(c)
}

func (s *scanner) truncate(c cursor) {
	u := read | truncate | maintain
	if c.has("cascade") || s.origin == fromTemplate {
		u |= truncateTree
	}
	s.names(c, u)
}

// names refers to each name in a stretch that has no expression.
func (s *scanner) names(c cursor, u use) {
	for !c.done() {
		if !c.atName() || sqltext.IsReserved(c.word()) {
			c.advance()
			continue
		}
		s.use(c.takeName(), u)
	}
}

func (s *scanner) do(c cursor) {
	language, source := "", unknown
	for ; !c.done(); c.advance() {
		switch {
		case c.take("language"):
			language = s.nameOrString(&c)
		case c.tok.Kind == sqltext.String:
			source = s.literal(&c)
		default:
			s.unreadable()
		}
	}
	s.block(cmp.Or(language, "plpgsql"), source, false)
}

// block scans a body that stands in the text.
func (s *scanner) block(language string, source value, kept bool) {
	text, known := source.constant()
	if inner := s.inner(fromBody); !known {
		s.refuse("has a body that is not known", Unseen)
	} else if inner != nil {
		inner.kept = kept
		inner.code(language, text, new(scope))
	}
}

// nameOrString returns what the token at c spells.
func (s *scanner) nameOrString(c *cursor) string {
	if name, ok := c.lexer.Ident(c.tok); ok {
		return name
	} else if !isLiteral(c.tok) {
		return anyText
	} else if text, ok := s.literal(c).constant(); ok {
		return text
	}
	return anyText
}
