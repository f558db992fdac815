package localpg

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestCrashDoesNotWaitForASilentClient(t *testing.T) {
	installs, err := Find()
	must(t, err)
	for _, install := range installs {
		t.Run(install.Version, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			s, err := Start(ctx, Options{Install: install, Settings: map[string]string{"authentication_timeout": "10min"}})
			must(t, err)
			t.Cleanup(func() { must(t, s.Stop()) })
			refuses := func(ctx context.Context) error {
				if e, ok := errors.AsType[*pgconn.PgError](s.Exec(ctx, "")); ok && e.Code == "57P03" {
					return nil
				}
				return errors.New("it is not shutting down")
			}

			// A smart shutdown holds open the moment of a crash in which a client is accepted only to be refused.
			session, err := pgconn.Connect(ctx, s.URL)
			must(t, err)
			defer session.Close(ctx)
			must(t, s.process.Signal(syscall.SIGTERM))
			must(t, s.process.Await(ctx, refuses))
			silent, err := (&net.Dialer{}).DialContext(ctx, "tcp", s.Addr)
			must(t, err)
			defer silent.Close()
			must(t, s.process.Await(ctx, refuses))

			patience := time.AfterFunc(2*time.Minute, func() { silent.Close() })
			if must(t, s.Crash()); !patience.Stop() {
				t.Error("the server ended only once the client had left")
			}
		})
	}
}
