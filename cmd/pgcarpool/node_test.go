package main

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"go.uber.org/goleak"

	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.UnitMain(m) }

func TestClosedNodeLeavesNoGoroutine(t *testing.T) {
	db := harness.Newest(t).NewDatabase(t, "CREATE TABLE events (id serial PRIMARY KEY, n int CHECK (n > 0))")
	for name, drains := range map[string]bool{"after a drain": true, "with clients busy": false} {
		t.Run(name, func(t *testing.T) {
			before := goleak.IgnoreCurrent()
			addr, web := harness.FreeAddr(t), harness.FreeAddr(t)
			read := func([]byte) (*config.Config, error) {
				var cli commandLine
				_, err := newParser(&cli).Parse([]string{"serve", "--upstream", db.URL(), "--listen", addr, "--http", web})
				return &cli.Serve.Config, err
			}
			cfg, err := read(nil)
			harness.Must(t, err)
			n, err := startNode(cfg, read, t.Output())
			harness.Must(t, err)
			harness.Eventually(t, "the node to be ready", func() bool { return n.admin.Ready() == nil })

			app := db.Via(addr)
			console := app
			console.Database = "pgcarpool"
			console.Dial(t).MustQuery(t, "RELOAD; SHOW SHAPES")
			app.Dial(t).MustQuery(t, "LISTEN news")
			app.Dial(t).MustQuery(t, "SELECT pg_advisory_lock_shared(1)")
			response, err := http.Get("http://" + web + "/metrics")
			harness.Must(t, err)
			response.Body.Close()

			var inserters, warm sync.WaitGroup
			for range 64 {
				c := app.Dial(t)
				warm.Add(1)
				inserters.Go(func() {
					for i := range 50 {
						c.Do(harness.Extended("INSERT INTO events (n) VALUES ($1) RETURNING id", i))
					}
					warm.Done()
					for !c.Query("INSERT INTO events (n) VALUES (1)").Broken() { // until the node ends
					}
				})
			}
			warm.Wait()

			if drains {
				harness.Must(t, n.server.Drain(context.Background()))
			} else {
				app.Dial(t).MustQuery(t, "BEGIN; SELECT 1")
				harness.Must(t, app.Dial(t).Send(harness.Query("SELECT pg_sleep(600)")))
			}
			n.close()
			harness.Must(t, n.process.Wait(func() {}))
			n.logQueue.Close()
			inserters.Wait()
			goleak.VerifyNone(t, before)
		})
	}
}
