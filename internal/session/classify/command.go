package classify

import (
	"strconv"
	"strings"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/upstream/backend"
)

// command classifies the statement that starts at the cursor by its first words. It consumes nothing.
func (sc *scanner) command() {
	c := sc.cursor
	if sc.out.Count == 0 {
		sc.out.Analysed = sc.out.Analysed || c.startsQuery() || c.is("call") || c.is("explain") || c.is("declare") || c.is("create")
	}
	if c.startsQuery() {
		sc.form = query
		sc.out.Plannable = sc.out.Plannable || sc.out.Count == 0
		sc.query(c)
		return
	}
	if c.tok.Kind != sqltext.Word {
		return
	}
	verb := c.ident(&sc.out.word)
	c.advance()
	switch {
	case sc.transactionCommand(verb, c):
		if sc.depth == 0 {
			sc.form = control
		}
	case !sc.sessionCommand(verb, c):
		sc.otherCommand(verb, c)
	}
}

func (c *cursor) startsQuery() bool {
	for _, word := range [...]string{"select", "insert", "update", "delete", "with", "values", "merge", "table", "("} {
		if c.is(word) {
			return true
		}
	}
	return false
}

func (sc *scanner) query(c cursor) {
	if c.is("insert") {
		sc.add(Insert)
	}
	if sc.with = c.is("with"); !c.take("select") {
		return
	}
	verb := Other
	switch qualified := c.take("pg_catalog", "."); {
	case !qualified && c.tok.Kind == sqltext.Number && string(c.lexer.Text(c.tok)) == "1":
		verb = Ping
		c.advance()
	case c.take("pg_advisory_unlock_all", "(", ")"):
		verb = UnlockAll
	case c.take("pg_cancel_backend", "("):
		sc.signal("pg_cancel_backend", c)
	case c.take("pg_terminate_backend", "("):
		sc.signal("pg_terminate_backend", c)
	}
	sc.exactly(verb, c)
}

// signal takes the argument of a call that may be aimed at another client of the proxy.
func (sc *scanner) signal(function string, c cursor) {
	text := string(c.lexer.Text(c.tok))
	pid, err := strconv.ParseUint(strings.Trim(text, "'"), 10, 31)
	if c.advance(); c.take("::") {
		c.advance()
	}
	if (err == nil && pid > 0 || text == "$1") && c.take(")") && c.atEnd() {
		sc.out.Signal = Signal{function, uint32(pid)}
	}
}

// takeModes passes those modes of a transaction that a primary always accepts.
func (c *cursor) takeModes() {
	for more := false; ; {
		ahead := *c
		if more {
			ahead.take(",")
		}
		if ahead.take("isolation", "level") {
			more = ahead.take("serializable") || ahead.take("repeatable", "read") || ahead.take("read", "committed")
		} else {
			more = ahead.take("read", "only") || ahead.take("read", "write") || ahead.take("deferrable") || ahead.take("not", "deferrable")
		}
		if !more {
			return
		}
		*c = ahead
	}
}

func (sc *scanner) transactionCommand(verb []byte, c cursor) bool {
	switch string(verb) {
	case "begin", "start":
		sc.out.Opens = true
		named := c.take("transaction")
		if c.takeModes(); string(verb) == "begin" {
			sc.exactly(Begin, c)
		} else if named {
			sc.exactly(Start, c)
		}
	case "commit", "end":
		if sc.depth > 0 && string(verb) == "end" { // of a block
			break
		}
		sc.ends(Commit, c)
		if c.is("prepared") {
			sc.out.Effects |= ChangesSchema
		}
	case "rollback", "abort":
		if ahead := c; ahead.take("to") || ahead.take("work", "to") || ahead.take("transaction", "to") {
			ahead.takeBeforeName("savepoint")
			sc.named(RollbackTo, ahead)
			break
		}
		sc.ends(Rollback, c)
	case "savepoint", "release":
	default:
		return false
	}
	return true
}

