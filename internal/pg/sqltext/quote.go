package sqltext

import (
	"bytes"
	"strings"
)

// QuoteIdent returns name as a quoted identifier.
func QuoteIdent(name string) string { return string(appendIdent(nil, []byte(name))) }

// QuoteLiteral returns value as a string literal that means the same in every dialect.
func QuoteLiteral(value string) string { return string(appendLiteral(nil, []byte(value))) }

func appendIdent(dst, name []byte) []byte { return appendQuoted(dst, name, '"', '"') }

func appendLiteral(dst, value []byte) []byte {
	if bytes.IndexByte(value, '\\') >= 0 {
		dst = append(dst, 'E')
	}
	return appendQuoted(dst, value, '\'', '\\')
}

// appendQuoted appends text between quotes, doubling each quote and each byte equal to also.
func appendQuoted(dst, text []byte, quote, also byte) []byte {
	dst = append(dst, quote)
	for _, c := range text {
		if c == quote || c == also {
			dst = append(dst, c)
		}
		dst = append(dst, c)
	}
	return append(dst, quote)
}

// TextArray returns an expression for an array of texts.
func TextArray(texts []string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = QuoteLiteral(text)
	}
	return "ARRAY[" + strings.Join(quoted, ",") + "]"
}
