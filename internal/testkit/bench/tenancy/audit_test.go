package tenancy

import (
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

func TestAuditNamesEachBrokenPromise(t *testing.T) {
	spec := Spec{Seed: 3, Tenants: 5}
	c := &client{spec: &spec, Client: record.Client{Attempts: record.Attempts{{Value: 7}, {Outcome: record.Failed}, {Outcome: record.Uncertain}}}}
	rowOf := func(n int, change func(*row)) row {
		sent := spec.request(&c.identity, record.NewToken(0, n))
		r := row{sent.tenant, 7, record.NewToken(0, n), sent.at, sent.note}
		if change != nil {
			change(&r)
		}
		return r
	}
	good := rowOf(0, nil)
	for want, rows := range map[string][]row{
		"":                 {good, rowOf(2, nil)},
		"is missing":       {},
		"stored twice":     {good, good},
		"though it failed": {good, rowOf(1, nil)},
		"never sent":       {good, rowOf(3, nil)},
		"given the ID":     {rowOf(0, func(r *row) { r.id++ })},
		"was for tenant":   {rowOf(0, func(r *row) { r.tenant++ })},
		"want 2025":        {rowOf(0, func(r *row) { r.at = r.at.Add(time.Hour) })},
		`"other"`:          {rowOf(0, func(r *row) { r.note = "other" })},
	} {
		a := newAudit([]*client{c})
		for _, r := range rows {
			a.take(r)
		}
		if err := a.verdict(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
