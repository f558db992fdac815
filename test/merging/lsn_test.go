package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// decodedStage has a server of its own, since a slot or its wal_level would keep other tests from COPY.
type decodedStage struct {
	*copyStage
	crowd *crowd
}

const decodedClients = 100

var decodedRow = numbered("INSERT INTO t (n) VALUES ($1)")

func newDecodedStage(t *testing.T, install localpg.Install, walLevel string, proxyArgs ...string) decodedStage {
	settings := map[string]string{"wal_level": walLevel, "log_statement": "mod", "log_line_prefix": "%d "}
	pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: settings})
	db := pg.Admin()
	db.Exec(t, "CREATE TABLE t (id bigserial PRIMARY KEY, n int)", "CREATE PUBLICATION everything FOR ALL TABLES")
	s := &copyStage{stage: bareStage(t, db, proxyArgs...), logPath: pg.LogPath()}
	c := s.crowd(s.proxied(), decodedClients)
	c.warm(decodedRow)
	return decodedStage{s, c}
}

func (s decodedStage) sendBatch() { expectCodes(s.t, s.crowd.abreast(decodedRow), nil) }

func (s decodedStage) sendUntilCopied() {
	s.t.Helper()
	before := s.copies()
	harness.Eventually(s.t, "a batch to go by COPY", func() bool {
		s.sendBatch()
		return s.copies() > before
	})
}

// expectOwnLSNs makes a slot, and checks that the rows which follow merge, and have an LSN each.
func (s decodedStage) expectOwnLSNs() {
	s.t.Helper()
	const batches = 3
	s.direct.Exec(s.t, "SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")
	before := s.metrics()
	for range batches {
		s.sendBatch()
	}
	if s.metrics().Since(before).Inserts("merged") == 0 {
		s.t.Error("no row merged")
	}
	if got := s.direct.Value(s.t, `SELECT count(*) || ' rows, ' || count(DISTINCT lsn) || ' LSNs'
		FROM pg_logical_slot_get_binary_changes('reader', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')
		WHERE get_byte(data, 0) = ascii('I')`); got != "300 rows, 300 LSNs" {
		s.t.Errorf("%d batches of %d gave %s", batches, decodedClients, got)
	}
}

func TestDecodedRowsHaveAnLSNEach(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		if pg.Install.Major < 19 {
			newDecodedStage(t, pg.Install, "logical").expectOwnLSNs()
			return
		}
		// Here the slot raises the level while the node has a plan that copies.
		s := newDecodedStage(t, pg.Install, "replica")
		s.sendUntilCopied()
		s.expectOwnLSNs()
		s.direct.Exec(t, "SELECT pg_drop_replication_slot('reader')")
		s.sendUntilCopied()
	})
}

func TestShareLSNAllowsCopy(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		newDecodedStage(t, pg.Install, "logical", "--share-lsn").sendUntilCopied()
	})
}
