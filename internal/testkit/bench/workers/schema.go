package workers

import (
	"context"
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

const (
	claimSQL   = "UPDATE task SET state = 'running', worker = $2, runs = runs + 1 WHERE id = $1 AND state = 'ready' RETURNING runs"
	appendSQL  = "INSERT INTO history (workflow_id, seq, event_type, payload) VALUES ($1, $2, $3, $4) RETURNING id"
	readSQL    = "SELECT id, payload FROM history WHERE workflow_id = $1 ORDER BY seq"
	releaseSQL = "UPDATE task SET state = 'ready', worker = NULL WHERE id = $1 AND worker = $2"
	outcomeSQL = "INSERT INTO outcome (task, run, last_event) VALUES ($1, $2, $3)"

	eventType = "step"
)

// create makes the tables anew, with tasks numbered from 0.
func create(ctx context.Context, url string, tasks int) error {
	return workload.Exec(ctx, url,
		"DROP TABLE IF EXISTS task, history, outcome",
		"CREATE TABLE task (id bigint PRIMARY KEY, state text NOT NULL DEFAULT 'ready', worker int, runs int NOT NULL DEFAULT 0) WITH (fillfactor = 80)",
		`CREATE TABLE history (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, workflow_id uuid NOT NULL, seq int NOT NULL CHECK (seq >= 0),
			event_type text NOT NULL, payload jsonb NOT NULL, created_at timestamptz NOT NULL DEFAULT now(), UNIQUE (workflow_id, seq))`,
		"CREATE TABLE outcome (task bigint NOT NULL, run int NOT NULL, last_event bigint NOT NULL, finished_at timestamptz NOT NULL DEFAULT now())",
		fmt.Sprintf("INSERT INTO task (id) SELECT generate_series(0, %d)", tasks-1),
		"VACUUM ANALYZE task",
		"CHECKPOINT")
}
