package reach

import (
	_ "embed"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/sqltext"
)

// preamble shields a query, for its own transaction, from the settings of the client whose backend it borrows.
const preamble = `SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = '1s'; SET LOCAL jit = off;
SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL transaction_deferrable = off;`

var (
	//go:embed fingerprint.sql
	fingerprintSQL string
	//go:embed graph.sql
	graphSQL string
)

// graph is an immutable reading of the catalog.
type graph struct {
	fingerprint string
	size        int
	effects     classify.Effects        // of all reaches together
	reaches     map[classify.Ref]*Reach // only those that are not empty
	relations   map[classify.Ref]bool   // by their Use
	written     map[classify.Ref]bool   // functions that belong to no extension
}

// eventTriggers is the Ref that all DDL reaches. No real name is empty.
func eventTriggers() classify.Ref { return classify.NewRef(classify.Call, "") }

// ambient is the Ref that every statement reaches: the functions behind operators, casts and domains.
func ambient() classify.Ref { return classify.NewRef(classify.Use, "") }

// builder gathers what each object does itself, and which objects lead to it.
type builder struct {
	graph
	callers map[classify.Ref][]classify.Ref
}

// newGraph builds a graph from the rows of graph.sql.
func newGraph(fingerprint, size string, rows [][]string) (*graph, error) {
	b := builder{
		graph: graph{
			fingerprint: fingerprint, reaches: map[classify.Ref]*Reach{},
			relations: map[classify.Ref]bool{}, written: map[classify.Ref]bool{},
		},
		callers: map[classify.Ref][]classify.Ref{},
	}
	var err error
	if b.size, err = strconv.Atoi(size); err != nil {
		return nil, fmt.Errorf("read the catalog's size: %w", err)
	}
	for _, row := range rows {
		if err := b.addRow(row); err != nil {
			return nil, fmt.Errorf("read the catalog: %w", err)
		}
	}
	b.spread()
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
	if kind == classify.Call && (what == "source" || what == "language") {
		b.link(classify.AnyFunction(), from)
	}
	if kind, ok := refKind(what); ok {
		b.link(from, classify.NewRef(kind, value))
		return nil
	}
	switch what {
	case "sequence":
		oid, err := strconv.ParseUint(value, 10, 32)
		b.widen(from, &Reach{Sequences: []uint32{uint32(oid)}})
		return err
	case "exists":
		b.relations[from] = true
	case "namesakes":
		r := Reach{Namesakes: []string{row[1]}}
		if !plainName.MatchString(row[1]) {
			r = Reach{Footprint: classify.Footprint{Effects: classify.Draws}}
		}
		b.widen(from, &r)
	case "setting":
		var r Reach
		r.AddSetting(classify.FoldSetting([]byte(value)), true)
		b.widen(from, &r)
	case "source", "extension source":
		b.written[from] = b.written[from] || what == "source"
		body := classify.Body([]byte(value), sqltext.Dialect{StandardStrings: true})
		for _, ref := range body.Refs {
			b.link(from, ref)
		}
		body.Refs = nil
		b.widen(from, &Reach{Footprint: body})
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
		b.link(function, classify.NewRef(classify.Call, match[1]))
		b.link(function, classify.NewRef(classify.Call, strings.ToLower(match[1])))
	}
}

func (b *builder) link(from, to classify.Ref) {
	if callers := b.callers[to]; len(callers) == 0 || callers[len(callers)-1] != from {
		b.callers[to] = append(callers, from)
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
