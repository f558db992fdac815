//go:build drivers

package drivers

import (
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestUpgrade has every set-up insert while its node is upgraded, and again with a client on each binary.
func TestUpgrade(t *testing.T) {
	site := startSiteWith(t, startServer(t, harness.Installs(t)[0]), "verify-full", nil)
	var clients []*client
	for upgrades := range 2 {
		for _, s := range setups {
			clients = append(clients, startClient(t, s, site.proxied))
		}
		site.warmUp(t, clients...)
		site.proxy.Signal(t, syscall.SIGUSR2)
		harness.Eventually(t, "the upgrade", func() bool {
			done := strings.Count(site.proxy.Log(t), "msg=upgraded") > upgrades
			site.warmUp(t, clients...)
			return done
		})
	}
	site.audit(t)
}
