package catalog

import "regexp"

// Effect is what a function's result depends on, from the most harmless up.
type Effect uint8

const (
	// Pure functions depend on their arguments and the session's settings.
	Pure Effect = iota
	// Shared functions give one result to all rows of a batch, such as now().
	Shared
	// Fresh functions give a new result at each call.
	Fresh
	// Unsafe functions may read tables, change state, send notices or name the backend.
	Unsafe
)

var (
	sharedFunctions = regexp.MustCompile(`^(now|(transaction|statement)_timestamp|age|txid_current|pg_current_xact_id)$`)
	// random() is missing because a flush sets its seed.
	freshFunctions = regexp.MustCompile(`^(nextval|clock_timestamp|gen_random_(uuid|bytes)|uuidv[47]|uuid_generate_v(1|1mc|4))$`)
	// These may send a notice, which in a batch has no owner.
	noisyFunctions = regexp.MustCompile(`to_tsquery$|^ts_(headline|rewrite)$`)
	// Functions that are not immutable only because a setting or a type's output affects them.
	settingFunctions = regexp.MustCompile(`^(time|date|interval|json|enum_|cash_|convert|quote_|concat|array_to_|row_to_json|` +
		`to_(char|date|timestamp|number|json|tsvector)|(extract|make_timestamptz|overlaps|format|textanycat|anytextcat|` +
		`length|money|numeric|(current|session)_user|current_(database|schema|setting))$)`)
)

// Effect classifies f.
func (f Function) Effect() Effect {
	const immutable, stable = "i", "s"
	switch {
	case !f.Native || !f.Scalar || noisyFunctions.MatchString(f.Name):
		return Unsafe
	case sharedFunctions.MatchString(f.Name):
		return Shared
	case freshFunctions.MatchString(f.Name):
		return Fresh
	case f.Volatility == immutable, f.Volatility == stable && settingFunctions.MatchString(f.Name):
		return Pure
	}
	return Unsafe
}
