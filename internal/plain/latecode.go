package plain

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// lateJudge reads some texts, and all that the verdict on them reaches.
type lateJudge struct {
	flow
	verdict   *Verdict
	closed    bool
	functions []*function // that are not built in
	tables    []*object   // each once, though it may be reached by its name and by its OID
	rows      []*row
	stamps    map[string]taint // the columns to which the write that is being judged may give the time
	inBodies  wordSet          // what functions name
	looks     bool             // a parsed definition may look for a duplicate
	does      bool             // a text is a DO
	tested    []int            // the numbers of the columns that parsed conditions compare
	views     int
	steps     int // past maxSteps it is in doubt
}

func newLateJudge(v *Verdict, closed bool) *lateJudge {
	j := &lateJudge{verdict: v, closed: closed, flow: flow{defined: map[spring]origins{}, named: wordSet{}, called: wordSet{}, into: wordSet{}, filled: map[string][]string{}, rowTypes: map[string][]column{}, unpacked: map[string]origins{}, rounded: wordSet{}, listed: setOf(star), deleted: wordSet{}, own: wordSet{}}}
	for _, o := range v.objects {
		if len(o.relations) > 0 && !slices.ContainsFunc(j.tables, func(other *object) bool { return slices.Equal(other.relations, o.relations) }) {
			j.tables = append(j.tables, o)
		}
		for _, f := range o.functions {
			if !f.BuiltIn && !slices.ContainsFunc(j.functions, func(other *function) bool { return other.OID == f.OID }) {
				j.functions, j.own[f.Name] = append(j.functions, f), true
			}
		}
	}
	j.columnsOf = j.columnsNamed
	return j
}

func (j *lateJudge) columnsNamed(name string) (columns []column) {
	for _, o := range j.tables {
		if slices.ContainsFunc(o.relations, func(r relation) bool { return r.Name == name }) {
			if columns != nil || len(o.relations) > 1 {
				return nil
			}
			columns = slices.SortedFunc(slices.Values(o.layout.columns), func(a, b column) int { return a.number - b.number })
		}
	}
	return columns
}

func (j *lateJudge) columnsOfType(oid uint32) []column {
	for _, o := range j.tables {
		if len(o.relations) == 1 && o.relations[0].rowType == oid {
			return j.columnsNamed(o.relations[0].Name)
		}
	}
	return nil
}

func (j *lateJudge) risk(d sqltext.Dialect, texts []Text) *Risk {
	v, runs := j.verdict, false
	for _, text := range texts {
		for all := newCursor(text.SQL, d); !all.done(); {
			runs = j.readOwn(all.takeStatement(), text) || runs
		}
	}
	mayMeetUnknownKey := func(w *storing) bool {
		return (w.skips && w.inserted != nil || v.Unread && len(w.updated) > 0) && !j.accumulates(&row{storing: w, layout: new(layout)})
	}
	switch blind := j.closed || v.Unread; {
	case !runs:
		return nil
	case blind && (j.calls || slices.ContainsFunc(j.writes, mayMeetUnknownKey)):
		return new(Risk)
	}
	unseen, inTexts := false, j.named
	j.named = wordSet{}
	for _, f := range j.functions {
		unseen = !j.readFunction(f) && v.Kinds.Has(Unseen) && f.Volatility == catalog.Volatile && !IsKnownExtension(f.Extension) || unseen
	}
	j.body, j.inBodies = body{}, maps.Clone(j.named)
	maps.Copy(j.named, inTexts)
	for _, o := range j.tables {
		j.readTable(o)
	}
	if v.Kinds.Has(HidesSQL) && j.mayHideWrite() {
		return new(Risk)
	}
	if risk := j.judge(); risk != nil || !unseen {
		return risk
	}
	return &Risk{Unseen: true}
}

// mayHideWrite reports false if the SQL that is hidden is in functions which the server lets only read, or is known to define things.
func (j *lateJudge) mayHideWrite() bool {
	for name := range j.named {
		if builtins[name].kinds.Has(HidesSQL) {
			return true
		}
	}
	isVolatile := func(f *function) bool { return f.Volatility == catalog.Volatile }
	return j.does || strings.HasSuffix(j.verdict.Cause.Why, reachesTooMuch.why) || len(j.functions) == 0 || slices.ContainsFunc(j.functions, isVolatile) && slices.ContainsFunc(j.functions, mayExecuteWrite)
}

