package hint

import (
	"slices"

	"pgcarpool/internal/session/classify"
)

// writers are the built-in functions that store something.
var writers = []string{
	"lo_creat", "lo_create", "lo_from_bytea", "lo_import", "lo_put", "lo_truncate", "lo_truncate64", "lo_unlink", "lowrite",
	"pg_logical_emit_message", "pg_import_system_collations", "pg_replication_origin_create", "pg_replication_origin_drop",
	"pg_restore_relation_stats", "pg_restore_attribute_stats", "pg_clear_relation_stats", "pg_clear_attribute_stats",
	"", // the event triggers, which any DDL calls
}

// MayWrite reports whether the statements may store anything.
func (r *Reach) MayWrite() bool {
	return r.Unread || r.Effects.Has(classify.ChangesSchema|classify.Creates|classify.Dynamic|classify.Opaque|classify.Converts) ||
		slices.ContainsFunc(r.objects, func(o *object) bool {
			kinds := r.done[o]
			return kinds&(1<<classify.Write) != 0 || kinds&(1<<classify.Call) != 0 && slices.Contains(writers, string(classify.Key(o.key).Name()))
		})
}

// RunsUnseen reports whether they may run code that the hint cannot read.
func (r *Reach) RunsUnseen() bool { return r.Unread || r.Effects&classify.Unknown == classify.Unknown }

// Unreadable reports whether they may run code, or name a setting, that the hint cannot read.
func (r *Reach) Unreadable() bool {
	const computedSetting = classify.AnyPath | classify.Adjusts | classify.Taints
	return r.RunsUnseen() || r.Effects.Has(classify.Opaque) || r.Effects&computedSetting == computedSetting
}

// CallsDefined reports whether they may call a function whose definition the hint has read.
func (r *Reach) CallsDefined() bool {
	return slices.ContainsFunc(r.objects, func(o *object) bool {
		return r.done[o]&(1<<classify.Call) != 0 && o.effects[classify.Call] != nil
	})
}

// SkipsWithin reports whether a function, a trigger or a rule that they reach may run a DO NOTHING.
func (r *Reach) SkipsWithin() bool {
	return r.Effects.Has(classify.Skips) && slices.ContainsFunc(r.objects, func(o *object) bool {
		for kind, e := range o.effects {
			if e != nil && r.done[o]&(1<<kind) != 0 && e.Effects.Has(classify.Skips|classify.Dynamic) {
				return true
			}
		}
		return false
	})
}
