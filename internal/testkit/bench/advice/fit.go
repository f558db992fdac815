package advice

import (
	"math"
	"reflect"

	"github.com/pgcarpool/pgcarpool/internal/operate/advise"
)

// inertia keeps a price where it is unless the samples speak against that. Few of them tell all prices apart.
const inertia = 0.02

// Fit returns the prices that best explain the samples, beginning at some that are known.
func Fit(samples []Sample, known advise.Prices) advise.Prices {
	fitted := known
	prices, anchors := reflect.ValueOf(&fitted).Elem(), reflect.ValueOf(known)
	misfit := func() (sum float64) {
		for _, s := range samples {
			direct, proxied := s.Workload.Costs(&fitted, advise.Guess{Clients: s.Clients, Merging: 0.5, Planning: 0.5})
			sum += distance(direct/proxied, s.ByCPU) + distance(direct, s.Direct)/4 // a busy machine changes the ratio less
		}
		for i := range prices.NumField() {
			sum += inertia * math.Pow(math.Log(prices.Field(i).Float()/anchors.Field(i).Float()), 2)
		}
		return sum
	}
	for best, step := misfit(), 2.0; step > 1.01; {
		before := best
		for _, price := range prices.Fields() {
			for _, factor := range []float64{step, 1 / step} {
				old := price.Float()
				price.SetFloat(old * factor)
				if now := misfit(); now < best {
					best = now
				} else {
					price.SetFloat(old)
				}
			}
		}
		if best == before {
			step = math.Sqrt(step)
		}
	}
	return fitted
}

// distance grows with the square of a small ratio's logarithm, and slower for a large one, so that an odd run counts less.
func distance(a, b float64) float64 {
	const small = 0.2
	return 2 * small * (math.Hypot(math.Log(a/b), small) - small)
}