// mayExecuteWrite reports false if the first string behind each EXECUTE of a function begins a definition.
func mayExecuteWrite(f *function) bool {
	if f.Language != "plpgsql" {
		return f.Language != "sql" && f.body != nil
	}
	for c := newCursor([]byte(f.Source), standard); !c.done(); c.advance() {
		if c.take("execute") {
			c.takeName()
			c.take("(")
			text, _ := c.lexer.StringValue(c.tok)
			if inner := newCursor([]byte(text), standard); c.tok.Kind != sqltext.String || !inner.is("create", "alter", "drop", "comment", "grant") || inner.hasAny(";") {
				return true
			}
		}
	}
	return false
}

// readOwn reads a client's statement, and reports whether it runs anything. One that is prepared runs only by an EXECUTE.
func (j *lateJudge) readOwn(c cursor, text Text) (runs bool) {
	prepares := c.is("prepare")
	switch j.values, j.inCode = text.Values, text.Executed || prepares; {
	case c.is("do"):
		j.does = true
		j.readStrings(c)
	case prepares, c.startsQuery(), c.is("call", "execute", "copy"), c.is("explain") && c.hasAny("analyze", "analyse"):
		j.findFields(c)
		if c.is("copy") && c.hasAny("from") && !c.next().is("(") { // its defaults and triggers may give the time
			j.begin(takeTarget(c.next())).inserted = map[string][]origins{}
			return true
		}
		before := len(j.writes)
		out := j.read(c, true)
		if rest := out.without(func(s strand) bool { return s.kind == aResult }); len(j.writes) == before && len(out)-len(rest) == 1 { // only the client gets that
			out = rest
		}
		for _, w := range j.writes[before:] {
			w.clients = true
		}
		j.loose = append(j.loose, out...)
	default:
		return false
	}
	return !prepares
}

var (
	// A function makes a new ID if it has many random bits, and neither stores nor branches.
	randomWords = regexp.MustCompile(`(?i)\b(md5 ?\( ?random|gen_random_\w+|uuid_?\w*v4) ?\(`)
	actingWords = regexp.MustCompile(`(?i)\b(insert|update|merge|delete|new|execute|if|case|coalesce)\b`)
	unquote     = strings.NewReplacer(`"`, ";", "'", ";", "`", ";").Replace
)

// readFunction reports false if it cannot.
func (j *lateJudge) readFunction(f *function) (read bool) {
	j.enter(f)
	j.called[f.Name] = j.called[f.Name] || j.onlyComputes(f.Name)
	result := origins{{spring: argumentOf(f.Name, star), through: cut}}
	switch read = true; {
	case f.Tree != "":
		j.loose = append(j.loose, strand{spring: argumentOf(f.Name, star)})
		result = append(result, j.readTree(f.Tree, false)...)
		j.noteTablesRead(f.Tree)
	case f.Language != "sql" && f.Language != "plpgsql":
		if read = f.Sort == "a"; f.body != nil { // its strings may be SQL
			j.body, j.loose = body{}, append(j.loose, strand{spring: argumentOf(f.Name, star)})
			j.readCode(unquote(f.Source))
		}
	case randomWords.MatchString(f.Source) && !actingWords.MatchString(f.Source):
		result = nil
	default:
		result = j.readCode(f.Source).without(func(s strand) bool { return s.name == star })                  // a whole row goes on under its columns' names
		if newCursor([]byte(f.Source), standard).hasAny("into", "for", "foreach", "execute", "open", "set") { // or only its callers get that
			j.loose = append(j.loose, result...)
		}
		j.readReturnedRows(f)
		for i, mode := range f.Modes {
			if mode != "i" && i < len(f.Names) {
				result = append(result, strand{spring: argumentOf(f.Name, f.Names[i])})
				result = append(result, j.wholeOf(f.Names[i])...)
			}
		}
	}
	j.define(spring{aResult, f.Name}, result)
	j.define(spring{aResult, strconv.Itoa(int(f.OID))}, result)
	return read
}

