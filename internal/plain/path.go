package plain

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// listedName matches the start of a search path or a regclass text. Those are not SQL: they have no comments, escapes or keywords.
var listedName = regexp.MustCompile(`^ *(?:"((?:[^"]|"")*)"|([\w$\-\x{80}-\x{10ffff}]+)) *`)

// splitNames returns the names in such a text. It reports false if the server might read it otherwise.
func splitNames(text, separator string) (names []string, ok bool) {
	for more := text != ""; more; text, more = strings.CutPrefix(text, separator) {
		match := listedName.FindStringSubmatch(text)
		if match == nil || hasHole(match[0]) || len(names) == maxNames {
			return nil, false
		}
		names, text = append(names, strings.ReplaceAll(match[1], `""`, `"`)+settings.FoldName(match[2])), text[len(match[0]):]
	}
	return names, text == ""
}

// SchemasIn returns the schemas in a value of search_path, or Unknown.
func SchemasIn(path string) []string {
	if schemas, ok := splitNames(path, ","); ok {
		return schemas
	}
	return []string{Unknown}
}

// Misses reports whether some of the statement's code may run later, and then find in one of these schemas what the proof has not seen.
func (v *Verdict) Misses(schemas []string) bool {
	return v.Kinds.Has(RunsCode|Statements) && v.path != nil && slices.ContainsFunc(schemas, func(schema string) bool { return !slices.Contains(v.path, schema) })
}

// Under returns v, or an Unread one that searches these schemas too, if v Misses them.
func (v *Verdict) Under(schemas []string) *Verdict {
	if !v.Misses(schemas) {
		return v
	}
	wider := *v
	wider.Unread, wider.claim.schemas = true, slices.Concat(v.path, schemas)
	return &wider
}
