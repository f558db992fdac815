package catalog

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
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
	transactionFunctions = regexp.MustCompile(`^(txid_current|pg_current_xact_id|moddatetime)$`)
	freshFunctions       = regexp.MustCompile(`^(nextval|clock_timestamp|random|random_normal|gen_random_(uuid|bytes)|uuidv[47]|uuid_generate_v(1|1mc|4))$`)
	triggerFunctions     = regexp.MustCompile(`^(tsvector_update_trigger(_column)?|suppress_redundant_updates_trigger|pg_trigger_depth)$`)
	// A body runs under its client's search_path, and may have queries without a table.
	bodyFunctions = regexp.MustCompile(`^(jsonb?_(object_)?agg|generate_series|pg_typeof)$`)
	// These may send a notice, which in a batch has no owner.
	noisyFunctions = regexp.MustCompile(`to_tsquery$|^ts_(headline|rewrite)$|^crypt$|^pgp_`)
	// Built-in functions that are not immutable only because a setting or a type's output affects them. None reads a
	// value from text as a type's input does, which could take the word "now" or run a domain's checks.
	settingFunctions = regexp.MustCompile(`^(` +
		`(date|timestamp|timestamptz)_(eq|ne|lt|le|gt|ge|cmp)_(date|timestamp|timestamptz)|timestamptz_(pl|mi)_interval|interval_pl_timestamptz|` +
		`date|time|timetz|timestamp|timestamptz|timezone|date_(add|subtract|part|trunc)|extract|make_timestamptz|overlaps|` +
		`to_(char|date|timestamp|number|jsonb?|tsvector)|jsonb?_(build_array|build_object|to_tsvector)|(array|row)_to_json|` +
		`jsonb_path_(exists|match|query_array|query_first)_tz|array_to_string|concat|concat_ws|format|textanycat|anytextcat|quote_(literal|nullable)|` +
		`convert|convert_(from|to)|length|money|numeric|enum_(first|last|range)|(current|session)_user|current_(database|schema|setting))$`)
)

// Effect classifies f.
func (f Function) Effect() Effect {
	switch {
	case f.Work != nil && f.Scalar: // the planner vets all else that it does
		if f.Acts() || len(f.Work.Tables) > 0 || f.calls(Fresh) {
			return Fresh
		}
		return Pure
	case !f.Native || !f.Scalar || noisyFunctions.MatchString(f.Name):
		return Unsafe
	case f.BuiltIn && sqltext.IsClockFunction(f.Name):
		return Clock
	case transactionFunctions.MatchString(f.Name), f.Name == "age" && f.Arguments == 1:
		return Transaction
	case freshFunctions.MatchString(f.Name):
		return Fresh
	case f.Volatility == Immutable, f.Volatility == Stable && f.BuiltIn && settingFunctions.MatchString(f.Name),
		f.BuiltIn && (triggerFunctions.MatchString(f.Name) || f.inBody && bodyFunctions.MatchString(f.Name)):
		return Pure
	}
	return Unsafe
}

// Called returns a function that is built in or written in C, as a body calls it. There it may also give or take many rows.
func Called(call plain.Call) Function {
	f := Function{Name: call.Name, Volatility: call.Volatility, Arguments: 1, Scalar: true, BuiltIn: call.BuiltIn, inBody: true}
	if f.Native = call.Name != "populate_record"; !call.BuiltIn { // hstore's reads any type from text
		f.Extension = cmp.Or(call.Extension, call.Library)
	}
	return f
}

func (f Function) calls(effect Effect) bool {
	return slices.ContainsFunc(f.Work.Calls, func(call plain.Call) bool { return Called(call).Effect() == effect })
}

// Acts reports whether f has a body that does more than compute and read.
func (f Function) Acts() bool {
	k := f.Work
	writes := func(t *plain.Table) bool { return t.Inserts || t.Updates || t.Deletes }
	return k != nil && (slices.ContainsFunc(k.Tables, writes) || len(k.Notifications) > 0 || k.Kinds.Has(plain.Draws) || k.Has(plain.Notices))
}

// Shares reports whether f has a body that reads the transaction's time or ID.
func (f Function) Shares() bool {
	return f.Work != nil && (f.Work.Has(plain.ReadsClock|plain.ReadsID) || f.Work.Has(plain.ReadsClockText) && (!f.Timed() || !f.Stored) ||
		f.calls(Clock) || f.calls(Transaction))
}

// Timed reports whether f is a user's that is called IMMUTABLE, and yet may depend on TimeZone or read the word "now" in an
// argument. LANGUAGE internal can give timestamptz_date a new name.
func (f Function) Timed() bool {
	switch {
	case f.BuiltIn || f.Volatility != Immutable:
		return false
	case f.Work != nil:
		return f.Work.Has(plain.Times)
	}
	return f.Native && f.Stored && slices.ContainsFunc(f.Types, func(oid uint32) bool { return oid < FirstUserOID && !catalog.Timeless(oid) })
}
