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

func (a *Admin) newWeb() *http.Server {
	return &http.Server{
		Handler:           a.handler(),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ConnState:         a.webConns.track,
		ErrorLog:          slog.NewLogLogger(a.log.Handler(), slog.LevelWarn),
	}
}

// ServeWeb serves the HTTP endpoints on l in the background, until StopWeb or Close.
func (a *Admin) ServeWeb(l net.Listener) {
	a.webListener = l
	a.web.SetKeepAlivesEnabled(true)
	a.running.Go(func() {
		if err := a.web.Serve(l); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
			a.log.Error("the HTTP listener failed", "error", err)
		}
	})
}

// StopWeb leaves the address to another process. Requests under way are answered.
func (a *Admin) StopWeb() {
	a.webListener.Close()
	a.web.SetKeepAlivesEnabled(false)
}

// Deserted reports whether no HTTP connection is open.
func (a *Admin) Deserted() bool {
	a.webConns.mu.Lock()
	defer a.webConns.mu.Unlock()
	return len(a.webConns.open) == 0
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
