package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A transaction sends equal notifications only once. So each payload must have a random UUID, or the key of a row that
// no other request of the flush writes. Such a flush has only one shape.

const hintPayload = "Call pg_notify in an AFTER trigger for each row, or after INSERT .. RETURNING key INTO, and put the row's key or gen_random_uuid() in the payload."

// announcement is a notification with the table whose key it has.
type announcement struct {
	plain.Notification
	table *catalog.Table
}

func (b *builder) vetNotifications() error {
	var all []announcement
	for _, work := range b.works {
		for _, n := range work.Notifications {
			if b.plan.Code.Notifies = true; n.Random || b.Solo {
				continue
			}
			tables := b.announced(n)
			if len(tables) == 0 || slices.ContainsFunc(tables, func(t *catalog.Table) bool { return t == nil || !b.tellsApart(n, t) }) {
				return refuse(hintPayload, "%s may send equal notifications for two rows", n.From)
			}
			for _, t := range tables {
				all = append(all, announcement{n, t})
			}
		}
	}
	for i, a := range all {
		for _, other := range all[:i] {
			apart := a.Channel != other.Channel && a.Channel != "" && other.Channel != ""
			if !apart && (a.table.OID != other.table.OID || a.Template != other.Template) {
				return refuse("Give each kind of payload a constant channel of its own.", "%s and %s may send equal notifications for two rows", other.From, a.From)
			}
		}
	}
	return nil
}

// announced returns the tables whose stored row a notification is made from. Nil stands for a row that may not be stored as it is.
func (b *builder) announced(n plain.Notification) (tables []*catalog.Table) {
	add := func(t *catalog.Table, events catalog.Events) {
		for _, trigger := range t.Fired(events) {
			switch missing := n.Old && events&catalog.OnInsert != 0 || n.New && events&catalog.OnDelete != 0; {
			case n.Table == t.Name && trigger.Before && trigger.ForRow, n.Table == "" && trigger.Function == n.Function && (trigger.Before || !trigger.ForRow || missing):
				tables = append(tables, nil)
			case n.Table == "" && trigger.Function == n.Function:
				tables = append(tables, t)
			}
		}
	}
	if n.Table == "" {
		add(b.Table, Events(b.Insert))
	}
	for _, oid := range b.plan.Code.Written {
		t := b.Names.Reached[oid]
		if b.isUpdatedByCode(t) {
			add(t, catalog.OnUpdate|catalog.OnDelete)
		}
		if add(t, catalog.OnInsert); n.Table == t.Name {
			tables = append(tables, t)
		}
	}
	return tables
}

// isUpdatedByCode reports whether a function updates t, or a table in the same tree of partitions.
func (b *builder) isUpdatedByCode(t *catalog.Table) bool {
	return slices.ContainsFunc(b.works, func(work *plain.Work) bool {
		return slices.ContainsFunc(work.Tables, func(u *plain.Table) bool {
			return u.Updates && (slices.Contains(t.Members, u.OID) || slices.Contains(b.Names.Reached[u.OID].Members, t.OID))
		})
	})
}

// tellsApart reports whether a notification has a key of t that only one request of a flush can write.
func (b *builder) tellsApart(n plain.Notification, t *catalog.Table) bool {
	lacks := func(name string) bool {
		c := t.Column(name)
		exact := value.IsInteger(c.Type) || c.Type == pgtype.UUIDOID || !n.Parsed && (c.Type == pgtype.TextOID || c.Type == pgtype.VarcharOID)
		return !exact || !c.NotNull || !slices.Contains(n.Columns, name) && !slices.Contains(n.Columns, plain.AllColumns)
	}
	if b.isUpdatedByCode(t) {
		return false
	}
	if Events(b.Insert) == catalog.OnInsert || !slices.Contains(t.Members, b.Table.OID) && !slices.Contains(b.Table.Members, t.OID) {
		return slices.ContainsFunc(t.Keys, func(k catalog.Key) bool { return k.Plain && !slices.ContainsFunc(k.Columns, lacks) })
	}
	// Two requests may write one row, so the proxy must see their key, and keep them apart.
	b.plan.OncePerKey = true
	return t == b.Table && len(b.exactKey) > 0 && !slices.ContainsFunc(b.exactKey, lacks)
}

// noteExactKey takes the key by which a statement updates, and what it assigns to. Two rows then have the same key only if their hashes are equal.
func (b *builder) noteExactKey(key, assigned []string) {
	inexact := func(name string) bool {
		c := b.columns[name]
		return !c.direct || !b.equalIsSame(c) || c.base.modifier >= 0 || slices.Contains(assigned, name)
	}
	if len(b.plan.Keys) == 1 && !slices.ContainsFunc(key, inexact) {
		b.exactKey = key
	}
}
