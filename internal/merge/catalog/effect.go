package catalog

import (
	"regexp"

	"pgcarpool/internal/pg/sqltext"
)

// Effect is what a function's result depends on, from the most harmless up.
type Effect uint8

const (
	// Pure functions depend on their arguments and the session's settings.
	Pure Effect = iota
	// Clock functions give the time at which the transaction began. sqltext.ReplaceClock replaces their calls.
	Clock
	// Fresh functions give a new result at each call.
	Fresh
	// Transaction functions give its ID, or read its time where no other can be put in.
	Transaction
	// Unsafe functions may read tables, change state, send notices or name the backend.
	Unsafe
)

var (
	transactionFunctions = regexp.MustCompile(`^(txid_current|pg_current_xact_id)$`)
	freshFunctions       = regexp.MustCompile(`^(nextval|clock_timestamp|random|random_normal|gen_random_(uuid|bytes)|uuidv[47]|uuid_generate_v(1|1mc|4))$`)
	// These may send a notice, which in a batch has no owner.
	noisyFunctions = regexp.MustCompile(`to_tsquery$|^ts_(headline|rewrite)$`)
	// Functions that are not immutable only because a setting or a type's output affects them.
	settingFunctions = regexp.MustCompile(`^(time|date|interval|json|enum_|cash_|convert|quote_|concat|array_to_|row_to_json|` +
		`to_(char|date|timestamp|number|json|tsvector)|(extract|make_timestamptz|overlaps|format|textanycat|anytextcat|` +
		`length|money|numeric|(current|session)_user|current_(database|schema|setting))$)`)
)

// Effect classifies f.
func (f Function) Effect() Effect {
	switch {
	case f.Transparent && f.Scalar:
		return Pure
	case !f.Native || !f.Scalar || noisyFunctions.MatchString(f.Name):
		return Unsafe
	case f.BuiltIn && sqltext.IsClockFunction(f.Name):
		return Clock
	case transactionFunctions.MatchString(f.Name), f.Name == "age" && f.Arguments == 1:
		return Transaction
	case freshFunctions.MatchString(f.Name):
		return Fresh
	case f.Volatility == Immutable, f.Volatility == Stable && settingFunctions.MatchString(f.Name):
		return Pure
	}
	return Unsafe
}
