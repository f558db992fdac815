package operation

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestNodesFindEachOtherForCancels(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}})
		pg.Admin().Exec(t, "CREATE ROLE proxy LOGIN")
		var nodes []*harness.Proxy
		for range 3 {
			nodes = append(nodes, harness.StartProxy(t, pg.Admin().As("proxy", "").URL()))
		}
		for i := range nodes { // the newest first, which the others have yet to count
			client := pg.Admin().Via(nodes[2-i].Addr).Dial(t)
			for _, entrance := range nodes {
				harness.Must(t, client.Send(harness.Query("SELECT pg_sleep(600)")))
				site{direct: pg.Admin()}.awaitSleep(t)
				harness.Must(t, client.Cancel(entrance.Addr))
				wantCode(t, client.Receive(), "57014")
			}
		}
	})
}
