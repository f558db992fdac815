package classify

import (
	"slices"
	"strconv"

	"pgcarpool/internal/sqltext"
)

// call notes what a built-in function does to the session. The cursor is at the opening parenthesis.
func (sc *scanner) call(function []byte) {
	switch string(function) {
	case "set_config":
		sc.setConfig(sc.arguments())
	case "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared":
		sc.out.Effects |= Holds
	case "pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all":
		sc.out.Effects |= Releases
	case "setseed", "dblink_connect", "dblink_connect_u", "pg_replication_origin_session_setup",
		"pg_backup_start", "pg_start_backup":
		sc.out.Effects |= Opaque
	case "pg_create_logical_replication_slot", "pg_create_physical_replication_slot":
		if args, _ := sc.arguments(); len(args) > 2 { // the third makes the slot temporary
			sc.out.Effects |= Opaque
		}
	case "query_to_xml", "query_to_xmlschema", "query_to_xml_and_xmlschema", "ts_stat", "crosstab":
		sc.runsText(sc.arguments())
	case "set_limit": // of pg_trgm
		sc.out.Effects |= AnySetting
	case "pg_notify":
		sc.out.Effects |= Notifies
	case "pg_listening_channels":
		sc.out.Effects |= ListsChannels
	case "nextval", "setval":
		sc.draw(sc.arguments())
	case "lastval", "currval":
		sc.readSequence(sc.arguments())
	}
}

// mention notes the custom settings that a definition would make, in case it is used and gone before it can be
// read from the catalog. The cursor is just past a word of DDL.
func (sc *scanner) mention(word []byte) {
	switch {
	case string(word) == "set_config" && sc.punct() == '(':
		inner := scanner{cursor: sc.cursor, out: new(Summary), dialect: sc.dialect, depth: sc.depth + 1}
		inner.setConfig(inner.arguments())
		sc.out.Mention(&inner.out.Footprint)
	case string(word) == "as" && sc.tok.Kind == sqltext.String:
		source, _ := sc.lexer.AppendString(nil, sc.tok)
		sc.out.Mention(&body(source, sc.dialect, sc.depth+1).Footprint)
	}
}

// argument is one argument of a call.
type argument struct {
	first cursor
	end   int
}

// maxArgumentTokens bounds the look-ahead, which nested calls would make quadratic.
const maxArgumentTokens = 1024

// arguments looks ahead over a call. It returns no arguments and no end if the call is broken or very long.
func (sc *scanner) arguments() (args []argument, end int) {
	c := sc.cursor
	starts := true
	for depth, n := 1, 0; n < maxArgumentTokens; n++ {
		c.advance()
		switch p := c.punct(); {
		case c.atEnd():
			return args[:min(len(args), 1)], 0
		case p == '(' || p == '[':
			depth++
		case p == ')' && depth == 1:
			return args, c.tok.End
		case p == ')' || p == ']':
			depth--
		case p == ',' && depth == 1:
			starts = true
			continue
		}
		if starts {
			args, starts = append(args, argument{first: c}), false
		}
		args[len(args)-1].end = c.tok.End
	}
	return args[:min(len(args), 1)], 0
}

// alone reports whether the argument is one token of the given kind, perhaps with a cast.
func (a argument) alone(kind sqltext.Kind) bool {
	c := a.first
	last := c.tok
	if c.advance(); c.take("::") {
		c.take("pg_catalog", ".")
		last = c.tok
	}
	return a.first.tok.Kind == kind && last.End == a.end
}

func (a argument) literal() ([]byte, bool) {
	if !a.alone(sqltext.String) {
		return nil, false
	}
	return a.first.lexer.AppendString(nil, a.first.tok)
}

func (sc *scanner) setConfig(args []argument, _ int) {
	if len(args) == 0 {
		return
	}
	local := false
	if len(args) == 3 {
		flag, _ := args[2].literal()
		local = args[2].alone(sqltext.Word) && args[2].first.is("true") || string(flag) == "t" || string(flag) == "true"
		if args[1].first.is("null") {
			name, _ := args[0].literal()
			sc.out.resets(FoldSetting(name), local)
		}
	}
	if name, ok := args[0].literal(); ok {
		sc.out.AddSetting(FoldSetting(name), local)
		return
	}
	if first := args[0].first; sc.depth == 0 && args[0].alone(sqltext.Param) {
		if n, err := strconv.Atoi(string(first.lexer.Text(first.tok)[1:])); err == nil && n > 0 {
			sc.out.SettingParams = append(sc.out.SettingParams, SettingParam{Index: n - 1, Local: local})
			return
		}
	}
	if !local {
		sc.out.Effects |= Opaque
	}
}

// runsText handles a function whose first argument is a query.
func (sc *scanner) runsText(args []argument, _ int) {
	if len(args) > 0 {
		if text, ok := args[0].literal(); ok {
			inner := body(text, sc.dialect, sc.depth+1)
			sc.out.Add(&inner.Footprint)
			return
		}
	}
	sc.out.Effects |= Unknown
	sc.out.addRef(AnyFunction())
}

func (sc *scanner) draw(args []argument, _ int) {
	if len(args) > 0 {
		if text, ok := args[0].literal(); ok {
			if c := newCursor(text, sc.dialect); c.atIdent() {
				target := sc.target
				sc.writes(c, true)
				sc.target = target
				return
			}
		}
	}
	sc.out.Effects |= Draws
}

func (sc *scanner) readSequence(args []argument, end int) {
	sc.out.Effects |= ReadsSequences
	calls := sc.out.SequenceCalls
	nested := len(calls) > 0 && sc.nameStart < calls[len(calls)-1].End
	if sc.form == definition || sc.form == utility && sc.depth == 0 || sc.discarded || nested || end == 0 || len(args) > 1 {
		return
	}
	call := SequenceCall{Start: sc.nameStart, End: end, NoSubquery: sc.form == invocation, AfterEnd: sc.ended}
	if call.AsTable = sc.afterFrom; call.AsTable {
		call.Aliased = sc.aliasAt(end)
	}
	if len(args) == 1 {
		call.ArgStart, call.ArgEnd = args[0].first.tok.Start, args[0].end
	}
	sc.out.SequenceCalls = append(sc.out.SequenceCalls, call)
}

// aliasAt reports whether an alias follows the table that ends at the given offset.
func (sc *scanner) aliasAt(end int) bool {
	c := sc.cursor
	for c.tok.Start < end && c.tok.Kind != sqltext.EOF {
		c.advance()
	}
	return c.atIdent() && !slices.ContainsFunc([]string{
		"where", "join", "cross", "left", "right", "full", "inner", "natural", "on", "using", "group", "having",
		"order", "limit", "offset", "fetch", "for", "union", "intersect", "except", "returning", "window",
	}, c.is)
}
