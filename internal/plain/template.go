package plain

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// maxTemplates bounds the texts that one EXECUTE may run.
const maxTemplates = 2048

// execute scans each text that an EXECUTE may run. rows tells which of its parameters are rows.
func (s *scanner) execute(command value, rows []bool) {
	s.executes = true
	templates, ok := unroll(command.scalar().alts)
	if !ok || slices.ContainsFunc(templates, func(text string) bool { return !s.step(len(text)) || !lexesAlike([]byte(text), s.dialect) }) {
		s.refuse("runs SQL that is not known", Unseen)
		return
	}
	for _, text := range templates {
		if inner := s.inner(fromTemplate); inner != nil {
			inner.rows = rows
			inner.statements([]byte(text))
		}
	}
}

// unroll writes out each repetition with no item, one and two. That has every pair of neighbours, which is all that a reader looks at.
func unroll(texts []string) (unrolled []string, ok bool) {
	for todo := slices.Clone(texts); len(todo) > 0; {
		text := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		before, rest, repeats := strings.Cut(text, repeatOpen)
		if !repeats {
			unrolled = append(unrolled, text)
			continue
		}
		list, after, _ := strings.Cut(rest, repeatClose)
		items := strings.Split(list, repeatNext)
		count := len(unrolled) + len(todo) + len(items)*(len(items)+1)
		if count > maxTemplates || count*len(text) > 16*maxValueSize || slices.ContainsFunc(items, leansOnNeighbours) {
			return nil, false
		}
		todo = append(todo, before+after)
		for _, a := range items {
			todo = append(todo, before+a+after)
			for _, b := range items {
				todo = append(todo, before+a+b+after)
			}
		}
	}
	return unrolled, true
}

var entangling = regexp.MustCompile(`(?i)--|/\*|\*/|;|\\|\$\D|\b(insert|update|delete|merge|into|only|uescape)\b|^\s*\.|\.\s*$`)

// leansOnNeighbours reports whether three or more of an item could mean what no two do.
func leansOnNeighbours(item string) bool {
	if item == "" {
		return false
	}
	c := newCursor([]byte(item), standard)
	c.takeUntil()
	const separators = " \t\n,"
	return !c.done() || entangling.MatchString(item) || !lexesAlike([]byte(item), standard) || strings.Count(item, "(") != strings.Count(item, ")") ||
		!strings.Contains(separators, item[:1]) && !strings.Contains(separators, item[len(item)-1:])
}

// lexesAlike reports whether a template has the same tokens whatever fills its holes.
func lexesAlike(text []byte, d sqltext.Dialect) bool {
	holes := bytes.Count(text, []byte(holePrefix))
	for c := newCursor(text, d); !c.done(); c.advance() {
		token := string(c.text())
		if c.tok.Kind == sqltext.Invalid {
			return false
		} else if !hasHole(token) {
			continue
		}
		before, after := byte(' '), byte(' ')
		if c.tok.Start > 0 {
			before = text[c.tok.Start-1]
		}
		if c.tok.End < len(text) {
			after = text[c.tok.End]
		}
		if holes -= strings.Count(token, holePrefix); !holdsHoles(c.tok.Kind, token, before, after) {
			return false
		}
	}
	return holes == 0 // or one is in a comment
}

var (
	quotedName = regexp.MustCompile(`^"` + identHole + `[\w` + wordHole + numberHole + inertHole + `]+"$`)
	dollarTag  = regexp.MustCompile(`^\$\w*\$`)
)

// holdsHoles reports whether nothing that fills a token's holes can end it, or join it to the bytes around it.
func holdsHoles(kind sqltext.Kind, token string, before, after byte) bool {
	joins := func(b byte) bool { return isWordRune(rune(b)) || strings.IndexByte(`'"&$`, b) >= 0 }
	switch {
	case token == quotedHole || quotedName.MatchString(token): // these may be bare words, or begin with E
		return !joins(before) && !joins(after)
	case strings.ContainsAny(token, identHole+literalHole+anyText):
		return false
	case kind == sqltext.String && token[0] == '$':
		return dollarTag.MatchString(token) && strings.Count(token, "$") == 4
	case kind == sqltext.String || kind == sqltext.QuotedIdent:
		return !strings.Contains(token, `\`) && (token[0] == '\'' || token[0] == '"')
	case kind == sqltext.Number || kind == sqltext.Word:
		signed := strings.HasPrefix(token, holePrefix) && strings.IndexByte("-~!@#^&|`?%", before) >= 0
		return !signed && !joins(after) && !strings.Contains(token, inertHole)
	}
	return false
}

// fitsSettings reports whether a pattern may stand for pg_settings, to which an update is a SET.
func fitsSettings(key catalog.Key) bool {
	fits, _ := path.Match(strings.ReplaceAll(key.Name, "%", "*"), "pg_settings")
	return fits && (key.Schema == "" || key.Schema == "pg_catalog")
}
