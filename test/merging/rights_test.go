package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The number 1.2 looks like table.column, and a form is planned before the server has checked anybody's rights.
func TestRoleWithNoRightsMayParseAnUpsertWithADecimalNumber(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE price (sku text PRIMARY KEY, amount numeric)"}, func(t *testing.T, s *stage) {
		const sql = "INSERT INTO price (sku, amount) VALUES ($1, $2) ON CONFLICT (sku) DO UPDATE SET amount = $2 * 1.2"
		direct, proxied := s.dial(s.direct, "other"), s.dial(s.proxied(), "other")
		harness.Compare(t, direct, proxied, harness.Step{harness.Parse("", sql), harness.Sync()})
		if replies := harness.Compare(t, direct, proxied, harness.Extended(sql, "a", "10")); replies.Code() != "42501" {
			t.Errorf("want a refusal for want of rights, got:\n%v", replies)
		}
	})
}

func TestNewClientCannotReachASchemaThatItsRoleHasLost(t *testing.T) {
	schema := []string{`CREATE SCHEMA app; CREATE TABLE app.t (k int) WITH (autovacuum_enabled = off); GRANT ALL ON app.t TO writer;
		DO $$ BEGIN EXECUTE format('CREATE ROLE %1$I ROLE writer; GRANT USAGE ON SCHEMA app TO %1$I', current_database()); END $$`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		target, row := s.proxied().As("writer", "").With("search_path", "app"), numbered("INSERT INTO t VALUES ($1)")
		s.crowd(target, 1).warm(row)
		s.admin("DO $$ BEGIN EXECUTE format('REVOKE %I FROM writer', current_database()); END $$")
		expect(t, s.send(target, row(0)), "42P01")
	})
}
