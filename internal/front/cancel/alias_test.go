package cancel

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// Two upstreams may each have a backend with one process ID.
func TestAliasesAreToldApartByTheirSecrets(t *testing.T) {
	r := New(Config{}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	var keys [2]Key
	var releases [2]func()
	var cancels [2]int
	for i := range keys {
		keys[i], releases[i] = r.Register(2, func() { cancels[i]++ })
		keys[i] = r.Alias(keys[i], 4711)
	}
	r.Cancel(t.Context(), keys[1])
	r.Cancel(t.Context(), Key{PID: 4711, Secret: []byte("some")})
	releases[1]()
	r.Cancel(t.Context(), keys[1])
	r.Cancel(t.Context(), Key{PID: 4711 | forwarded, Secret: keys[0].Secret})
	if releases[0](); cancels != [2]int{1, 1} || len(r.aliases) > 0 {
		t.Errorf("cancels %v, and aliases left %v", cancels, r.aliases)
	}
}
