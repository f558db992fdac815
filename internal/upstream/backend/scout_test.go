package backend

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// With a connect-timeout of an hour, a search that waits for the dead host does not end.
func TestHostThatIsKnownToBeDeadHoldsUpNoSearch(t *testing.T) {
	t.Parallel()
	primary, dead := harness.StartPostgres(t, localpg.Options{}), harness.FreeAddr(t)
	config := DefaultConfig("postgres://postgres@" + primary.Addr + "," + dead + "/postgres?sslmode=disable")
	config.ConnectTimeout = time.Hour
	u, err := NewUpstream(config, slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	dial := func() {
		c, err := u.Dial(ctx, u.Own(), Own)
		harness.Must(t, err)
		c.Close()
	}
	dial()
	mute, err := net.Listen("tcp", dead) // it accepts nothing
	harness.Must(t, err)
	defer mute.Close()
	u.noteAnswer(ctx, answer{address: dead, err: context.DeadlineExceeded})
	harness.Must(t, primary.Restart(ctx))
	dial()
	harness.Must(t, ctx.Err())
}