func (sc *scanner) ends(verb Verb, c cursor) {
	sc.out.Opens = c.finds("and", "chain")
	_ = c.take("work") || c.take("transaction")
	sc.addCommand(Command{Verb: verb, Bare: c.atEnd(), Prepares: sc.head.is("prepare")})
}

func (sc *scanner) sessionCommand(verb []byte, c cursor) bool {
	switch string(verb) {
	case "set":
		sc.set(c)
	case "reset":
		if c.take("all") {
			sc.out.addDefault(Default{})
			sc.exactly(ResetAll, c)
			break
		}
		name := c.settingName()
		if sc.reset(name, false); backend.IsCustom(name) {
			sc.out.AddSetting(name, false)
		}
	case "show":
		guess(&sc.out.Shows, []byte(c.settingName()))
	case "discard":
		sc.discard(c)
	case "prepare":
		sc.prepare(c)
	case "deallocate":
		sc.out.Effects |= Releases
		if sc.depth > 0 {
			sc.out.Effects |= Deallocates
		} else {
			sc.out.Effects |= Prepares
		}
		c.takeBeforeName("prepare")
		sc.oneOrAll(Deallocate, DeallocateAll, "all", c)
	case "listen":
		sc.out.Effects |= Listens
		sc.oneOrAll(Listen, Other, "*", c)
	case "unlisten":
		sc.oneOrAll(Unlisten, UnlistenAll, "*", c)
	case "declare":
		sc.declare(c)
	case "close":
		sc.out.Effects |= Releases
		sc.oneOrAll(Other, CloseAll, "all", c)
	case "load":
		sc.out.Effects |= Opaque
	default:
		return false
	}
	return true
}

func (sc *scanner) otherCommand(verb []byte, c cursor) {
	switch string(verb) {
	case "create":
		sc.form, sc.inert = definition, !c.finds("as") || !c.finds("table") && !c.finds("materialized")
		sc.out.Effects |= Creates // search_path may start with pg_temp
		if c.is("schema") && sc.depth == 0 {
			sc.add(CreateSchema)
		}
		if c.take("or", "replace"); !c.takeTemporary() {
			sc.changesSchema(c)
		} else if sc.inert = sc.inert || c.is("view"); !c.finds("on", "commit", "drop") { // even AS TABLE
			sc.out.Effects |= Holds
		}
	case "alter", "drop", "grant", "revoke", "reassign", "import":
		sc.form, sc.inert = definition, !c.rewritesTable()
		sc.out.Effects |= Releases
		if sc.changesSchema(c); !sc.inert && c.take("table") { // its checks may run
			c.take("if", "exists")
			sc.writes(c, Write)
		}
	case "truncate":
		c.take("table")
		how := Change
		if c.finds("cascade") {
			how = Empty
		}
		for sc.writes(c, how); !c.atBoundary(); c.advance() {
			if ahead := c; ahead.take(",") {
				sc.writes(ahead, how)
			}
		}
	case "copy":
		sc.add(Copy)
		if c.take("binary"); c.finds("from") {
			sc.writes(c, Fill)
		}
	case "refresh", "comment", "security", "reindex":
		sc.form = definition
		sc.out.Refer(Call, nil, nil) // event triggers
	case "call", "execute":
		sc.form = invocation
	case "do":
		sc.out.Runs = true
		sc.do(c)
	}
}

// changesSchema notes DDL, unless it is on a function in pg_temp, as some libraries make for each statement.
func (sc *scanner) changesSchema(c cursor) {
	function := c.take("function")
	if c.take("if", "exists"); !function || !c.take("pg_temp", ".") {
		sc.out.Effects |= ChangesSchema
	}
}

// rewritesTable reports whether an ALTER may compute a value for each row.
func (c cursor) rewritesTable() bool {
	return c.finds("add") && (c.finds("check") || c.finds("default") && !c.finds("by", "default")) ||
		c.finds("type") && c.finds("using") || c.finds("validate", "constraint")
}

