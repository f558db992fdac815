package operation

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The primary's address leads new connections elsewhere, while the node's open ones stay.
func TestReplicationReachesOnlyThePrimary(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		options := localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}, HBA: []string{"host all,replication all all trust"}}
		primary, alien := harness.StartPostgres(t, options), harness.StartPostgres(t, options)
		standby, err := primary.Standby(t.Context(), options)
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		balancer, err := faultlink.Start(primary.Addr)
		harness.Must(t, err)
		t.Cleanup(balancer.Close)
		node := primary.Admin().Via(harness.StartProxy(t, primary.Admin().Via(balancer.Addr()).URL()).Addr)

		for _, kind := range []string{"true", "database"} {
			node.With("replication", kind).Exec(t, "IDENTIFY_SYSTEM")
		}
		for _, other := range []string{standby.Addr, alien.Addr} {
			balancer.SetTarget(other)
			for _, kind := range []string{"true", "database"} {
				wantRefusal(t, node.With("replication", kind), "57P03")
			}
		}
	})
}
