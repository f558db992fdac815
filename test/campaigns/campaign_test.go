// Package campaigns runs short fault campaigns, one at a time. As a package of their own they run beside the other tests of faults.
package campaigns

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/fault"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// Two rounds of "carpoolbench faults", sized for two cores.
func TestShortCampaign(t *testing.T) { runCampaign(t, "nokey", "counter") }

func TestShortCampaignWithTriggers(t *testing.T) { runCampaign(t, "audited", "tallied") }

func TestShortCampaignWithCalls(t *testing.T) { runCampaign(t, "appended", "looked-up") }

func TestShortCampaignWithUpdates(t *testing.T) { runCampaign(t, "increment", "heartbeat") }

func TestShortCampaignWithUnits(t *testing.T) { runCampaign(t, "outbox", "three-rows") }

func TestShortCampaignWithDeletes(t *testing.T) { runCampaign(t, "dequeue", "with") }

func runCampaign(t *testing.T, forms ...string) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		result, err := fault.Run(t.Context(), fault.Config{
			Faults: 28, Forms: forms, Modes: []string{"prepared", "literal"},
			Clients: 200, Rate: 4000, Repeats: 1, Outage: 2 * time.Second, Seed: 1,
			Sizes: workload.Defaults().Sizes, Spread: workload.Spread{Tables: 2, Roles: 1, Rights: "owner"},
			Binary: harness.Binary(t), Proxies: 3, Install: install,
		}, t.Output())
		t.Log("\n", result)
		harness.Must(t, err)
		if !result.Clean() {
			t.Error("a promise was broken")
		}
		if result.Total().HitFlush == 0 || result.Audit.UncertainStored == 0 {
			t.Error("no fault left a committed flush in doubt, so a retry would have gone unseen")
		}
	})
}