// finds reports whether the given tokens come anywhere in the rest of the statement.
func (c cursor) finds(texts ...string) bool {
	for ; !c.atBoundary(); c.advance() {
		if c.take(texts...) {
			return true
		}
	}
	return false
}

// takeBeforeName passes an optional keyword, unless it is itself the name that must follow.
func (c *cursor) takeBeforeName(keyword string) {
	if ahead := *c; ahead.take(keyword) && !ahead.atEnd() {
		*c = ahead
	}
}

func (sc *scanner) add(verb Verb) { sc.addCommand(Command{Verb: verb}) }

// addCommand keeps a command if the session needs it, and if there is room.
func (sc *scanner) addCommand(c Command) {
	s := sc.out
	c.Index = s.Count
	needed := true
	switch last := len(s.Commands) - 1; c.Verb {
	case Insert, Copy, Begin, Start:
		needed = s.Count == 0
	case Commit, Rollback, RollbackTo: // the server's status tells what late ones have done
		needed = len(s.Commands) < sc.room/2
	case Ping, UnlockAll, CloseAll, DefaultMode, Listen, Unlisten, UnlistenAll: // these matter only if the session answers them itself
		needed = len(s.Commands) < sc.room/2
	case CreateSchema: // one without acceptDDL still runs
		needed = len(s.Commands) < sc.room/2
	case Execute:
		needed = last < 0 || s.Commands[last].Verb != Execute || s.Commands[last].Name != c.Name
	}
	s.verbs |= 1 << c.Verb
	if needed && len(s.Commands) == sc.room {
		s.Overflows = true
	} else if needed {
		s.Commands = append(s.Commands, c)
	}
}

// exactly adds a command if its statement ends at c.
func (sc *scanner) exactly(verb Verb, c cursor) {
	if verb != Other && c.atEnd() {
		sc.add(verb)
	}
}

// named adds a command if c is at a name.
func (sc *scanner) named(verb Verb, c cursor) {
	if name, ok := c.name(&sc.out.name); ok {
		sc.addCommand(Command{Verb: verb, Name: name})
	}
}

func (c *cursor) name(buf *Name) (Name, bool) {
	if !c.atIdent() {
		return Name{}, false
	}
	text := c.ident(buf)
	if len(text) >= len(buf) { // the server cuts at a character's boundary
		cut, _ := c.lexer.Ident(c.tok)
		text = []byte(cut)
	}
	return NameOf(text), len(text) > 0
}

// oneOrAll adds a command whose last token is a name or the given wildcard.
func (sc *scanner) oneOrAll(one, all Verb, wildcard string, c cursor) {
	if c.take(wildcard) {
		sc.exactly(all, c)
		return
	}
	ahead := c
	if ahead.advance(); one != Other && ahead.atEnd() {
		sc.named(one, c)
	}
}

func (sc *scanner) set(c cursor) {
	local := c.takeScope("local")
	if ahead := c; !local && ahead.takeScope("session") && ahead.atIdent() && !ahead.is("authorization") {
		c = ahead
	}
	if sc.depth > 1 && c.atEnd() && !local { // the name is spliced in
		sc.out.Effects |= Opaque
	}
	name := c.settingName()
	assigns := c.take("to") || c.take("=")
	if ahead := c; assigns && !local && ahead.take("default") && ahead.atEnd() && strings.HasPrefix(name, "default_") && PerTransaction(name[len("default_"):]) {
		sc.addCommand(Command{Verb: DefaultMode, Name: NameOf([]byte(name))})
	}
	if movesPath(name) || name == "schema" || name == "session" && c.take("authorization") {
		sc.path(c)
	} else if value, ok := c.lexer.AppendString(nil, c.tok); ok {
		sc.out.addValue(name, value)
	} else {
		sc.out.addValue(name, c.lexer.Text(c.tok))
	}
	switch {
	case name == "transaction" || name == "constraints":
	case local && !assigns:
		if name != "role" {
			sc.out.Effects |= Adjusts
		}
	case assigns && name != "", name == "role":
		sc.out.AddSetting(name, local)
	case isSettingPhrase(name):
		sc.out.Effects |= AnySetting
	case sc.depth > 1:
		sc.out.Effects |= Opaque
	default:
		sc.out.Effects |= AnySetting
	}
	if c.finds("default") || name == "time" && c.finds("local") || name == "names" && c.atBoundary() {
		sc.reset(name, local)
	}
}

