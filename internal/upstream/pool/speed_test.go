package pool_test

import (
	"runtime"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// BenchmarkHandOver has a thousand clients queue for 32 backends, so that each release serves one that waits.
func BenchmarkHandOver(b *testing.B) {
	p, login, _ := startFor(b, 32)
	b.SetParallelism(1000 / runtime.GOMAXPROCS(0))
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			lease, err := p.Acquire(b.Context(), pool.Request{Class: pool.Session, Login: login})
			if err != nil {
				b.Error(err)
				return
			}
			runtime.Gosched()
			lease.Release()
		}
	})
}
