package operation

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestDockedClientGoesOnAfterItsBadRow(t *testing.T) {
	t.Parallel()
	c := dock(t, newSite(t))
	bad := harness.Query(strings.Replace(insertEvent, "(1)", "(9223372036854775808)", 1))
	want := c.direct.Dial(t).Do(bad)
	wantCode(t, want, "22003")
	for _, client := range c.clients {
		if got := client.Do(bad); got.String() != want.String() {
			t.Errorf("got:\n%s\nwant:\n%s", got, want)
		}
		wantCode(t, client.Do(harness.Query(strings.Replace(insertEvent, "(1)", "(-1)", 1))), "23514")
		client.MustQuery(t, insertEvent)
	}
	c.wantStored(t, len(c.clients))
}
