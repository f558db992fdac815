package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/session/status"
)

func (u *upstream) showClients(ctx context.Context) table {
	type row = status.ClientInfo
	clients := u.Sessions.Clients()
	blocked := u.blockers(ctx, clients)
	spent := func(name string, state status.State) column[row] {
		return decimal(name, 3, func(r row) float64 { return r.Spent[state].Seconds() })
	}
	return tabulate(clients, append(clientColumns(
		boolean("tls", func(r row) bool { return r.TLS }),
		age("connected_s", func(r row) time.Time { return r.Connected }),
	),
		decimal("state_s", 3, func(r row) float64 { return r.InState.Seconds() }),
		text("blocked_by", func(r row) string { return blocked[r.PID] }),
		spent("idle_s", status.Idle),
		spent("merging_s", status.Merging),
		spent("waiting_s", status.Waiting),
		spent("active_s", status.Active),
		spent("idle_in_transaction_s", status.IdleInTransaction),
		text("statement", func(r row) string { statement, _ := r.Merging.Redacted(); return statement }),
		text("comment", func(r row) string { _, comments := r.Merging.Redacted(); return comments }),
	)...)
}

const (
	// blockedAfter spares the server a look at its lock table for each brief statement.
	blockedAfter = 100 * time.Millisecond
	// blockersWait keeps the console of use while the server is stuck.
	blockersWait = 2 * time.Second

	blockersSQL = `SELECT DISTINCT pid, pg_catalog.unnest(pg_catalog.pg_blocking_pids(pid)) FROM pg_catalog.unnest($1::pg_catalog.int4[]) pid ORDER BY 1, 2`
)

// blockers says, for each client that waits for a lock, who is ahead of it.
func (u *upstream) blockers(ctx context.Context, clients []status.ClientInfo) map[uint32]string {
	holders := map[string]uint32{} // by backend
	var suspects []string
	for _, c := range clients {
		if backend := fmt.Sprint(c.BackendPID); c.BackendPID != 0 {
			if holders[backend] = c.PID; c.State == status.Active && c.InState > blockedAfter {
				suspects = append(suspects, backend)
			}
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	ctx, stop := context.WithTimeout(ctx, blockersWait)
	defer stop()
	blocked := map[uint32]string{}
	pairs, err := u.Backends.QueryOwn(ctx, blockersSQL, "{"+strings.Join(suspects, ",")+"}")
	if err != nil {
		for _, backend := range suspects {
			blocked[holders[backend]] = "unknown"
		}
		return blocked
	}
	for _, pair := range pairs {
		waiter, blocker := holders[pair[0]], "backend "+pair[1]
		if client, ours := holders[pair[1]]; ours {
			blocker = fmt.Sprint(client)
		} else if pair[1] == "0" {
			blocker = "a prepared transaction"
		}
		blocked[waiter] = strings.TrimPrefix(blocked[waiter]+", "+blocker, ", ")
	}
	return blocked
}
