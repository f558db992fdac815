// Package rolemap lets clients of many roles share the backends of one. It knows which role stands for which, and ends a
// client once its own role could no longer become that one. See journal/role-map.md.
package rolemap

import (
	"fmt"
	"slices"
	"strings"
)

// Rule gives the clients of a role the backends of another. A Login that ends in * is a prefix.
type Rule struct{ Login, Backend string }

// UnmarshalText reads LOGIN=BACKEND.
func (r *Rule) UnmarshalText(text []byte) error {
	r.Login, r.Backend, _ = strings.Cut(string(text), "=")
	odd := func(name string) bool { return name != strings.TrimSpace(name) || strings.ContainsAny(name, `"=*`) }
	if r.Login == "" || r.Backend == "" || odd(strings.TrimSuffix(r.Login, "*")) || odd(r.Backend) {
		return fmt.Errorf("%q is not LOGIN=BACKEND, with names that have no quotes or surrounding space, and * only at the end of LOGIN", text)
	}
	return nil
}

func (r Rule) String() string { return r.Login + "=" + r.Backend }

// Find returns the backend role of the first rule for a role, or "" if its clients use its own.
func Find(rules []Rule, role string) string {
	i := slices.IndexFunc(rules, func(r Rule) bool {
		prefix, isPrefix := strings.CutSuffix(r.Login, "*")
		return role == r.Login || isPrefix && strings.HasPrefix(role, prefix)
	})
	if i < 0 || rules[i].Backend == role {
		return ""
	}
	return rules[i].Backend
}
