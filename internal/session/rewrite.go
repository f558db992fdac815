package session

import (
	"bytes"
	"slices"
	"strconv"
	"unicode/utf8"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/reach"
	"pgcarpool/internal/wire"
)

// rewrite returns the text to send for a classified statement. It is the client's own, and the second result
// nil, unless it reads a sequence's last value, or has statements that follow a RESET, or a PREPARE that may
// follow a change of settings.
func (s *session) rewrite(st *statement) ([]byte, *edited) {
	calls := st.summary.SequenceCalls
	refreshes := s.link.parsing == parsingStale && st.summary.Strings && st.summary.Has(classify.Prepare)
	if len(calls) == 0 && len(st.summary.Defaults) == 0 && !refreshes {
		return st.sql, nil
	}
	e := &edited{original: st.sql, utf8: s.param("client_encoding") == "UTF8"}
	var own reach.Reach
	s.catalog.Resolve(&st.summary.Footprint, &own)
	editCallsBefore := func(end int) {
		for ; len(calls) > 0 && calls[0].Start < end; calls = calls[1:] {
			s.editSequenceCall(e, calls[0], &own)
		}
	}
	for i := range st.summary.Commands {
		if c := &st.summary.Commands[i]; s.restoresAfter(st, c) {
			editCallsBefore(c.End)
			e.copyTo(c.End)
			e.add(";" + s.restoringSQL(&st.summary.Footprint))
		} else if refreshes && c.Verb == classify.Prepare && c.Index > 0 {
			editCallsBefore(c.Head)
			e.copyTo(c.Head)
			e.add(parsingSQL() + ";")
			e.refreshes = append(e.refreshes, c.Index)
		}
	}
	editCallsBefore(len(st.sql))
	if e.text == nil {
		return st.sql, nil
	}
	e.copyTo(len(st.sql))
	e.original = nil
	return e.text, e
}

// restoresAfter reports whether the startup settings must come back between a command and the next statement.
func (s *session) restoresAfter(st *statement, c *classify.Command) bool {
	return (c.Verb == classify.Reset || c.Verb == classify.ResetAll) && c.Index < st.summary.Count-1 &&
		s.restoringSQL(&st.summary.Footprint) != ""
}

// edited is a client's text with additions. It remembers where each piece came from, so that an error's
// position can be given in the client's text.
type edited struct {
	original []byte
	text     []byte
	utf8     bool
	copied   int // bytes of original that are in text
	pieces   []piece

	refreshes []int // the statements before which parsingSQL was added

	length, copiedLength int // of text and of what is copied, in characters
}

// piece is a run of characters that starts at offset to in the edited text, and at from in the original.
type piece struct{ to, from, length int }

func (e *edited) count(text []byte) int {
	if e.utf8 {
		return utf8.RuneCount(text)
	}
	return len(text)
}

func (e *edited) add(sql string) {
	e.text = append(e.text, sql...)
	e.length += e.count([]byte(sql))
}

// copyTo takes over the original up to a byte offset.
func (e *edited) copyTo(end int) {
	e.copiedLength += e.repeat(e.copied, end)
	e.copied = end
}

// repeat adds a part of the original that has not been copied yet, and returns its length in characters.
func (e *edited) repeat(start, end int) int {
	p := piece{to: e.length, from: e.copiedLength + e.count(e.original[e.copied:start]), length: e.count(e.original[start:end])}
	e.pieces = append(e.pieces, p)
	e.text = append(e.text, e.original[start:end]...)
	e.length += p.length
	return p.length
}

// origin maps a position back. One in an addition goes to the end of the piece before.
func (e *edited) origin(position int) int {
	for _, p := range slices.Backward(e.pieces) {
		if p.to < position {
			return p.from + min(position-p.to, p.length+1)
		}
	}
	return 1
}

// editPosition changes the position in the body of an ErrorResponse. Positions start at 1, and 0 removes it.
func editPosition(body []byte, edit func(int) int) []byte {
	var out []byte
	for field := range bytes.SplitSeq(bytes.TrimRight(body, "\x00"), []byte{0}) {
		if number, ok := bytes.CutPrefix(field, []byte("P")); ok {
			position, _ := strconv.Atoi(string(number))
			if position = edit(position); position == 0 {
				continue
			}
			field = strconv.AppendInt([]byte("P"), int64(position), 10)
		}
		out = wire.AppendString(out, field)
	}
	return append(out, 0)
}