func (sc *scanner) reset(name string, local bool) {
	if sc.out.resets(name, local); name == backend.ApplicationName {
		sc.addCommand(Command{Verb: ResetName, Local: local})
	}
}

// takeScope passes LOCAL or SESSION, unless the word starts the setting's name.
func (c *cursor) takeScope(word string) bool {
	ahead := *c
	if !ahead.take(word) || ahead.is(".") {
		return false
	}
	*c = ahead
	return true
}

// path takes the schemas or the role of a SET.
func (sc *scanner) path(c cursor) {
	if c.atEnd() { // the rest is spliced in
		sc.out.Effects |= AnyPath
	}
	for ; !c.atBoundary(); c.advance() {
		if c.atIdent() {
			sc.out.addSchema(string(c.ident(&sc.out.name)))
		} else if text, ok := c.lexer.AppendString(nil, c.tok); ok {
			sc.out.addSchema(string(text))
		} else if c.punct() != ',' {
			sc.out.Effects |= AnyPath
		}
	}
}

// isSettingPhrase reports whether word starts one of SET's special forms, such as TIME ZONE.
func isSettingPhrase(word string) bool {
	switch word {
	case "time", "names", "schema", "session", "characteristics", "xml":
		return true
	}
	return false
}

// settingName passes a dotted name. It returns "" if there is none, or only part of one.
func (c *cursor) settingName() string {
	var parts []string
	for more := true; more; more = c.take(".") {
		if !c.atIdent() {
			return ""
		}
		name, _ := c.lexer.Ident(c.tok)
		parts = append(parts, backend.FoldName(name))
		c.advance()
	}
	return strings.Join(parts, ".")
}

func (sc *scanner) discard(c cursor) {
	sc.out.Effects |= Releases
	switch {
	case c.take("all"):
		sc.out.resets("", false)
		sc.exactly(DiscardAll, c)
	case c.take("sequences"):
		sc.discarded = true
		sc.exactly(DiscardSequences, c)
	}
}

func (sc *scanner) prepare(c cursor) {
	if ahead := c; ahead.take("transaction") && ahead.tok.Kind == sqltext.String {
		sc.ends(Commit, c)
		return
	}
	if sc.depth > 0 {
		sc.out.Effects |= MayHold
		return
	}
	sc.out.Effects |= Prepares
	name, ok := c.name(&sc.out.name)
	for ok && !c.atEnd() {
		if c.take("as") && !c.atEnd() {
			sc.addCommand(Command{Verb: Prepare, Name: name, Start: c.tok.Start})
			return
		}
		c.advance()
	}
}

func (sc *scanner) declare(c cursor) {
	if c.finds("with", "hold") {
		sc.out.Effects |= Holds
	}
	sc.form = query
}

func (sc *scanner) do(c cursor) {
	for ; !c.atBoundary(); c.advance() {
		if c.take("language") {
			if name, _ := c.name(&sc.out.name); name.String() != "plpgsql" && string(c.lexer.Text(c.tok)) != "'plpgsql'" {
				sc.out.Effects |= Opaque
			}
			continue
		}
		source, ok := c.lexer.AppendString(nil, c.tok)
		if !ok {
			sc.out.Effects |= Unknown
		}
		inner := body(source, sc.dialect, sc.depth+1)
		sc.out.Add(&inner.Footprint)
		if inner.Defines != nil {
			sc.out.AddPossible(inner.Defines)
		}
		sc.adoptCalls(inner, source, c)
	}
}
