package classify

import (
	"strings"

	"pgcarpool/internal/sqltext"
)

// command classifies the statement that starts at the cursor by its first words. It consumes nothing.
func (sc *scanner) command() {
	c := sc.cursor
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
	if !c.take("select") {
		return
	}
	verb := Other
	switch c.take("pg_catalog", "."); {
	case c.tok.Kind == sqltext.Number && string(c.lexer.Text(c.tok)) == "1":
		verb = Ping
		c.advance()
	case c.take("lastval", "(", ")"):
		verb = LastVal
	case c.take("pg_advisory_unlock_all", "(", ")"):
		verb = UnlockAll
	}
	sc.exactly(verb, c)
}

func (sc *scanner) transactionCommand(verb []byte, c cursor) bool {
	switch string(verb) {
	case "begin", "start":
		sc.out.Opens = true
		if c.take("transaction") || string(verb) == "begin" {
			sc.exactly(Begin, c)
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
		_ = c.take("work") || c.take("transaction")
		if c.take("to") {
			c.takeBeforeName("savepoint")
			sc.named(RollbackTo, c)
			break
		}
		sc.ends(Rollback, c)
	case "savepoint":
		sc.named(Savepoint, c)
	case "release":
		c.takeBeforeName("savepoint")
		sc.named(Release, c)
	default:
		return false
	}
	return true
}

func (sc *scanner) ends(verb Verb, c cursor) {
	sc.ended = true
	sc.out.Opens = sc.out.Opens || c.finds("and", "chain")
	sc.add(verb)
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
		sc.add(Reset)
		name := c.settingName()
		if sc.out.resets(name, false); IsCustom(name) {
			sc.out.AddSetting(name, false)
		}
	case "discard":
		sc.discard(c)
	case "prepare":
		sc.prepare(c)
	case "deallocate":
		sc.out.Effects |= Releases
		if sc.depth > 0 {
			sc.out.Effects |= Deallocates
		}
		c.takeBeforeName("prepare")
		sc.oneOrAll(Deallocate, DeallocateAll, "all", c)
	case "listen":
		sc.out.Effects |= Listens
		sc.oneOrAll(Listen, Other, "*", c)
	case "unlisten":
		sc.oneOrAll(Unlisten, UnlistenAll, "*", c)
		if sc.depth > 0 {
			sc.out.Effects |= ListsChannels
		}
	case "notify":
		sc.out.Effects |= Notifies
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
		sc.out.Effects |= MayHold // search_path may start with pg_temp
		if c.take("or", "replace"); !c.takeTemporary() {
			sc.out.Effects |= ChangesSchema
		} else if !c.finds("on", "commit", "drop") {
			sc.out.Effects |= Holds
		}
	case "alter", "drop", "grant", "revoke", "reassign", "import":
		sc.form, sc.inert = definition, !c.rewritesTable()
		sc.out.Effects |= ChangesSchema | Releases
	case "truncate":
		c.take("table")
		for sc.writes(c, false); !c.atEnd(); c.advance() {
			if ahead := c; ahead.take(",") {
				sc.writes(ahead, false)
			}
		}
	case "copy":
		sc.add(Copy)
		if c.take("binary"); c.finds("from") {
			sc.writes(c, true)
		}
	case "refresh":
		sc.form = definition
	case "call", "execute":
		sc.form = invocation
	case "do":
		sc.out.Runs = true
		sc.do(c)
	}
}

// rewritesTable reports whether an ALTER may compute a value for each row.
func (c cursor) rewritesTable() bool {
	return c.finds("add") && (c.finds("check") || c.finds("default") && !c.finds("by", "default")) ||
		c.finds("type") && c.finds("using") || c.finds("validate", "constraint")
}

// finds reports whether the given tokens come anywhere in the rest of the statement.
func (c cursor) finds(texts ...string) bool {
	for ; !c.atEnd(); c.advance() {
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

func (sc *scanner) add(verb Verb) *Command {
	sc.out.Commands = append(sc.out.Commands, Command{Verb: verb, Index: sc.out.Count})
	return &sc.out.Commands[len(sc.out.Commands)-1]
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
		sc.add(verb).Name = name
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
	local := c.take("local")
	if ahead := c; !local && ahead.take("session") && ahead.atIdent() && !ahead.is("authorization") {
		c = ahead
	}
	if sc.depth > 1 && c.atEnd() && !local { // the name is spliced in
		sc.out.Effects |= Opaque
	}
	name := c.settingName()
	assigns := c.take("to") || c.take("=")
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
	if c.finds("default") || name == "time" && c.finds("local") {
		sc.out.resets(name, local)
		sc.add(Reset)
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
		parts = append(parts, FoldSetting([]byte(name)))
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
	name, ok := c.name(&sc.out.name)
	for ok && !c.atEnd() {
		if c.take("as") && !c.atEnd() {
			command := sc.add(Prepare)
			command.Name, command.Head, command.Start = name, sc.tok.Start, c.tok.Start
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
	for ; !c.atEnd(); c.advance() {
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
		if text := c.lexer.Text(c.tok); text[0] == '$' && !sc.discarded { // the block is there as it is
			sc.adoptCalls(inner, c.tok.Start+(len(text)-len(source))/2)
		}
	}
}

// adoptCalls takes over the sequence calls of a block that starts at the given offset.
func (sc *scanner) adoptCalls(block *Summary, offset int) {
	sc.ended = sc.ended || block.Has(Commit, Rollback)
	for _, call := range block.SequenceCalls {
		call.Start, call.End, call.ArgStart, call.ArgEnd = call.Start+offset, call.End+offset, call.ArgStart+offset, call.ArgEnd+offset
		call.AfterEnd = sc.ended // a loop may come back to it
		sc.out.SequenceCalls = append(sc.out.SequenceCalls, call)
	}
}
