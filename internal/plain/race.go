package plain

import (
	"regexp"
	"slices"
	"strings"
)

// Behind a queue for backends every write is late, and to follow a text's times costs a tenth of its lease.
// Most texts need none of that, since a write is lost only where it may meet a key without an error, or where two values are ordered.

var (
	// skipping has the words of a text in which an insert may meet a key without an error.
	skipping  = []string{"conflict", "merge", "exists", "found", "unique_violation", "23505", "others"}
	skipWords = regexp.MustCompile(`(?i)\b(` + strings.Join(skipping, "|") + `)\b`)
	// racing also has those that run a string, whose escapes could hide any.
	racing = append([]string{"do", "execute"}, skipping...)
)

// MayRace reports whether a text has a word or a sign without which its own time decides no conflict. Literals and comments count too.
func MayRace[T string | []byte](text T) bool {
	for start, i := 0, 0; i <= len(text); i++ {
		if i < len(text) && isWordByte(text[i]) {
			continue
		}
		if i < len(text) && (text[i] == '<' || text[i] == '>') {
			return true
		}
		for _, word := range racing {
			if len(word) == i-start && strings.EqualFold(word, string(text[start:i])) {
				return true
			}
		}
		start = i + 1
	}
	return false
}

func isWordByte(c byte) bool {
	return 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' || c == '_'
}

// mayRace is MayRace for some texts and all the code that they reach.
func (v *Verdict) mayRace(texts []Text) bool {
	ofCode := func(f *function) bool { return f.Tree != "" || f.body != nil && MayRace(f.Source) }
	return v.Kinds.Has(HidesSQL) || slices.ContainsFunc(texts, func(t Text) bool { return MayRace(t.SQL) }) ||
		slices.ContainsFunc(v.objects, func(o *object) bool { return slices.ContainsFunc(o.functions, ofCode) })
}
