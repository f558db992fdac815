package classify

import "bytes"

// reading is when a statement calls the functions in its text.
type reading uint8

const (
	undecided    reading = iota
	stored               // never, or as part of a definition
	atOnce               // while it runs
	inArgument           // the same, in places that may allow no subquery
	whenFetching         // it declares a cursor
)

// reading looks ahead once for each statement.
func (sc *scanner) reading() reading {
	if sc.reads != undecided {
		return sc.reads
	}
	switch c := sc.head; {
	case sc.form == invocation, c.is("copy"):
		sc.reads = inArgument
	case c.is("explain") && (c.finds("analyze") || c.finds("analyse")) && !c.finds("materialized", "view"):
		sc.reads = inArgument
	case c.is("declare") && sc.depth == 0:
		sc.reads = whenFetching
	case sc.form == query, sc.form == utility && sc.depth > 0, c.createsTableAs():
		sc.reads = atOnce
	default:
		sc.reads = stored
	}
	return sc.reads
}

func (c cursor) createsTableAs() bool {
	if !c.take("create") {
		return false
	}
	if _ = c.takeTemporary() || c.take("unlogged"); !c.take("table") {
		return false
	}
	for depth := 0; !c.atBoundary(); c.advance() {
		switch {
		case c.punct() == '(':
			depth++
		case c.punct() == ')':
			depth--
		case depth == 0 && c.is("as"):
			return true
		}
	}
	return false
}

func (sc *scanner) readSequence(args []argument, end int) {
	calls := sc.out.SequenceCalls
	nested := len(calls) > 0 && sc.nameStart < calls[len(calls)-1].End
	namesake := sc.schema == otherSchema || sc.nameStart == sc.relationAt
	if namesake || sc.reading() == stored || sc.discarded || nested || end == 0 || len(args) > 1 {
		return
	}
	call := SequenceCall{
		Start: sc.nameStart, End: end, Qualified: sc.schema == catalogSchema, NoSubquery: sc.reads == inArgument, InCursor: sc.reads == whenFetching,
	}
	if len(args) == 1 {
		call.ArgStart, call.ArgEnd = args[0].first.tok.Start, args[0].end
	}
	sc.addSequenceCall(call)
}

// maxSequenceCalls bounds the calls that are rewritten.
const maxSequenceCalls = 4096

func (sc *scanner) addSequenceCall(call SequenceCall) {
	if len(sc.out.SequenceCalls) < maxSequenceCalls {
		call.Index, call.Head = sc.out.Count, sc.head.tok.Start
		sc.out.SequenceCalls = append(sc.out.SequenceCalls, call)
	}
}

// adoptCalls takes over the sequence calls of a block, whose source is in the literal at the cursor.
func (sc *scanner) adoptCalls(block *Summary, source []byte, c cursor) {
	text := c.lexer.Text(c.tok)
	if sc.discarded || len(block.SequenceCalls) == 0 {
		return
	}
	start, doubles := c.tok.Start+(len(text)-len(source))/2, text[0] != '$'
	if doubles {
		if start = c.tok.Start + 1; !bytes.Equal(text[1:len(text)-1], bytes.ReplaceAll(source, []byte("'"), []byte("''"))) {
			return
		}
	}
	passed := 0
	for _, call := range block.SequenceCalls {
		for _, offset := range []*int{&call.Start, &call.ArgStart, &call.ArgEnd, &call.End} {
			if *offset == 0 && offset != &call.Start {
				continue
			}
			if doubles && *offset > passed {
				start, passed = start+bytes.Count(source[passed:*offset], []byte("'")), *offset
			}
			*offset += start
		}
		call.InBlock = true
		sc.addSequenceCall(call)
	}
}

// OnlyCallsLastval reports whether a text is one query that reads no relation, and calls nothing else.
func (s *Summary) OnlyCallsLastval() bool {
	return s.Count == 1 && s.Plannable && !s.reaches && !s.Writes
}
