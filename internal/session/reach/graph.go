package reach

import (
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/sqltext"
)

//go:embed graph.sql
var graphSQL string

// graph is an immutable reading of the catalog.
type graph struct {
	versions versions
	effects  classify.Effects                // of all reaches together
	reaches  map[classify.Ref]*Reach         // only those that are not empty
	callees  map[classify.Ref][]classify.Ref // what each object leads to directly
	names    map[classify.Ref]string         // by their Use; see remember
	customs  []string                        // the custom settings of all reaches together
	domains  bool                            // users have made some
	met      *refSet                         // see Catalog.Meet; the one part that changes
}

// eventTriggers is the Ref that all DDL reaches. No real name is empty.
func eventTriggers() classify.Ref { return classify.NewRef(classify.Call, "") }

// ambient is the Ref that every statement reaches: the functions behind operators, casts and domains.
func ambient() classify.Ref { return classify.NewRef(classify.Use, "") }

// builder gathers what each object does itself, and which objects lead to it.
type builder struct {
	graph
	callers  map[classify.Ref][]classify.Ref
	children map[classify.Ref][]classify.Ref
}

// newGraph builds a graph from the rows of graph.sql.
func newGraph(v versions, names map[classify.Ref]string, rows [][]string) (*graph, error) {
	b := builder{
		graph: graph{
			versions: v, reaches: map[classify.Ref]*Reach{},
			callees: map[classify.Ref][]classify.Ref{}, names: names, met: new(refSet),
		},
		callers: map[classify.Ref][]classify.Ref{}, children: map[classify.Ref][]classify.Ref{},
	}
	b.name("")
	for _, row := range rows {
		if err := b.addRow(row); err != nil {
			return nil, fmt.Errorf("read the catalog: %w", err)
		}
	}
	for _, r := range b.reaches {
		b.customs = append(append(b.customs, r.Settings...), r.Locals...)
	}
	slices.Sort(b.customs)
	b.customs = slices.DeleteFunc(slices.Compact(b.customs), func(name string) bool { return !classify.IsCustom(name) })
	b.spread()
	for parent := range b.children {
		b.adopt(parent)
	}
	return &b.graph, nil
}

func refKind(word string) (classify.RefKind, bool) {
	switch word {
	case "use":
		return classify.Use, true
	case "call":
		return classify.Call, true
	case "write":
		return classify.Write, true
	}
	return classify.Fill, word == "fill"
}

func (b *builder) addRow(row []string) error {
	if len(row) != 4 {
		return fmt.Errorf("a row has %d columns", len(row))
	}
	kind, _ := refKind(row[0])
	from, what, value := classify.NewRef(kind, row[1]), row[2], row[3]
	b.name(row[1])
	if kind == classify.Call && (what == "source" || what == "language" || what == "locked") {
		b.link(classify.AnyFunction(), from)
	}
	if kind, ok := refKind(what); ok {
		b.link(from, b.name(value).As(kind))
		return nil
	}
	switch what {
	case "child":
		child := classify.NewRef(classify.Write, value)
		b.callers[child], b.children[from] = append(b.callers[child], from), append(b.children[from], child)
	case "sequence":
		oid, err := strconv.ParseUint(value, 10, 32)
		b.widen(from, &Reach{Sequences: []uint32{uint32(oid)}})
		return err
	case "namesakes":
		r := Reach{Namesakes: []string{row[1]}}
		if !plainName.MatchString(row[1]) {
			r = Reach{Footprint: classify.Footprint{Effects: classify.Draws}}
		}
		b.widen(from, &r)
	case "locked":
		b.widen(from, &Reach{Footprint: classify.Footprint{Effects: classify.Unread}})
	case "domain":
		b.domains = true
	case "setting":
		var r Reach
		r.AddSetting(classify.FoldSetting([]byte(value)), true)
		b.widen(from, &r)
	case "source":
		body := classify.Body([]byte(value), sqltext.Dialect{StandardStrings: true})
		for _, ref := range body.Refs {
			b.link(from, ref)
		}
		for name := range body.Names() {
			b.name(string(name))
		}
		b.widen(from, stateOf(&body))
	default:
		b.addForeign(from, value)
	}
	return nil
}

// plainName matches what is safe in any encoding and inside any quoting.
var plainName = regexp.MustCompile(`^\w+$`)

// Signs in a language that we cannot lex: of a call, and of a custom setting or the interpreter's own state.
var (
	foreignCall  = regexp.MustCompile(`(\w+)"?\s*\(`)
	foreignState = regexp.MustCompile(`(?i:set_config|setseed|\bset\s+(session\s+)?[\w"]*[.%{'$])|\bGD\b|_SHARED\b`)
)

func (b *builder) addForeign(function classify.Ref, source string) {
	effects := classify.Unknown
	if foreignState.MatchString(source) {
		effects |= classify.Opaque
	}
	b.widen(function, &Reach{Footprint: classify.Footprint{Effects: effects}})
	for _, match := range foreignCall.FindAllStringSubmatch(source, -1) {
		b.link(function, b.name(match[1]).As(classify.Call))
		b.link(function, b.name(strings.ToLower(match[1])).As(classify.Call))
	}
}

// name records a name, and returns its Use.
func (b *builder) name(name string) classify.Ref { return remember(b.names, name) }

func (b *builder) link(from, to classify.Ref) {
	if callers := b.callers[to]; len(callers) == 0 || callers[len(callers)-1] != from {
		b.callers[to] = append(callers, from)
		b.callees[from] = append(b.callees[from], to)
	}
}

// widen adds to what ref reaches, and reports whether that changed.
func (b *builder) widen(ref classify.Ref, more *Reach) bool {
	r := b.reaches[ref]
	if r == nil {
		r = &Reach{}
	}
	if !r.add(more) {
		return false
	}
	b.reaches[ref] = r
	b.effects |= r.Effects
	return true
}

// adopt makes a table lead directly to whatever its descendants do. Its version answers for theirs.
func (b *builder) adopt(parent classify.Ref) {
	callees, met := b.callees[parent], refs{}
	for work := slices.Clone(b.children[parent]); len(work) > 0; work = work[1:] {
		if child := work[0]; !met[child] {
			met[child] = true
			callees, work = append(callees, b.callees[child]...), append(work, b.children[child]...)
		}
	}
	slices.Sort(callees)
	b.callees[parent] = slices.Compact(callees)
}

// spread passes what each object does on to all that lead to it.
func (b *builder) spread() {
	var work []classify.Ref
	for ref := range b.reaches {
		work = append(work, ref)
	}
	for ; len(work) > 0; work = work[1:] {
		for _, caller := range b.callers[work[0]] {
			if b.widen(caller, b.reaches[work[0]]) {
				work = append(work, caller)
			}
		}
	}
}
