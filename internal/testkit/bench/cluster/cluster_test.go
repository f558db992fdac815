package cluster

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

func TestProcessorsAreDividedWithinTheAffinity(t *testing.T) {
	for count, want := range map[int][3]string{
		2:  {"", "", ""},
		6:  {"10,11,12", "13,14", "15"},
		21: {"10,11,12,13,14,15,16,17", "18,19,20,21,22,23,24", "25,26,27,28,29,30"},
	} {
		var all CPUs
		for i := range count {
			all = append(all, uint64(10+i))
		}
		if l := divide(all, databaseCores); [3]string{l.Database.String(), l.Proxies.String(), l.Load.String()} != want {
			t.Errorf("%d processors gave %+v", count, l)
		}
	}
	if own, shared := (CPUs{1, 2, 3, 4, 5}).Share(1, 2), (CPUs{1, 2, 3}).Share(1, 2); own.String() != "3,4,5" || shared.String() != "1,2,3" {
		t.Errorf("shares are %v and %v", own, shared)
	}
}

func TestASecuredDatabaseIsDurable(t *testing.T) {
	server, url, err := StartSecured(t.Context(), CPUs{}, localpg.Options{Settings: map[string]string{"shared_buffers": "16MB"}}, Security{TLS: true, Password: `it's`})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := server.Stop(); err != nil {
			t.Error(err)
		}
	})
	if _, err := pgx.Connect(t.Context(), server.URL); err == nil {
		t.Error("logged in with no password")
	}
	conn, err := pgx.Connect(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(context.Background())
	var got string
	err = conn.QueryRow(t.Context(), `SELECT concat_ws(' ', current_setting('fsync'), current_setting('synchronous_commit'),
		current_setting('shared_buffers'), ssl) FROM pg_stat_ssl WHERE pid = pg_backend_pid()`).Scan(&got)
	if err != nil || got != "on on 16MB t" {
		t.Errorf("got %q, %v", got, err)
	}
}
