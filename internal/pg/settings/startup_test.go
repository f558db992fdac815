package settings

import (
	"maps"
	"testing"
)

func TestSplittingStartupParameters(t *testing.T) {
	s, named := ReadStartup(map[string]string{
		"options": ` -c a=1  -cb=x\ y\\ --c-d=e=f -c DateStyle=SQL -c application_name=lost`, "datestyle": "ISO", "Application_Name": "mine",
	})
	want := map[string]string{"a": "1", "b": `x y\`, "c_d": "e=f", "datestyle": "ISO"}
	if got := s.Settings(); !maps.Equal(maps.Collect(got.All()), want) || named != (Set{}).With(ApplicationName, "mine") {
		t.Errorf("got %q and %q", maps.Collect(got.All()), maps.Collect(named.All()))
	}
	if rest, taken := s.Split(Movable); rest != (Startup{}) || taken != s.Settings() {
		t.Errorf("%q was taken, and %q is left", maps.Collect(taken.All()), maps.Collect(rest.params.All()))
	}
	for _, options := range []string{"-c", "-c a", "--a", "-c a=1 -d 5", "a=b"} {
		s, _ := ReadStartup(map[string]string{"options": options, "work_mem": "1MB"})
		if rest, _ := s.Split(Movable); rest != WholeStartup(map[string]string{"options": options}) {
			t.Errorf("%q has become %q", options, maps.Collect(rest.params.All()))
		}
	}
}
