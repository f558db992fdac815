package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"

	"github.com/pgcarpool/pgcarpool/internal/operate/advise"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/advice"
)

type adviceCmd struct {
	Loads     []string          `arg:"" optional:"" sep:"none" help:"Loads, as in api:7, pgbench:tpcb or 'run:--form=audited'."`
	Seeds     []uint64          `help:"Also run each drawn kind of load with these seeds."`
	Fixed     bool              `help:"Also run the loads that bring out single prices."`
	Samples   string            `type:"path" help:"Add each run to this file, and also judge those that it has."`
	Fit       bool              `help:"Fit the prices to all those runs, judge by them, and print them."`
	Options   advice.Options    `embed:""`
	Cores     int               `default:"2" help:"The database's processors. Leave the node and the load twice as many each."`
	Binary    string            `type:"path" help:"The proxy to run; by default the pgcarpool beside this program."`
	PGSetting map[string]string `name:"pg-setting" placeholder:"NAME=VALUE" help:"A setting for postgresql.conf; may be repeated."`
}

func (*adviceCmd) Help() string {
	return `Each load runs directly beside advise, directly, and through a node. A line has the range that advise gives, and the measured gain: by the server's CPU for a request, and by the rate. Last is the CPU of a direct call.

To measure the prices again, in about a quarter of an hour, and then copy them to internal/operate/advise/prices.go:

  carpoolbench advice --seeds 1,2,3 --fixed --samples runs.json --fit --pg-setting pg_stat_statements.track_planning=on

Then check them on other seeds, without that setting.`
}

func (c *adviceCmd) Run(ctx context.Context) error {
	for _, seed := range c.Seeds {
		for _, kind := range advice.Drawn {
			c.Loads = append(c.Loads, fmt.Sprint(kind, ":", seed))
		}
	}
	if c.Fixed {
		c.Loads = append(c.Loads, advice.Fixed...)
	}
	samples, err := c.measure(ctx)
	if len(samples) == 0 {
		return errors.Join(err, errors.New("there is no run to judge; name a load"))
	}
	prices := advise.Measured
	if c.Fit {
		prices = advice.Fit(samples, prices)
		for field, price := range reflect.ValueOf(prices).Fields() {
			fmt.Printf("%s: %.3g, ", field.Name, price.Float())
		}
		fmt.Println()
	}
	var byCPU, byRate int
	var widths []float64
	for _, s := range samples {
		least, most := s.Workload.Gain(&prices, s.Clients)
		judge := func(gain float64, held *int) string {
			if least <= gain && gain <= most {
				*held++
				return fmt.Sprintf("%.2f", gain)
			}
			return fmt.Sprintf("%.2f MISSED", gain)
		}
		fmt.Printf("%s: %.2f to %.2f; CPU %s, rate %s; %.0f us\n", s.Name, least, most, judge(s.ByCPU, &byCPU), judge(s.ByRate, &byRate), s.Direct)
		widths = append(widths, most/least)
	}
	fmt.Printf("of %d ranges, %d held the gain in CPU and %d that in rate; the median spans a factor of %.1f\n", len(samples), byCPU, byRate, median(widths))
	return err
}

// measure returns the file's samples and the new ones. A load that fails does not stop the others.
func (c *adviceCmd) measure(ctx context.Context) (samples []advice.Sample, failure error) {
	saved := json.NewEncoder(io.Discard)
	if c.Samples != "" {
		file, err := os.OpenFile(c.Samples, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		for earlier := json.NewDecoder(file); earlier.More(); {
			samples = append(samples, advice.Sample{})
			if err := earlier.Decode(&samples[len(samples)-1]); err != nil {
				return nil, fmt.Errorf("%s: %w", c.Samples, err)
			}
		}
		saved = json.NewEncoder(file)
	}
	local := &c.Options.Cluster
	if local.Binary, local.Cores, local.PGSetting = c.Binary, c.Cores, c.PGSetting; c.Binary == "" {
		self, err := os.Executable()
		if err != nil {
			return nil, err
		}
		local.Binary = filepath.Join(filepath.Dir(self), "pgcarpool")
	}
	for i := 0; i < len(c.Loads) && ctx.Err() == nil; i++ {
		fmt.Fprintln(os.Stderr, "==", c.Loads[i])
		s, err := advice.Measure(ctx, c.Loads[i], c.Options)
		if err == nil {
			samples, err = append(samples, s), saved.Encode(s)
		}
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s: %w", c.Loads[i], err))
		}
	}
	return samples, errors.Join(failure, ctx.Err())
}
