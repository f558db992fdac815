package backend

import (
	"fmt"
	"maps"
	"strings"
	"testing"
)

func TestSettingsAreValues(t *testing.T) {
	var none Settings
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

func TestSplittingStartupParameters(t *testing.T) {
	s, named := ReadStartup(map[string]string{
		"options": ` -c a=1  -cb=x\ y\\ --c-d=e=f -c DateStyle=SQL -c application_name=lost`, "datestyle": "ISO", "Application_Name": "mine",
	})
	want := map[string]string{"a": "1", "b": `x y\`, "c_d": "e=f", "datestyle": "ISO"}
	if got := s.Settings(); !maps.Equal(maps.Collect(got.All()), want) || named != (Settings{}).With(ApplicationName, "mine") {
		t.Errorf("got %q and %q", got.text(), named.text())
	}
	if rest, taken := s.Split(Movable); rest != (Startup{}) || taken != s.Settings() {
		t.Errorf("%q was taken, and %q is left", taken.text(), rest.params.text())
	}
	for _, options := range []string{"-c", "-c a", "--a", "-c a=1 -d 5", "a=b"} {
		s, _ := ReadStartup(map[string]string{"options": options, "work_mem": "1MB"})
		if rest, _ := s.Split(Movable); rest != startupOf(map[string]string{"options": options}) {
			t.Errorf("%q has become %q", options, rest.params.text())
		}
	}
}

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
	params := make([]Param, 500_000)
	for i := range params {
		params[i] = Param{fmt.Sprintf("app.flag_%06d", i), "1"}
	}
	all := Settings{}.WithAll(params...)
	c := &Conn{Process: Process{Defaults: new(Defaults)}}
	c.Adopt(all.With("work_mem", "1MB"))
	c.Adopt(all.Without(params[7].Name))
	if !c.Suits(all) || !c.Suits(all.With("a.a", "").With("z.z", "")) || c.Suits(Settings{}) || c.Customs() != len(params) {
		t.Errorf("a backend with %d of the %d settings suits the wrong clients", c.Customs(), len(params))
	}
	for _, p := range []Param{params[0], params[7], params[len(params)-1]} {
		if less := all.Without(p.Name); c.Suits(less) || c.Fitting(less) != all.With(p.Name, "") {
			t.Errorf("a client without %s is fitted wrongly", p.Name)
		}
	}
}
