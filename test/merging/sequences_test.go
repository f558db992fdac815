package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestSerialKeyCollides: a row that drew a taken ID may get the error or, from
// its second draw, a success. Either way the table must agree with the reply.
func TestSerialKeyCollides(t *testing.T) {
	schema := []string{"CREATE TABLE t (id smallserial PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(2, 200, 3), 0"}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		var steps []harness.Step
		for v := range 12 {
			steps = append(steps, harness.Extended("INSERT INTO t (v) VALUES ($1) RETURNING id || ' ' || v", v+1))
		}
		var told []string
		for _, client := range s.gather(s.proxied(), steps...) {
			replies := client.Receive()
			if replies.Failed() && replies.Code() != "23505" {
				t.Fatal(replies)
			}
			told = append(told, replies.Rows()...)
		}
		stored := s.admin("SELECT id || ' ' || v FROM t WHERE v > 0 ORDER BY v")
		if len(told) == 0 || !slices.Equal(told, stored) {
			t.Errorf("clients were told of %v, but the table has %v", told, stored)
		}
	})
}

// TestLastvalAfterAFailedInsert: a client gets the ID that its row wasted, which no stored row has.
func TestLastvalAfterAFailedInsert(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial, v int CHECK (v > 0))"}, func(t *testing.T, s *stage) {
		const insert = "INSERT INTO t (v) VALUES ($1)"
		expect(t, s.send(s.proxied(), harness.Extended(insert, 1)), "")
		clients := s.gather(s.proxied(), harness.Extended(insert, 0), harness.Extended(insert, 2), harness.Extended(insert, 3))
		client, mates := clients[0], clients[1:]
		expect(t, client, "23514")
		for _, mate := range mates {
			expect(t, mate, "")
		}
		id := client.MustQuery(t, "SELECT lastval()")[0]
		s.expectNone("stored rows have the ID that lastval gave", "t WHERE id = "+id)
	}, fewBackends...)
}
