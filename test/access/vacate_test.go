package access

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestTheURLsDatabaseCanBeReplaced(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE DATABASE home")
		s.exec(t, "CREATE DATABASE beside")
		var nodes []harness.Target
		for range 2 {
			nodes = append(nodes, inDatabase(s.admin, "beside").Via(harness.StartProxy(t, inDatabase(s.admin, "home").URL()).Addr))
		}
		direct := inDatabase(s.admin, "beside")
		for _, way := range []harness.Target{nodes[0], direct} {
			for _, sql := range []string{"DROP DATABASE home", "DROP DATABASE home (FORCE)", "ALTER DATABASE home RENAME TO former"} {
				harness.Eventually(t, "both nodes to be in their database", func() bool {
					return direct.Value(t, "SELECT count(DISTINCT application_name) > 1 FROM pg_stat_activity WHERE datname = 'home' AND application_name ^@ 'pgcarpool node'") == "t"
				})
				client := way.Dial(t)
				harness.Eventually(t, sql, func() bool { return client.Query(sql).Code() != "55006" }) // a starved node may outlast the server's patience
				harness.Eventually(t, "a login meanwhile", func() bool { return try(nodes[1]) == "ok" })
				client.MustQuery(t, "CREATE DATABASE home")
				client.MustQuery(t, "DROP DATABASE IF EXISTS former")
			}
		}
	})
}
