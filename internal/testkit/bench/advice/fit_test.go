package advice

import (
	"math"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/operate/advise"
)

func TestFitFindsAPriceThatHasChanged(t *testing.T) {
	truth := advise.Measured
	truth.Check /= 3
	var samples []Sample
	for i := range 20 {
		merges := float64(i % 2)
		w := advise.Workload{{Calls: 1, Micros: 1e6, Least: float64(1 + i*i), Writes: i%4 < 2, Merges: advise.Share{Least: merges, Most: merges}}}
		direct, proxied := w.Costs(&truth, advise.Guess{Clients: 600})
		samples = append(samples, Sample{Workload: w, Clients: 600, Direct: direct, ByCPU: direct / proxied})
	}
	fitted := Fit(samples, advise.Measured)
	if math.Abs(fitted.Check/truth.Check-1) > 0.15 || fitted.Sweep != advise.Measured.Sweep {
		t.Errorf("got %+v, want a Check of %.0f, and no change where no sample speaks", fitted, truth.Check)
	}
}
