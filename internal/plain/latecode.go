package plain

import (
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
	rows      []*row
	stamps    map[string]taint // the columns to which the write that is being judged may give the time
	looks     bool             // a parsed definition may look for a duplicate
	does      bool             // a text is a DO
	tested    []int            // the numbers of the columns that parsed conditions compare
	views     int
	steps     int // past maxSteps it is in doubt
}

func newLateJudge(v *Verdict, closed bool) *lateJudge {
	j := &lateJudge{verdict: v, closed: closed, flow: flow{defined: map[spring]origins{}, named: wordSet{}, deleted: wordSet{}, own: wordSet{}}}
	for _, o := range v.objects {
		for _, f := range o.functions {
			if !f.BuiltIn {
				j.functions, j.own[f.Name] = append(j.functions, f), true
			}
		}
	}
	return j
}

func (j *lateJudge) risk(d sqltext.Dialect, texts []Text) *Risk {
	v, runs := j.verdict, false
	for _, text := range texts {
		for all := newCursor(text.SQL, d); !all.done(); {
			runs = j.readOwn(all.takeStatement(), text) || runs
		}
	}
	mayMeetUnknownKey := func(w *storing) bool {
		return (w.skips && w.inserted != nil || v.Unread && len(w.updated) > 0) && !w.accumulates()
	}
	switch blind := j.closed || v.Unread; {
	case !runs:
		return nil
	case v.Kinds.Has(HidesSQL) && !j.onlyReads(), blind && (j.calls || slices.ContainsFunc(j.writes, mayMeetUnknownKey)):
		return new(Risk)
	}
	unseen := false
	for _, f := range j.functions {
		unseen = !j.readFunction(f) && v.Kinds.Has(Unseen) && f.Volatility == catalog.Volatile && !isKnownExtension(f.Extension) || unseen
	}
	for _, o := range v.objects {
		j.readTable(o)
	}
	if risk := j.judge(); risk != nil || !unseen {
		return risk
	}
	return &Risk{Unseen: true}
}

// onlyReads reports whether the texts write nothing themselves, and the SQL that is hidden is in functions which the server lets only read.
func (j *lateJudge) onlyReads() bool {
	for name := range j.named {
		if builtins[name].kinds.Has(HidesSQL) {
			return false
		}
	}
	return len(j.writes)+len(j.deleted) == 0 && len(j.functions) > 0 && !j.does &&
		!slices.ContainsFunc(j.functions, func(f *function) bool { return f.Volatility == catalog.Volatile })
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
		before, out := len(j.writes), j.read(c, true)
		if rest := out.without(func(s strand) bool { return s.kind == aResult }); len(j.writes) == before && len(out)-len(rest) == 1 { // only the client gets that
			out = rest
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
func (j *lateJudge) readFunction(f *function) bool {
	j.loose = append(j.loose, treeOrigins(f.Defaults)...)
	var result origins
	switch {
	case f.Tree != "":
		result = j.readTree(f.Tree, false)
	case f.Language != "sql" && f.Language != "plpgsql":
		if f.body != nil { // its strings may be SQL
			j.readCode(unquote(f.Source))
		}
		return f.Sort == "a"
	case randomWords.MatchString(f.Source) && !actingWords.MatchString(f.Source):
	default:
		result = j.readCode(f.Source)
		if selectsIntoNew(f.Source) {
			j.define(spring{newColumn, star}, result)
		}
		j.loose = append(j.loose, result.without(func(s strand) bool { return s.spring == spring{newColumn, star} })...) // RETURN NEW goes to no name
	}
	j.define(spring{aResult, f.Name}, result)
	j.define(spring{aResult, strconv.Itoa(int(f.OID))}, result)
	return true
}

// selectsIntoNew reports whether a body has NEW, or a column of it, among the targets of an INTO.
func selectsIntoNew(body string) bool {
	for c, last := newCursor([]byte(body), standard), ""; !c.done(); c.advance() {
		if last != "insert" && last != "merge" && c.take("into") {
			for c.take("strict"); c.atName(); c.take(",") {
				if c.takeName()[0] == "new" {
					return true
				} else if !c.is(",") {
					break
				}
			}
		}
		last = c.word()
	}
	return false
}

// readTable takes the parsed definitions of an object's tables, and the triggers whose code is not SQL.
func (j *lateJudge) readTable(o *object) {
	isNamed := slices.ContainsFunc(o.relations, func(r relation) bool { return j.named[r.Name] })
	for _, p := range o.layout.trees {
		j.readTree(p.tree, p.kind != catalog.View)
		switch p.kind {
		case catalog.Rule:
			j.looks, j.returns = true, true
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
