package plain

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// result returns what a call of a built-in function may yield.
func (s *scanner) result(function string, inside cursor) value {
	v := s.compute(function, inside)
	if !v.isUnknown() {
		include(&s.assumed, function)
	}
	return v
}

func (s *scanner) compute(function string, inside cursor) value {
	switch function {
	case "extract", "date_part", "length", "char_length", "count", "floor", "ceil", "round", "abs", "mod", "array_length", "cardinality", "hashtext", "nextval":
		return number
	case "now", "clock_timestamp", "date_trunc", "make_interval":
		return inert
	case "md5", "to_hex":
		return someWord
	case "gen_random_uuid":
		return uuidType.hold(unknown)
	case "string_agg", "array_agg":
		inside.take("distinct")
		inside = inside.takeOperand("order")
	}
	parts, ok := inside.split(",")
	if !ok || len(parts) == 0 || len(parts) > maxArguments || !slices.Contains(computable, function) {
		return unknown
	}
	args := make([]value, len(parts))
	for i, part := range parts {
		if part.is("variadic") || part.next().is("=>", ":=") {
			return unknown
		}
		args[i] = s.evaluate(part)
	}
	return apply(function, args)
}

var computable = []string{
	"format", "concat", "concat_ws", "coalesce", "nullif", "quote_ident", "quote_literal", "quote_nullable", "lower", "upper", "replace",
	"to_char", "string_agg", "array_agg", "array_to_string", "array_append", "array_remove", "encode",
}

func apply(function string, args []value) value {
	first := args[0]
	switch function {
	case "format":
		return format(first.scalar(), args[1:])
	case "concat":
		return concatWith(texts(""), args)
	case "concat_ws":
		return concatWith(first, args[1:])
	case "coalesce":
		for _, next := range args[1:] {
			if first.null {
				first = first.or(next)
				first.null = next.null || first.isUnknown()
			}
		}
		return first
	}
	switch function + "/" + strconv.Itoa(len(args)) {
	case "nullif/2":
		return first.orNull(true)
	case "quote_ident/1":
		return quoteIdent(first)
	case "quote_literal/1":
		return quoteLiteral(first)
	case "quote_nullable/1":
		return quoteNullable(first)
	case "lower/1":
		return recase(first, strings.ToLower)
	case "upper/1":
		return recase(first, strings.ToUpper)
	case "replace/3":
		return replace(first, args[1], args[2])
	case "to_char/2":
		return args[1].each(printed).orNull(true)
	case "string_agg/2":
		return joined(first, args[1])
	case "array_agg/1":
		return arrayOf(first)
	case "array_to_string/2":
		return joined(first.elements(), args[1]).or(texts(""))
	case "encode/2":
		if how, _ := args[1].constant(); how == "hex" {
			return someWord.or(texts(""))
		}
	case "array_remove/2":
		return arrayOf(first.elements())
	case "array_append/2":
		return arrayOf(first.elements().or(args[1].scalar()))
	}
	return unknown
}

// concatWith joins the parts that are not NULL.
func concatWith(separator value, parts []value) value {
	some, none := value{}, true // what has been joined, and whether that may be nothing yet
	for _, part := range parts {
		part = part.scalar()
		given := value{alts: part.alts}
		next := concat(some, separator, given)
		if none {
			next = next.or(given)
		}
		if part.null {
			next = next.or(some)
		}
		some, none = next, none && part.null
	}
	if none {
		some = some.or(texts(""))
	}
	return some.orNull(separator.null)
}

// recase changes the case of a text. Only ASCII is changed alike in all locales, as far as a name is concerned.
func recase(v value, change func(string) string) value {
	return v.each(func(text string) string {
		if strings.ContainsFunc(text, func(r rune) bool { return r >= 0x80 && !hasHole(string(r)) }) {
			return anyText
		}
		return change(text)
	})
}

// replace knows the result for a constant, or if what is replaced cannot be in a hole.
func replace(v, from, to value) value {
	old, oldKnown := from.constant()
	with, withKnown := to.constant()
	if !oldKnown || !withKnown || old == "" {
		return unknown
	}
	return v.each(func(text string) string {
		if hasHole(text) && (hasHole(strings.ReplaceAll(text, wordHole, "")) || strings.ContainsFunc(old, isWordRune)) || len(text)*len(with) > maxValueSize {
			return anyText
		}
		return strings.ReplaceAll(text, old, with)
	}).orNull(from.null || to.null)
}

func isWordRune(r rune) bool {
	return r == '_' || r >= 0x80 || '0' <= r && r <= '9' || 'a' <= r|0x20 && r|0x20 <= 'z'
}

var (
	digitsFormat = regexp.MustCompile(`^(?i:yyyy|iyyy|yy|mm|ddd|dd|hh24|mi|ss|iw|ww|q|_|"\w*")+$`)
	inertFormat  = regexp.MustCompile(`^(?i:yyyy|iyyy|yy|mm|ddd|dd|hh24|mi|ss|ms|us|iw|ww|q|fm|[-_ :./09]|"\w*")+$`)
)

// printed returns what to_char may make of a format. A field of an interval may have a sign.
func printed(format string) string {
	switch {
	case digitsFormat.MatchString(format):
		return wordHole
	case inertFormat.MatchString(format):
		return inertHole
	}
	return anyText
}

var specifier = regexp.MustCompile(`^%(?:([1-9][0-9]?)\$)?([sIL%])`)

func format(formats value, args []value) value {
	result := value{null: formats.null}
	for _, text := range formats.alts {
		if result = result.or(formatOne(text, args)); result.isUnknown() {
			break
		}
	}
	return result
}

func formatOne(text string, args []value) value {
	if strings.ContainsAny(text, identHole+literalHole+anyText+repeatOpen) { // a hole may have specifiers of its own
		return unknown
	}
	var parts []value
	for next, size := 0, 0; len(parts) <= maxParts && size <= maxValueSize; {
		at := strings.IndexByte(text, '%')
		if at < 0 {
			return concat(append(parts, texts(text))...)
		}
		match := specifier.FindStringSubmatch(text[at:])
		if match == nil {
			return unknown
		}
		if parts, text = append(parts, texts(text[:at])), text[at+len(match[0]):]; match[0] == "%%" {
			parts = append(parts, texts("%"))
			continue
		}
		if n, err := strconv.Atoi(match[1]); err == nil {
			next = n - 1
		}
		if next >= len(args) {
			return value{} // the server fails
		}
		switch arg := args[next]; match[2] {
		case "s":
			parts = append(parts, arg.orText(""))
		case "I":
			parts = append(parts, value{alts: quoteIdent(arg).alts})
		default:
			parts = append(parts, quoteNullable(arg))
		}
		next, size = next+1, size+parts[len(parts)-1].size()
	}
	return unknown
}
