package hint

import (
	"slices"

	"pgcarpool/internal/session/classify"
)

// writers are the built-in functions that store something.
var writers = []string{
	"lo_creat", "lo_create", "lo_from_bytea", "lo_import", "lo_put", "lo_truncate", "lo_truncate64", "lo_unlink", "lowrite",
	"pg_logical_emit_message", "pg_import_system_collations", "pg_replication_origin_create", "pg_replication_origin_drop",
	"", // the event triggers, which any DDL calls
}

// MayWrite reports whether the statements may store anything.
func (r *Reach) MayWrite() bool {
	return r.Unread || r.Effects.Has(classify.ChangesSchema|classify.Creates|classify.Dynamic|classify.Opaque) ||
		slices.ContainsFunc(r.objects, func(o *object) bool {
			kinds := r.done[o]
			return kinds&(1<<classify.Write) != 0 || kinds&(1<<classify.Call) != 0 && slices.Contains(writers, string(classify.Key(o.key).Name()))
		})
}

// Calls reports whether the statements may call a function.
func (r *Reach) Calls() bool { return r.calls(func(*effect) bool { return true }) }

// CallsDefined reports whether they may call one whose definition the hint has read.
func (r *Reach) CallsDefined() bool { return r.calls(func(e *effect) bool { return e != nil }) }

// CallsSkipping reports whether they may call one that holds a DO NOTHING.
func (r *Reach) CallsSkipping() bool {
	return r.Effects.Has(classify.Skips) && r.calls(func(e *effect) bool { return e != nil && e.Effects.Has(classify.Skips) })
}

func (r *Reach) calls(such func(*effect) bool) bool {
	return slices.ContainsFunc(r.objects, func(o *object) bool {
		return r.done[o]&(1<<classify.Call) != 0 && such(o.effects[classify.Call])
	})
}
