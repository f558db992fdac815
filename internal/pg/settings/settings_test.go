package settings

import (
	"fmt"
	"testing"
)

func TestSettingsAreValues(t *testing.T) {
	var none Set
	a := none.With("TimeZone", "UTC").With("app.x", "").With("work_mem", "1MB")
	b := none.With("work_mem", "2MB").With("timezone", "UTC").With("WORK_MEM", "1MB").With("app.x", "")
	if a != b || a.Without("absent") != a || a.Without("APP.X").Without("timezone").Without("work_mem") != none {
		t.Errorf("%q and %q do not compare as sets", a.text(), b.text())
	}
	if c := none.With("work_mem", "2MB").WithAll(Param{"TimeZone", "x"}, Param{"work_mem", "1MB"}, Param{"app.x", ""}, Param{"timezone", "UTC"}); c != a {
		t.Errorf("WithAll gave %q, and With %q", c.text(), a.text())
	}
	for name, want := range map[string]string{"TIMEZONE": "UTC true", "app.x": " true", "app": " false", "zzz": " false"} {
		if value, ok := a.Get(name); fmt.Sprint(value, " ", ok) != want {
			t.Errorf("Get(%s) = %q, %v", name, value, ok)
		}
	}
}