// readReturnedRows gives NEW what a trigger returns in its place: a variable's fields by their names, and all else to each column.
func (j *lateJudge) readReturnedRows(f *function) {
	isRow := func(s strand) bool { return s.spring == spring{newColumn, star} || s.spring == spring{aName, "old"} }
	for c := newCursor([]byte(f.Source), standard); f.Result == triggerOID && !c.done(); c.advance() {
		rest := *c.next()
		if !c.is("return") {
			continue
		}
		value := rest.takeStatement()
		name := nameAlone(value)
		if call := value; call.takeAny("json_populate_record", "jsonb_populate_record", "populate_record") && call.take("(", "new", ",") { // only NEW's own types round
			value = call.takeUntil()
		}
		if name == "" || j.into[name] {
			j.define(spring{newColumn, star}, j.value(value).without(isRow))
		}
		j.define(spring{newColumn, star}, j.defined[spring{aName, name}].without(isRow))
		for _, field := range j.filled[name] {
			j.define(spring{newColumn, field}, j.defined[spring{aName, field}])
		}
	}
}

// noteTablesRead names the tables of a parsed body, as a text would, unless it has only an insert's own target.
func (j *lateJudge) noteTablesRead(tree string) {
	if treeInserts.MatchString(tree) && strings.Count(tree, "{RANGETBLENTRY ") == 1 {
		return
	}
	for _, o := range j.tables {
		for _, r := range o.relations {
			if strings.Contains(tree, fmt.Sprintf(":relid %d ", r.OID)) {
				j.named[r.Name] = true
			}
		}
	}
}

// onlyComputes reports whether each function of a name is immutable. An operator or a definition that calls one passes on the arguments itself.
func (j *lateJudge) onlyComputes(name string) bool {
	return !slices.ContainsFunc(j.functions, func(f *function) bool { return f.Name == name && f.Volatility != catalog.Immutable })
}

// enter notes where a function's arguments come from. Unless its calls are seen, as an operator's are not, they may be anything.
func (j *lateJudge) enter(f *function) {
	clear(j.rowTypes)
	j.body = body{f.Name, wordSet{}, f.Language == "plpgsql" && !strings.Contains(strings.ToLower(f.Source), "use_column")}
	var defaults []*catalog.Node
	if root, ok := catalog.ParseTree(f.Defaults); ok && len(root.Items) == 1 {
		defaults = root.Items[0].Items
	}
	inputs := 0
	for i := range f.Types {
		mode, names := "i", []string{"$" + strconv.Itoa(i+1)}
		if i < len(f.Modes) {
			mode = f.Modes[i]
		}
		if i < len(f.Names) && f.Names[i] != "" {
			names = append(names, f.Names[i])
		}
		var o origins
		if mode != "o" && mode != "t" {
			o = origins{{spring: argumentOf(f.Name, numbered(inputs+1))}, {spring: spring{anUncalled, f.Name}}}
			if mode == "v" || inputs < i {
				o = append(o, strand{spring: argumentOf(f.Name, star)})
			}
			if n := inputs - f.Required; 0 <= n && n < len(defaults) {
				o = append(o, nodeOrigins(defaults[n])...)
				j.define(argumentOf(f.Name, star), nodeOrigins(defaults[n]))
			}
			inputs++
		}
		for _, name := range names {
			j.body.arguments[name], j.rowTypes[name] = true, j.columnsOfType(f.Types[i])
			j.define(argumentOf(f.Name, name), append(o, strand{spring: argumentOf(f.Name, lastOf(names))}, strand{spring: spring{anAssigned, name}}))
		}
	}
}

// readTable takes the parsed definitions of an object's tables, and the triggers whose code is not SQL.
func (j *lateJudge) readTable(o *object) {
	isNamed := slices.ContainsFunc(o.relations, func(r relation) bool { return j.named[r.Name] })
	for _, p := range o.layout.trees {
		j.readTree(p.tree, p.kind != catalog.View)
		switch p.kind {
		case catalog.Rule:
			onlyNotifies := strings.Count(p.tree, "{QUERY ") == strings.Count(p.tree, "{NOTIFY")
			j.looks, j.returns = j.looks || !onlyNotifies, true
		case catalog.View:
			j.looks, j.views = j.looks || isNamed, j.views+1
		default:
		}
	}
	for _, e := range o.effects {
		isUnread := func(f *function) bool { return f.OID == e.trigger.function && f.Language != "plpgsql" }
		if e.trigger != nil && slices.ContainsFunc(j.functions, isUnread) { // it may stamp each column that it is told of, as moddatetime does
			for _, name := range e.trigger.arguments {
				j.define(spring{newColumn, name}, from(theClock, ""))
			}
		}
	}
}
