package merge

import (
	"context"
	"errors"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/sqltext"
)

// Explanation says whether a statement merges.
type Explanation struct {
	Merges bool
	SQL    string // the merged statement, without its optional guards
	Reason string // why not
	Hint   string // what would change that; may be empty
}

// Explain plans sql for a login and its settings. It writes nothing to the database.
func (e *Engine) Explain(ctx context.Context, login backend.Login, settings backend.Settings, sql string) (Explanation, error) {
	profile, err := e.pool.Profile(ctx, login, settings)
	if err != nil {
		return Explanation{}, err
	}
	if sqltext.HidesASCII(profile.Param("client_encoding")) {
		return Explanation{Reason: sqltext.ErrHiddenASCII.Error(), Hint: "Use UTF8."}, nil
	}
	dialect := sqltext.DialectOf(profile.Param)
	var lifted sqltext.Lifted
	if err := lifted.Lift([]byte(sql), dialect, false); err != nil {
		return Explanation{Reason: err.Error()}, nil
	}
	if tooLong(&lifted) {
		return Explanation{Reason: errTooLong.Error()}, nil
	}
	p, err := e.study(ctx, newScope(login, settings, dialect).Value(), newForm(&lifted, nil, nil))
	if refusal, ok := errors.AsType[*plan.Refusal](err); ok {
		return Explanation{Reason: refusal.Reason, Hint: refusal.Hint}, nil
	}
	if err != nil {
		return Explanation{}, err
	}
	if e.switches.off(p.plan.Table) {
		return Explanation{Reason: reasonOff, Hint: "Take it out of no-merge, or run ENABLE MERGING in the console."}, nil
	}
	return Explanation{Merges: true, SQL: p.plan.SQL(0)}, nil
}
