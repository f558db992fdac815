package backend

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

func TestOnlyTheURLGivesSettings(t *testing.T) {
	t.Setenv("PGOPTIONS", "-c search_path=scratch")
	t.Setenv("PGTZ", "Asia/Tokyo")
	t.Setenv("PGAPPNAME", "shell")
	for url, want := range map[string]map[string]string{
		"postgres://u@h/db": {},
		"postgres://u@h/db?sslmode=disable&TimeZone=UTC&app%2Ex=1": {"TimeZone": "UTC", "app.x": "1"},
		"options = '-c jit=off' host=h":                            {"options": "-c jit=off"},
	} {
		if got, err := DefaultConfig(url).resolve(); err != nil || !maps.Equal(got.params, want) {
			t.Errorf("%s gave %v, %v", url, got, err)
		}
	}
}

func TestBadURLIsNotRepeated(t *testing.T) {
	for _, url := range []string{
		"postgresql+psycopg://u:hunter2@h/db?sslmode=disable", `"postgres://u:hunter2@h/db?sslmode=disable"`, "postgres://u:x@hunter2@h/db", "postgres://u:1/hunter2@h/db",
		"postgres://u:hunter2/x@h:p/db", "postgres://u:hunter2%zz@h/db", "password='hunter2 host=h", "postgres://u:hunter2@h/db?sslmode=no",
	} {
		if _, err := DefaultConfig(url).resolve(); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gave %v", url, err)
		}
	}
}

// A search for each name would take hours here, where one pass takes milliseconds.
func TestBackendWithManyCustomSettingsSuitsOnlyThoseWhoHaveAll(t *testing.T) {
	params := make([]settings.Param, 500_000)
	for i := range params {
		params[i] = settings.Param{Name: fmt.Sprintf("app.flag_%06d", i), Value: "1"}
	}
	all := settings.Set{}.WithAll(params...)
	c := &Conn{Process: Process{Defaults: new(Defaults)}}
	c.Adopt(all.With("work_mem", "1MB"))
	c.Adopt(all.Without(params[7].Name))
	if !c.Suits(all) || !c.Suits(all.With("a.a", "").With("z.z", "")) || c.Suits(settings.Set{}) || c.Customs() != len(params) {
		t.Errorf("a backend with %d of the %d settings suits the wrong clients", c.Customs(), len(params))
	}
	for _, p := range []settings.Param{params[0], params[7], params[len(params)-1]} {
		if less := all.Without(p.Name); c.Suits(less) || c.Fitting(less) != all.With(p.Name, "") {
			t.Errorf("a client without %s is fitted wrongly", p.Name)
		}
	}
}
