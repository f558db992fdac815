package access

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestRotatedPasswordWithAQueryThatResetsTheName(t *testing.T) {
	s := oneSite(t)
	c := s.app.Via(harness.StartProxy(t, s.URL).Addr).With("application_name", "billing").Dial(t)
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	for range 3 {
		c.MustQuery(t, "DO 'BEGIN RESET application_name; END'")
		expect(t, "the name", value(c, "SHOW application_name"), "billing")
	}
}
