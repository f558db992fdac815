package carry

import (
	"bytes"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Edited is a client's text with additions. It remembers where each piece came from, so that an error's
// position can be given in the client's text.
type Edited struct {
	original []byte
	text     []byte
	utf8     bool
	copied   int // bytes of original that are in text
	pieces   []piece

	Refreshes []int // the statements before which a query was added

	length, copiedLength int // of text and of what is copied, in characters
}

// piece is a run of characters that starts at offset to in the edited text, and at from in the original.
type piece struct{ to, from, length int }

func (e *Edited) count(text []byte) int {
	if e.utf8 {
		return utf8.RuneCount(text)
	}
	return len(text)
}

// Add appends text of the proxy's own.
func (e *Edited) Add(sql string) {
	e.text = append(e.text, sql...)
	e.length += e.count([]byte(sql))
}

// AddStatement adds a query ahead of the text's statement that starts at head, and is at that index among them.
func (e *Edited) AddStatement(head, index int, sql string) {
	e.CopyTo(head)
	e.Add(sql + ";")
	e.Refreshes = append(e.Refreshes, index)
}

// Trace takes the end of what has been added, which the client had at an offset of an earlier text.
func (e *Edited) Trace(tail string, offset int) {
	length := e.count([]byte(tail))
	e.pieces = append(e.pieces, piece{to: e.length - length, from: offset, length: length})
}

// CopyTo takes over the original up to a byte offset.
func (e *Edited) CopyTo(end int) {
	e.copiedLength += e.repeat(e.copied, end)
	e.copied = end
}

// repeat adds a part of the original that has not been copied yet, and returns its length in characters.
func (e *Edited) repeat(start, end int) int {
	p := piece{to: e.length, from: e.copiedLength + e.count(e.original[e.copied:start]), length: e.count(e.original[start:end])}
	e.pieces = append(e.pieces, p)
	e.text = append(e.text, e.original[start:end]...)
	e.length += p.length
	return p.length
}

// Origin maps a position back. One in an addition goes to the end of the piece before.
func (e *Edited) Origin(position int) int {
	for _, p := range slices.Backward(e.pieces) {
		if p.to < position {
			return p.from + min(position-p.to, p.length+1)
		}
	}
	return 1
}

// Edit starts an edit of a text, which is in UTF-8 or else has one byte to a character.
func Edit(original []byte, utf8 bool) *Edited { return &Edited{original: original, utf8: utf8} }

// Finish returns the text to send, and e if that differs from the original.
func (e *Edited) Finish() ([]byte, *Edited) {
	if e.text == nil {
		return e.original, nil
	}
	e.CopyTo(len(e.original))
	e.original = nil
	return e.text, e
}

// EditPosition changes the position in the body of an ErrorResponse. Positions start at 1, and 0 removes it.
func EditPosition(body []byte, edit func(int) int) []byte {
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
