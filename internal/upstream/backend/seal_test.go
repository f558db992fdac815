package backend

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestSealOutlastsItsSearch(t *testing.T) {
	t.Parallel()
	server := harness.StartPostgres(t, localpg.Options{})
	var routes [2]*faultlink.Relay
	for i := range routes {
		route, err := faultlink.Start(server.Addr)
		harness.Must(t, err)
		t.Cleanup(route.Close)
		routes[i] = route
	}
	config := DefaultConfig("postgres://postgres@" + routes[0].Addr() + "," + routes[1].Addr() + "/postgres?sslmode=disable")
	config.ConnectTimeout = harness.Patience
	u, err := NewUpstream(config, slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	dial := func(ctx context.Context) {
		c, err := u.Dial(ctx, u.Own(), Own)
		harness.Must(t, err)
		c.Close()
	}
	dial(t.Context())

	search, end := context.WithCancel(t.Context())
	defer end()
	routes[0].SetTarget(harness.FreeAddr(t))
	routes[1].SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToServer, 'Q') && bytes.Contains(m.Body, []byte("pg_current_xact_id()")) {
			end()
		}
		return faultlink.Action{}
	})
	dial(search)
	if made := len(u.presentSeal().XIDs); search.Err() == nil || made != sealLength {
		t.Errorf("the search has ended with %v, and the seal has %d transactions", search.Err(), made)
	}
}
