package plain

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// definition scans DDL, and refuses any other command.
func (s *scanner) definition(c cursor) {
	head, verb := c, c.word()
	s.columns = true // no variable is put into DDL
	c.advance()
	switch s.untagged = true; verb {
	case "create":
		s.create(c)
	case "alter":
		s.Kinds |= Definitions | Releases | Writes | DrawsAny
		s.alter(c)
	case "drop":
		if s.Kinds |= Releases | Writes; !c.is("function") || !c.has("pg_temp", ".") || c.has(",") {
			s.Kinds |= Definitions
		}
	case "grant", "revoke", "reassign", "comment", "security":
		s.Kinds |= Definitions | Writes
	case "refresh", "reindex", "cluster", "vacuum", "analyze", "analyse", "repack":
		s.maintenance(verb, c)
	default:
		s.refuse("has a command that is not known", Unseen)
		return
	}
	var words []string
	for ; !head.done() && len(words) < 8; head.advance() {
		words = append(words, head.word())
	}
	s.event(words...)
}

func (s *scanner) event(words ...string) {
	if len(s.events) == maxCalls {
		s.tooLarge()
	} else if !slices.ContainsFunc(s.events, func(other []string) bool { return slices.Equal(words, other) }) {
		s.events = append(s.events, words)
	}
}

// maintenance scans a command that computes the indexes of some tables, as their owners. An index's name does not tell its table.
func (s *scanner) maintenance(verb string, c cursor) {
	if s.Kinds |= Writes | Plans; verb == "refresh" && c.has("concurrently") {
		s.Kinds |= Temporary
	}
	c.takeBrackets("(", ")")
	for c.takeAny("full", "freeze", "verbose", "analyze", "analyse") {
	}
	if c.done() || verb == "reindex" && !c.is("table") {
		s.refer(keyOf([]string{anyText}), maintain)
	}
	s.names(c, read|maintain)
}

func (s *scanner) create(c cursor) {
	s.Kinds |= Temporary | Writes | DrawsAny // the search path may begin with pg_temp
	c.take("or", "replace")
	c.takeAny("global", "local")
	temporary := c.takeAny("temp", "temporary") || c.has("pg_temp", ".")
	s.Unlogged = c.takeAny("unlogged") || s.Unlogged
	for c.takeAny("unique", "recursive", "constraint", "default") {
	}
	if !temporary {
		s.Kinds |= Definitions
	} else if s.makes(*c.next()); !c.has("on", "commit", "drop") {
		s.Kinds |= Keeps
	}
	later := anyUse
	switch c.word() {
	case "table", "materialized", "index": // these take at most the defaults and checks of another
		if !c.has("partition", "of") { // which also takes its triggers
			later = read | typed | fill | maintain
		}
	case "function", "procedure":
		later = typed
	}
	if s.object(c, later); temporary { // no later proof sees it, so it counts as run
		s.stored(c, later, s.facts)
	}
}

// makes notes the name of a temporary object.
func (s *scanner) makes(c cursor) {
	c.take("if", "not", "exists")
	if name := c.takeName(); name != nil && len(s.Makes) < maxNames {
		last := name[len(name)-1]
		if hasHole(last) {
			start, _, _ := strings.Cut(strings.TrimPrefix(last, identHole), holePrefix)
			include(&s.prefixes, start)
			last = Unknown
		}
		include(&s.Makes, last)
	}
}

func (s *scanner) alter(c cursor) {
	later := anyUse
	s.Unlogged = s.Unlogged || c.has("set", "unlogged")
	if c.has("enable") {
		later |= enable
	}
	if s.object(c, later); c.is("schema") && c.has("rename", "to") {
		s.defines.refuse("renames all that a schema has", 0)
	}
}

// anyUse is what a definition may come to do with whatever it names.
const anyUse = read | write | fill | maintain | typed | invoke

// object scans a CREATE or ALTER from the word that tells the sort of object. later is what its use may do with what it names.
func (s *scanner) object(c cursor, later use) {
	if c.is("view", "trigger", "rule", "policy", "domain") {
		s.Kinds |= Attaches
	}
	switch c.word() {
	case "table", "materialized", "index", "schema", "statistics", "domain", "type":
		s.computed(c)
	case "foreign":
		if c.next().is("table") {
			s.computed(c)
		}
	case "extension":
		c.advance()
		c.take("if", "not", "exists")
		if name := s.nameOrString(&c); !IsKnownExtension(name) {
			s.refuse("runs the script of an extension that is not known", Unseen)
		}
		return
	case "function", "procedure", "routine":
		if language := s.language(c); language != "sql" && language != "plpgsql" {
			s.refuse("defines a function in "+language, 0)
		}
		s.clauses(c)
	case "role", "user", "group", "database", "system":
		s.clauses(c)
		return
	case "sequence": // which stores no code
		return
	case "view", "trigger", "rule", "policy", "aggregate", "operator", "cast", "collation", "conversion", "text",
		"publication", "event", "server", "tablespace", "default", "large":
	default:
		s.refuse("has a command that is not known", Unseen)
	}
	if s.defines == nil {
		s.defines = new(facts)
	}
	if s.stored(c, later, s.defines); c.is("operator", "aggregate", "type") && quotesAFunction(c) {
		s.defines.refuse("names a function by a string", 0)
	}
}

// quotesAFunction reports whether a list of options may name a function by a string.
func quotesAFunction(c cursor) bool {
	for ; !c.done(); c.advance() {
		if sign := c.next(); sign.is("=") && sign.next().tok.Kind == sqltext.String && !c.is("initcond", "minitcond", "category", "delimiter", "default") {
			return true
		}
	}
	return false
}

// computed scans DDL that may compute what it names, for rows that exist or for those of its query.
func (s *scanner) computed(c cursor) {
	if ahead := c; c.is("table", "materialized") {
		header := ahead.takeUntil("as")
		if ahead.take("as") && (ahead.is("execute") || ahead.startsQuery() && !header.has("generated", "always")) {
			s.wide(header, read|typed|maintain)
			s.nested(ahead)
			return
		}
	}
	s.wide(c, read|typed|maintain)
}

// stored adds to some facts what a definition would do if it were run.
func (s *scanner) stored(c cursor, later use, to *facts) {
	outer := s.facts
	s.facts = to
	if !c.is("function", "procedure") {
		s.wide(c, later)
		to.attaches = true
	} else {
		language := s.language(c)
		for s.wide(c, later); !c.done(); c.advance() {
			if body := c.next(); c.is("as") && body.tok.Kind == sqltext.String {
				s.block(language, s.literal(body), true)
			}
		}
	}
	if s.facts = outer; to != outer {
		s.inputs, to.inputs = append(s.inputs, to.inputs...), nil
	}
}

// language returns that of a function's definition.
func (s *scanner) language(c cursor) string {
	for language := "sql"; ; {
		if c.takeUntil("language", "return", "begin"); !c.take("language") {
			return language
		} else if language = strings.ToLower(s.nameOrString(&c)); language != "sql" && language != "plpgsql" {
			return language
		}
	}
}

// clauses notes the custom settings that a definition names, since the server then knows them as empty.
func (s *scanner) clauses(c cursor) {
	for !c.done() {
		if !c.takeAny("set", "reset") {
			c.advance()
		} else if name := settingName(&c); strings.Contains(name, ".") || hasHole(name) {
			s.mention(name)
		}
	}
}
