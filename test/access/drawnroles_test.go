package access

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Tenants have a role and a schema of one name. Each client takes its role in a drawn way, and must stay what a direct one does
// while the names change.
func TestClientsKeepTheirRolesThroughDrawnRenames(t *testing.T) {
	s := oneSite(t, "ALTER ROLE app NOINHERIT; ALTER ROLE app SET app.actor = 'nobody'")
	var names []string
	for n := range 12 {
		names = append(names, fmt.Sprint("tenant_", n))
		s.exec(t, fmt.Sprintf(`CREATE ROLE %[1]s ROLE app; CREATE SCHEMA %[1]s AUTHORIZATION %[1]s;
			CREATE FUNCTION %[1]s.sign_in(name text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.actor', '%[1]s ' || name, false)$$`, names[n]))
	}
	proxy := harness.StartProxy(t, s.URL)
	type pair struct {
		direct, proxied *harness.Client
		tenant          int
	}
	var pairs []pair
	r := rand.New(rand.NewPCG(1, 3))
	rename := func(from, to string) string {
		return fmt.Sprintf("ALTER ROLE %[1]s RENAME TO %[2]s; ALTER SCHEMA %[1]s RENAME TO %[2]s; ", from, to)
	}
	for round := range 10 {
		for range 2 {
			p, target := pair{tenant: r.IntN(4)}, s.app
			atLogin := r.IntN(3) == 0
			if atLogin {
				target = target.With("options", "--role="+names[p.tenant])
			}
			if p.direct, p.proxied = target.Dial(t), target.Via(proxy.Addr).Dial(t); !atLogin {
				harness.Compare(t, p.direct, p.proxied, harness.Query("SET ROLE "+names[p.tenant]))
			}
			pairs = append(pairs, p)
		}
		if a, b := r.IntN(4), r.IntN(4); a == b || r.IntN(2) == 0 {
			s.exec(t, rename(names[a], fmt.Sprint("renamed_", round)))
			names[a] = fmt.Sprint("renamed_", round)
		} else {
			s.exec(t, rename(names[a], "spare")+rename(names[b], names[a])+rename("spare", names[b]))
			names[a], names[b] = names[b], names[a]
		}
		pairs = slices.DeleteFunc(pairs, func(p pair) (leaves bool) {
			signIn := fmt.Sprintf("SELECT sign_in('%d')", r.Int())
			for _, sql := range []string{"SELECT current_user, current_setting('app.actor')", pick(r, signIn, signIn+"; RESET ROLE; SET ROLE "+names[p.tenant]), insert} {
				harness.Compare(t, p.direct, p.proxied, harness.Query(sql))
			}
			if leaves = r.IntN(4) == 0; leaves {
				p.direct.Close()
				p.proxied.Close()
			}
			return leaves
		})
	}
}
