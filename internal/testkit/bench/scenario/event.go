package scenario

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// events happen once, a quarter into the measured time.
var events = map[string]func(context.Context, *Bench, *workload.Workload) error{
	"kill": func(_ context.Context, b *Bench, _ *workload.Workload) error {
		b.cluster.Proxies[0].Kill()
		return nil
	},
	"upgrade": func(ctx context.Context, b *Bench, _ *workload.Workload) (err error) {
		for _, proxy := range b.cluster.Proxies {
			err = errors.Join(err, proxy.Upgrade(ctx))
		}
		return err
	},
	"restart": func(ctx context.Context, b *Bench, _ *workload.Workload) error {
		return b.cluster.Database.Restart(ctx)
	},
	"stall-node": func(ctx context.Context, b *Bench, _ *workload.Workload) error {
		return stall(ctx, b.cluster.Proxies[0].Signal)
	},
	"stall-primary": func(ctx context.Context, b *Bench, _ *workload.Workload) error {
		return stall(ctx, b.cluster.Database.Signal)
	},
	"stall-standby": func(ctx context.Context, b *Bench, _ *workload.Workload) error {
		return stall(ctx, b.cluster.Standby.Signal)
	},
	"failover": func(ctx context.Context, b *Bench, _ *workload.Workload) error {
		return b.cluster.FailOver(ctx)
	},
	"checkpoint": func(ctx context.Context, b *Bench, _ *workload.Workload) error {
		return workload.Exec(ctx, b.url, "CHECKPOINT")
	},
	"migrate": onEachTable("ALTER TABLE %s ADD CHECK (true) NOT VALID"),
	"analyze": onEachTable("ANALYZE %s"),
}

// stall stops all of a machine's processes for two seconds.
func stall(ctx context.Context, signal func(syscall.Signal) error) error {
	return errors.Join(signal(syscall.SIGSTOP), load.Sleep(ctx, 2*time.Second), signal(syscall.SIGCONT))
}

func onEachTable(format string) func(context.Context, *Bench, *workload.Workload) error {
	return func(ctx context.Context, b *Bench, w *workload.Workload) error {
		var statements []string
		for i := range w.Tables {
			statements = append(statements, fmt.Sprintf(format, w.Table(i)))
		}
		return workload.Exec(ctx, b.url, statements...)
	}
}

// causeEvent brings about the options' event, if they have one.
func (b *Bench) causeEvent(ctx context.Context, w *workload.Workload, at time.Time) error {
	event := events[b.options.Event]
	if event == nil {
		return nil
	}
	if err := load.Sleep(ctx, time.Until(at)); err != nil {
		return err
	}
	if err := event(ctx, b, w); err != nil {
		return fmt.Errorf("%s: %w", b.options.Event, err)
	}
	fmt.Fprintf(b.log, "%s took %s ms\n", b.options.Event, Milliseconds(time.Since(at)))
	return nil
}
