package classify

import (
	"strconv"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/upstream/backend"
)

// call notes what a built-in function does to the session. The cursor is at the opening parenthesis.
func (sc *scanner) call(function []byte) {
	switch sc.into().Effects |= EffectsOf(function); string(function) {
	case "set_config":
		sc.setConfig(sc.arguments())
	case "current_setting":
		if args, _ := sc.arguments(); len(args) > 0 && sc.depth == 0 {
			name, _ := args[0].literal()
			guess(&sc.out.Shows, name)
		}
	case "nextval", "setval":
		sc.draw(sc.arguments())
	case "lastval", "currval":
		sc.readSequence(sc.arguments())
	case "pg_backend_pid":
		sc.out.ShowsPID = sc.out.ShowsPID || sc.head.is("select") && sc.parens == 0 && (sc.inFrom == 0 || sc.afterFrom)
	}
}

// callAsField notes a built-in function that is written like a column of its argument.
func (sc *scanner) callAsField(function []byte) {
	if sc.into().Effects |= EffectsOf(function); string(function) == "nextval" {
		sc.into().Effects |= Draws | Dynamic
	}
}

// EffectsOf returns what a well-known function does to the session, whatever its arguments.
func EffectsOf(function []byte) Effects {
	switch string(function) {
	case "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared":
		return Holds
	case "pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all":
		return Releases
	case "setseed", "dblink_connect", "dblink_connect_u", "pg_replication_origin_session_setup",
		"pg_backup_start", "pg_start_backup", "isn_weak",
		"pg_create_logical_replication_slot", "pg_create_physical_replication_slot", // the slot may be temporary
		"pg_copy_logical_replication_slot", "pg_copy_physical_replication_slot":
		return Opaque
	case "query_to_xml", "query_to_xmlschema", "query_to_xml_and_xmlschema", "ts_stat", "ts_rewrite", "crosstab", "connectby",
		"table_to_xml", "schema_to_xml", "database_to_xml":
		return Unknown
	case "set_limit": // of pg_trgm
		return AnySetting
	}
	return 0
}

// define takes the body of a function that DDL defines. The cursor is just past AS.
func (sc *scanner) define() {
	if sc.inert && sc.tok.Kind == sqltext.String {
		source, _ := sc.lexer.AppendString(nil, sc.tok)
		sc.into().Add(&body(source, sc.dialect, sc.depth+1).Footprint)
	}
}

// AddPossible widens f by code that may as well not have run.
func (f *Footprint) AddPossible(other *Footprint) {
	own := f.Effects
	f.Add(other)
	f.Effects = own | other.Effects.Possibly()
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

// listedName returns the name in a whole statement such as pg_dump's, which makes a setting only if the server has it:
//
//	SELECT set_config(name, ..) FROM pg_settings WHERE name = '..'
func (sc *scanner) listedName(first argument, end int) ([]byte, bool) {
	if sc.depth > 0 || !first.alone(sqltext.Word) || !first.first.is("name") || end == 0 {
		return nil, false
	}
	c := sc.head
	if !c.take("select", "set_config", "(") && !c.take("select", "pg_catalog", ".", "set_config", "(") || c.tok.Start != first.first.tok.Start {
		return nil, false
	}
	for c.tok.Start < end && c.tok.Kind != sqltext.EOF {
		c.advance()
	}
	from := c.take("from", "pg_settings") || c.take("from", "pg_catalog", ".", "pg_settings")
	if !from || !c.take("where", "name", "=") || c.tok.Kind != sqltext.String {
		return nil, false
	}
	name, ok := c.lexer.AppendString(nil, c.tok)
	c.advance()
	return name, ok && c.atEnd()
}

func (sc *scanner) setConfig(args []argument, end int) {
	if len(args) == 0 {
		return
	}
	f, local, value := sc.into(), false, -1
	text, named := args[0].literal()
	if !named {
		text, named = sc.listedName(args[0], end)
	}
	name := backend.FoldName(string(text))
	if len(args) == 3 {
		flag, _ := args[2].literal()
		local = args[2].alone(sqltext.Word) && args[2].first.is("true") || string(flag) == "t" || string(flag) == "true"
		if value = sc.paramOf(args[1]); args[1].first.is("null") || name == backend.ApplicationName && !args[1].alone(sqltext.String) {
			f.resets(name, local)
		}
	}
	switch param := sc.paramOf(args[0]); {
	case named:
		f.AddSetting(name, local)
	case param >= 0:
		sc.addSettingParam(SettingParam{Name: param, Value: value, Local: local})
	case local: // the name of a custom setting outlasts the transaction
		f.Effects |= AnyPath | Adjusts | Taints
	default:
		f.Effects |= Opaque
	}
	if len(args) < 2 {
		return
	}
	if text, ok := args[1].literal(); ok {
		f.addValue(name, text)
	} else if value >= 0 && named {
		sc.addSettingParam(SettingParam{Name: -1, Value: value, Setting: name, Local: local})
	} else if movesPath(name) {
		f.Effects |= AnyPath
	}
}

// paramOf returns the index of the client's parameter that an argument is, or -1.
func (sc *scanner) paramOf(a argument) int {
	if sc.depth > 0 || !a.alone(sqltext.Param) {
		return -1
	}
	n, _ := strconv.Atoi(string(a.first.lexer.Text(a.first.tok)[1:]))
	return n - 1
}

func (sc *scanner) addSettingParam(p SettingParam) {
	if len(sc.out.SettingParams) == maxSettings {
		sc.out.Effects |= Opaque
		return
	}
	sc.out.SettingParams = append(sc.out.SettingParams, p)
}

func (sc *scanner) draw(args []argument, _ int) {
	if len(args) > 0 {
		if text, ok := args[0].literal(); ok {
			if c := newCursor(text, sc.dialect); c.atIdent() {
				var room [2 * len(Name{})]byte
				target := append(room[:0], sc.out.target...)
				sc.writes(c, Fill)
				sc.out.target = append(sc.out.target[:0], target...)
				return
			}
		}
	}
	sc.into().Effects |= Draws | Dynamic
}
