package sqltext

// Needs is a set of spellings that not every server accepts. Those that do all read them alike.
type Needs uint8

// The spellings.
const (
	QuoteEscapes Needs = 1 << iota // E'\''
	NewNumbers                     // 0xff, 0o7, 0b1, 1_000
)

// Conditions returns SQL expressions that are all true while a backend accepts the spellings.
func (n Needs) Conditions() (all []string) {
	if n&QuoteEscapes != 0 {
		// The value safe_encoding refuses them only in encodings that a Lexer must not be given.
		all = append(all, "pg_catalog.current_setting('backslash_quote') OPERATOR(pg_catalog.<>) 'off'")
	}
	if n&NewNumbers != 0 {
		all = append(all, "pg_catalog.current_setting('server_version_num')::pg_catalog.int4 OPERATOR(pg_catalog.>=) 160000")
	}
	return all
}
