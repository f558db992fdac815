package primary_test

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// With a connect-timeout of an hour, a dial that waits for the silent host does not end.
func TestSuccessorDoesNotWaitForASilentPrimary(t *testing.T) {
	t.Parallel()
	old := harness.StartPostgres(t, localpg.Options{})
	standby, err := old.Standby(t.Context(), localpg.Options{})
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, standby.Stop()) })
	link, err := faultlink.Start(old.Addr)
	harness.Must(t, err)
	t.Cleanup(link.Close)
	config := backend.DefaultConfig("postgres://postgres@" + link.Addr() + "," + standby.Addr + "/postgres?sslmode=disable")
	config.ConnectTimeout = time.Hour
	upstream, err := primary.NewUpstream(config, slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	first, err := upstream.Dial(t.Context(), upstream.Own(), backend.Own)
	harness.Must(t, err)
	defer first.Close()

	mute, err := net.Listen("tcp", "127.0.0.1:0") // it accepts nothing
	harness.Must(t, err)
	defer mute.Close()
	link.SetTarget(mute.Addr().String())
	link.Links()[0].Freeze()
	brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := upstream.Check(brief, first); err == nil {
		t.Fatal("the silent primary passed its check")
	}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	earlier := make(chan error)
	go func() {
		c, err := upstream.Dial(ctx, upstream.Own(), backend.General)
		if err == nil {
			c.Close()
		}
		earlier <- err
	}()
	harness.Eventually(t, "a client's dial to wait at the old host", func() bool { return len(link.Links()) == 2 })
	harness.Must(t, standby.Promote(t.Context()))
	next, err := upstream.Dial(ctx, upstream.Own(), backend.Own)
	harness.Must(t, err)
	defer next.Close()
	harness.Must(t, <-earlier)
	if ctx.Err() != nil || upstream.Primary() != standby.Addr {
		t.Errorf("the primary is %s, and the wait ended with %v", upstream.Primary(), ctx.Err())
	}
}

func TestMain(m *testing.M) { harness.UnitMain(m) }

// With a connect-timeout of an hour, a search that waits for the dead host does not end.
func TestDeadHostHoldsUpNoChoiceThatCanBeMadeWithoutIt(t *testing.T) {
	t.Parallel()
	server := harness.StartPostgres(t, localpg.Options{})
	mute, err := net.Listen("tcp", "127.0.0.1:0") // it accepts nothing
	harness.Must(t, err)
	defer mute.Close()
	config := backend.DefaultConfig("postgres://postgres@" + server.Addr + "," + mute.Addr().String() + "/postgres?sslmode=disable")
	config.ConnectTimeout, config.Fenced = time.Hour, true
	u, err := primary.NewUpstream(config, slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	dial := func() {
		c, err := u.Dial(ctx, u.Own(), backend.Own)
		harness.Must(t, err)
		c.Close()
	}
	dial()
	harness.Must(t, server.Restart(ctx))
	dial()
	harness.Must(t, ctx.Err())
}
