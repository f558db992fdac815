package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/pgcarpool/pgcarpool/internal/operate/upgrade"
)

const (
	metricsTopic = "metrics"
	metricsLimit = 3 * time.Second // well within a scrape's usual timeout
)

// gather returns this process's metrics, and those of the node's others with the label "process". Sums would fall when one ends.
func (a *Admin) gather() ([]*dto.MetricFamily, error) {
	all, err := a.node.Metrics.Gather()
	question := upgrade.Question{Topic: metricsTopic, Others: true, Within: metricsLimit}
	answers, _ := upgrade.Ask[[]*dto.MetricFamily](context.Background(), a.node.Process, question, nil) // its own are of use without
	for _, answer := range answers {
		label := &dto.LabelPair{Name: new("process"), Value: new(fmt.Sprint(answer.PID))}
		for _, family := range answer.Reply {
			for _, metric := range family.Metric {
				metric.Label = append(metric.Label, label)
			}
			i, found := slices.BinarySearchFunc(all, family.GetName(), func(f *dto.MetricFamily, name string) int { return cmp.Compare(f.GetName(), name) })
			if !found {
				all = slices.Insert(all, i, family)
			} else if all[i].GetType() == family.GetType() {
				all[i].Metric = append(all[i].Metric, family.Metric...)
			}
		}
	}
	return all, err
}
