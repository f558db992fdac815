package merging

import (
	"testing"

	"pgcarpool/test/harness"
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
