package merge

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// habits are settings that drivers make on every connection, with the values that hardly differ from the server's default.
// Any positive extra_float_digits writes floats alike, and most writes send no notice. So rows share a batch whatever their clients'
// habits, if their plan cannot tell and the login's defaults are among these values too. A reload can change those, so each flush checks them.
var habits = map[string][]string{"extra_float_digits": {"1", "2", "3"}, "client_min_messages": {"notice", "warning"}}

const habitsHoldSQL = `pg_catalog.textregexeq(pg_catalog.textcat(pg_catalog.current_setting('extra_float_digits'),
  pg_catalog.current_setting('client_min_messages')), '^[123](?:notice|warning)$')`

func withoutHabits(settings settings.Set) settings.Set {
	for name, alike := range habits {
		if value, _ := settings.Get(name); slices.Contains(alike, value) {
			settings = settings.Without(name)
		}
	}
	return settings
}

// ignoresHabits reports whether a plan's rows may be flushed without their clients' habits, for as long as habitsHoldSQL is true.
func ignoresHabits(b *flush.Backend, r recent, in *plan.Input, p *plan.Plan) (bool, error) {
	if p.ReadsSettings || p.Code != nil && p.Code.Notices || in.MayNotice() {
		return false, nil
	}
	return recall(r, habitsHoldSQL, "", func() (bool, int, error) {
		rows, err := b.Ask("SELECT WHERE "+habitsHoldSQL, "") // Query would set extra_float_digits
		return len(rows) == 1, 1, err
	})
}
