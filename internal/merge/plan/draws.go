package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A flush sees from which sequences a row has drawn, but not from which it drew last, and lastval() follows that one.
// So the order must be the same for every row. It is proved from stages, each of which has ended when the next begins.

var errDrawOrder = refuse("Draw from each sequence in a column or statement of its own, outside loops and inner functions.",
	"it draws from several sequences in an order that is not known")

// drawOrder lists all sequences so that a row is done with each before it draws from a later one.
func (b *builder) drawOrder() (order []uint32, known bool) {
	stages := slices.Concat(b.triggerStages(true, false), b.valueStages(), b.triggerStages(true, true), b.triggerStages(false, true), b.triggerStages(false, false))
	for _, stage := range stages {
		if len(slices.Compact(slices.Clone(stage))) > 1 {
			return nil, false
		}
		order = slices.Compact(append(order, stage...))
	}
	return order, len(slices.Compact(slices.Sorted(slices.Values(order)))) == len(order)
}

// valueStages follows the server, which computes a SELECT first, and then a row's columns in the table's order.
func (b *builder) valueStages() (stages [][]uint32) {
	if b.Insert.Call != nil {
		for _, work := range b.works {
			stages = append(stages, work.Draws...)
		}
		return stages
	}
	var selected []uint32
	for _, c := range b.row {
		if b.Insert.Select && c.given != nil {
			selected = append(selected, c.draws...)
		} else {
			stages = append(stages, c.draws)
		}
	}
	return slices.Concat([][]uint32{selected}, stages, [][]uint32{b.draws})
}

// triggerStages follows the triggers of one sort, which fire in the order of their names.
func (b *builder) triggerStages(before, forRow bool) (stages [][]uint32) {
	fired := slices.DeleteFunc(b.triggers(), func(t *catalog.Trigger) bool {
		return t.Before != before || t.ForRow != forRow || b.functionOf(t).Work == nil
	})
	compare := func(s, t *catalog.Trigger) int {
		return cmp.Or(cmp.Compare(s.Name, t.Name), cmp.Compare(s.Function, t.Function))
	}
	slices.SortFunc(fired, compare)
	fired = slices.CompactFunc(fired, func(s, t *catalog.Trigger) bool { return compare(s, t) == 0 }) // each partition has a copy
	for _, t := range fired {
		stages = append(stages, b.functionOf(t).Work.Draws...)
	}
	twice := Events(b.Insert) == catalog.OnInsert|catalog.OnUpdate && (before || !forRow)
	if twice || len(fired) > 1 && slices.ContainsFunc(fired, func(t *catalog.Trigger) bool { return !sqltext.IsASCII([]byte(t.Name)) }) {
		return [][]uint32{slices.Concat(stages...)}
	}
	return stages
}

// vetSelectedDraw refuses draws that a plan could make in another order. VALUES draws in the table's, but a SELECT, which may be
// the client's or the plan's, draws ahead of the defaults.
func (b *builder) vetSelectedDraw() {
	var earlier []uint32
	for _, c := range b.row {
		if len(earlier) > 0 && b.Insert.Select && c.given != nil && len(c.draws) > 0 || c.listed && overlap(c.draws, earlier) {
			b.note(errDrawOrder)
		}
		earlier = append(earlier, c.draws...)
	}
}

// addCodeSequences lists the sequences that the functions draw from. flush/draws.go finds out which a row has.
func (b *builder) addCodeSequences() error {
	code := b.plan.Code
	for _, work := range b.works {
		b.mayDraw = append(b.mayDraw, work.Sequences...)
	}
	if len(b.mayDraw) == 0 {
		return nil
	}
	order, known := b.drawOrder()
	if !known || slices.ContainsFunc(b.mayDraw, func(oid uint32) bool { return !slices.Contains(order, oid) }) {
		return errDrawOrder
	}
	for _, oid := range order {
		if own := b.plan.Sequences; len(own) > 0 && own[len(own)-1].OID == oid {
			code.Earlier = len(code.Sequences)
		}
		switch s, known := b.Names.Drawn[oid]; {
		case !slices.Contains(b.mayDraw, oid):
		case !known || !b.Names.Counts:
			return refuse("Turn track_counts on.", "a function draws from a sequence, and the server does not count that")
		case s.Cache > 1:
			return refuse("Give the sequence CACHE 1.", "a function draws from a sequence with a CACHE")
		case isShortAndUnseen(s):
			return refuse("Grant USAGE on the sequence, or make it longer.", "a function draws from a short sequence whose position the role may not read")
		default:
			code.Sequences = append(code.Sequences, s)
		}
	}
	code.DrawsAfter = !b.drawsEarly && len(slices.Concat(slices.Concat(b.triggerStages(true, false), b.triggerStages(true, true))...)) == 0
	own := func(s Sequence) bool { return slices.Contains(b.mayDraw, s.OID) }
	switch p := &b.plan; {
	case p.MaySkip():
	case p.Verb == sqltext.Calls:
		code.DrawsShown = ByOwnRow
	case code.DrawsAfter && !slices.ContainsFunc(p.Sequences, own):
		code.DrawsShown = ByNextRow
	}
	return nil
}

// Shown says which statement returns what a row's functions have drawn. A further one costs a tenth of a row.
type Shown uint8

const (
	// ByFurtherStatement means that one must follow the row's.
	ByFurtherStatement Shown = iota
	// ByOwnRow means that the row's own statement returns it last.
	ByOwnRow
	// ByNextRow means that the next row's does, since RETURNING comes before the triggers that draw.
	ByNextRow
)

// CountsSetting has the values of CountsSQL from before a run of rows, between spaces.
const CountsSetting = "'pgcarpool.counts'"

// CountsSQL returns a select list with a number for each of the Sequences, which rises with every draw.
func (c *Code) CountsSQL() string {
	var counts []string
	for _, s := range c.Sequences {
		counts = append(counts, drawCount(s))
	}
	return strings.Join(counts, ", ")
}

// DrawsSQL adds to that the value of each sequence that the run has drawn from.
func (c *Code) DrawsSQL() string {
	list := []string{c.CountsSQL()}
	for i, s := range c.Sequences {
		list = append(list, fmt.Sprintf("CASE WHEN %s OPERATOR(pg_catalog.>) pg_catalog.split_part(pg_catalog.current_setting(%s), ' ', %d)::pg_catalog.int8 THEN %s END",
			drawCount(s), CountsSetting, i+1, Currval(s.OID)))
	}
	return strings.Join(list, ", ")
}

func drawCount(s catalog.Sequence) string {
	return fmt.Sprintf("pg_catalog.pg_stat_get_xact_blocks_fetched('%d'::pg_catalog.oid)", s.OID)
}

// maxCodeSequences bounds those of a function that merges, since a flush reads each of them for each row.
const maxCodeSequences = 64
