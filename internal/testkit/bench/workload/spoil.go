package workload

import (
	"fmt"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// spoilt has the text that a column gets in a row of each kind, if it is that row's victim.
type spoilt map[Kind]string

var (
	spoiltInteger = spoilt{BadSyntax: "12a", BadRange: "99999999999999999999"}
	spoiltTime    = spoilt{BadTime: "Invalid Date", BadField: "2027-02-30 10:00:00+00"}
)

func (c column) spoiltBy(bad spoilt) column {
	c.bad = bad
	return c
}

// victim returns the name of the column whose value a row spoils, if it spoils one.
func (f *form) victim(r *Row) (name string) {
	var highest uint64
	for i := 0; i < len(f.columns) && r.Kind >= BadSyntax; i++ {
		if c, lot := &f.columns[i], mix(r.hash+uint64(i)); c.bad[r.Kind] != "" && lot >= highest {
			name, highest = c.name, lot
		}
	}
	return name
}

func (c *column) isVictim(r *Row) bool { return r.victim != "" && r.victim == c.name }

// Format returns the format of a row's parameters. A driver sends as text what it cannot encode.
func (r *Row) Format(usual wire.Format) wire.Format {
	if r.victim != "" {
		return wire.Text
	}
	return usual
}

// BadRows narrows down the bad rows.
type BadRows struct {
	BadKind    string `help:"Send only this kind of bad row, such as old, racing, check, null, syntax or parent; every table must allow it."`
	BadClients int    `default:"0" help:"So many of the clients send nothing but bad rows."`
}

var kindsByName = map[string]Kind{
	"repeat": Repeat, "borrowed": Borrowed, "racing": Racing, "old": Old,
	"check": BadCheck, "null": BadNull, "json": BadText, "length": BadLength, "parent": BadParent, "partition": BadPartition,
	"syntax": BadSyntax, "range": BadRange, "time": BadTime, "field": BadField, "rule": BadRule,
}

// narrow leaves a form only the kind of bad row that was asked for.
func (b *BadRows) narrow(f *form) error {
	if b.BadKind == "" {
		return nil
	}
	kind, ok := kindsByName[b.BadKind]
	if !ok || !slices.Contains(f.bad, kind) {
		return fmt.Errorf("a table of this workload has no bad rows of kind %q", b.BadKind)
	}
	f.bad = []Kind{kind}
	return nil
}
