package admin

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// maxWebConns keeps HTTP from using up the descriptors that clients and backends need.
const maxWebConns = 64

// ServeWeb serves the HTTP endpoints on l in the background, until Close.
func (a *Admin) ServeWeb(l net.Listener) {
	a.web = &http.Server{
		Handler:           a.handler(),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ConnState:         new(webConns).track,
		ErrorLog:          slog.NewLogLogger(a.log.Handler(), slog.LevelWarn),
	}
	a.running.Go(func() {
		if err := a.web.Serve(l); !errors.Is(err, http.ErrServerClosed) {
			a.log.Error("the HTTP listener failed", "error", err)
		}
	})
}

// webConns makes room for a new connection by closing the one that has been
// quiet for longest. Making the new one wait would let idle ones fail /readyz.
type webConns struct {
	mu   sync.Mutex
	open []net.Conn // in order of their latest activity
}

func (w *webConns) track(conn net.Conn, state http.ConnState) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.Index(w.open, conn); i >= 0 {
		w.open = slices.Delete(w.open, i, i+1)
	} else if state != http.StateNew {
		return // it was closed to make room
	}
	if state != http.StateClosed {
		w.open = append(w.open, conn)
	}
	if len(w.open) > maxWebConns {
		w.open[0].Close()
		w.open = slices.Delete(w.open, 0, 1)
	}
}
