package plain

import (
	"bytes"
	"regexp"
)

// meaning is all that the judge of late times asks of a parameter's value. Of a constant it asks little more; see standIn.
type meaning uint8

const (
	notGiven  meaning = iota // the value is not known
	nullValue                // or a field that a JSON value lacks
	nowWord
	longUnit     // a unit, a stride or a format that tells no seconds
	noSpan       // zero, or less than a second
	negativeSpan // a second or more
	sixtyUp      // a whole number
	thousandUp
	anyOther
)

// maxMeant bounds the values that may mean something.
const maxMeant = 256

var (
	wordNow  = regexp.MustCompile(`(?i)^([\s"'{}()\[\],\\]*now)+[\s"'{}()\[\],\\]*$|[{,]"?now"?[,}]`)
	longStep = regexp.MustCompile(`(?i)^((\d+ ?)?(min|minute|hour|day|week|month|quarter|year|do[wy]|isoyear)s?|([ -/:]*(I?Y+|M[MI]|DD|HH24|[IW]W|Q)[ -/:]*)+)$`)
	sixty    = regexp.MustCompile(`^([6-9]\d|[1-9]\d{2,})$`)
	negative = regexp.MustCompile(`(?i)^ *-[\d:.]+ *[a-z]* *$`)
	thousand = regexp.MustCompile(`^[1-9]\d{3,}(\.\d*)?$`)
	tinyUnit = regexp.MustCompile(`(?i)^'1 ?(ms|milli|us|micro)[a-z]*'$`)
	tinySpan = regexp.MustCompile(`(?i)^ *-?(0+ *[a-z]*|0*\.\d+ *(s[a-z]*)?|\d{1,3} *(ms|milli)[a-z]*|\d{1,6} *(us|micro)[a-z]*|0+:00(:00[.\d]*)?) *$`)
)

func meaningOf(value []byte) meaning {
	switch {
	case value == nil:
		return nullValue
	case len(value) > maxMeant:
		return anyOther
	case wordNow.Match(value):
		return nowWord
	case tinySpan.Match(value):
		return noSpan
	case negative.Match(value):
		return negativeSpan
	case longStep.Match(value):
		return longUnit
	case thousand.Match(value):
		return thousandUp
	case sixty.Match(value):
		return sixtyUp
	}
	return anyOther
}

// question is about a client's parameter, counted from 1, or about a field of the JSON objects in it.
type question struct {
	param  int
	field  string
	answer meaning
}

func (q question) meaningIn(values [][]byte) meaning {
	if q.param < 1 || q.param > len(values) {
		return notGiven
	}
	value := values[q.param-1]
	if q.field == "" || value == nil {
		return meaningOf(value)
	}
	if bytes.Contains(value, []byte(`\u006`)) || bytes.Contains(value, []byte(`\u007`)) { // a letter of its name may be escaped
		return anyOther
	}
	found := nullValue
	for _, rest := range bytes.Split(value, []byte(`"`+q.field+`"`))[1:] {
		if end := bytes.IndexAny(rest, ",}"); end >= 0 {
			rest = rest[:end]
		}
		switch rest = bytes.Trim(rest, ": \t\r\n"); {
		case string(rest) == "null":
		case meaningOf(rest) == nowWord:
			return nowWord
		case found != anyOther && meaningOf(rest) == sixtyUp:
			found = sixtyUp
		default:
			found = anyOther
		}
	}
	return found
}
