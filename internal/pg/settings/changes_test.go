package settings

import (
	"strings"
	"testing"
)

func TestOnlyStandaloneSettingsChangeWithoutAReset(t *testing.T) {
	set := func(pairs string) (s Set) {
		for pair := range strings.FieldsSeq(pairs) {
			name, value, _ := strings.Cut(pair, "=")
			s = s.With(name, strings.Replace(value, "unset", Unset, 1))
		}
		return s
	}
	for _, c := range []struct{ have, want, changes string }{
		{"timezone=UTC role=a", "timezone=CET role=a", "timezone=CET"},
		{"timezone=UTC work_mem=1MB", "lock_timeout=1 work_mem=1MB", "lock_timeout=1 timezone=unset"},
		{"my.tenant=1", "my.tenant=2", "my.tenant=2"},
		{"my.tenant=1 role=a", "my.tenant=2 role=a", ""},
		{"my.tenant=1", "", ""},
		{"datestyle=German", "datestyle=ISO", ""}, // which would keep the order of day and month
		{"role=a", "role=b", ""},
		{"timezone=UTC work_mem=1MB", "timezone=CET", ""},
	} {
		if got, enough := set(c.have).ChangesTo(set(c.want)); got != set(c.changes) || enough != (c.changes != "") {
			t.Errorf("from %s to %s: got %v, %v", c.have, c.want, got, enough)
		}
	}
}
