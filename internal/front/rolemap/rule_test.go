package rolemap

import "testing"

func TestRules(t *testing.T) {
	rules := make([]Rule, 3)
	for i, text := range []string{"pod_admin=pod_admin", "pod_*=app", "job=app"} {
		if err := rules[i].UnmarshalText([]byte(text)); err != nil || rules[i].String() != text {
			t.Fatalf("%s is read as %v: %v", text, rules[i], err)
		}
	}
	for role, want := range map[string]string{"pod_1": "app", "pod_admin": "", "pod": "", "job": "app", "jobs": "", "app": ""} {
		if got := Find(rules, role); got != want {
			t.Errorf("%s gets %q, want %q", role, got, want)
		}
	}
	for _, text := range []string{"", "app", "=app", "a=", "a*b=app", "a=app*", "a = app", `"a"=app`, "a=b=c"} {
		if new(Rule).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}
