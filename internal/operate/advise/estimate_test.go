package advise

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

func TestDoubtNeverBecomesAPromise(t *testing.T) {
	const likely, open, none = "A gain is likely", "It may gain or lose", "There is no gain"
	for name, c := range map[string]struct {
		write  statement
		report Report
		want   string
	}{
		"no BEGIN":               {statement{judged: true}, Report{countsBegins: true}, likely},
		"seen alone":             {statement{judged: true, seenAlone: true}, Report{}, likely},
		"BEGINs are not counted": {statement{judged: true}, Report{}, open},
		"some BEGINs":            {statement{judged: true}, Report{countsBegins: true, begins: map[[2]string]float64{{}: 100}}, open},
		"seen both ways":         {statement{judged: true, seenAlone: true, seenInTransaction: true}, Report{countsBegins: true}, open},
		"not judged":             {statement{}, Report{countsBegins: true}, open},
		"beside an owner":        {statement{judged: true, seenAlone: true}, Report{owning: map[[2]string]bool{{}: true}}, open},
		"in transactions":        {statement{judged: true, seenInTransaction: true}, Report{}, none},
		"refused":                {statement{judged: true, seenAlone: true, causes: []*plan.Refusal{{}}}, Report{}, none},
	} {
		c.write.Writes, c.write.Calls, c.write.Millis = true, 1000, 20
		c.report.statements = []*statement{&c.write}
		if got := c.report.verdict(); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
