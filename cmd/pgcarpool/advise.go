package main

import (
	"context"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/operate/advise"
)

type adviseCommand struct {
	asClient
	Top   uint16        `default:"200" help:"How many statements to judge, the costliest first."`
	Watch time.Duration `default:"3s" help:"For how long to sample the sessions, to see which statements run in transactions."`
}

func (cmd *adviseCommand) Run() error {
	ctx, stop := context.WithTimeout(context.Background(), commandTimeout+max(cmd.Watch, 0)+time.Duration(cmd.Top)*time.Second)
	defer stop()
	u, err := cmd.open(ctx)
	if err != nil {
		return err
	}
	defer u.close()
	report, err := advise.Adviser{
		Upstream: u.hosts, Pool: u.pool, Engine: u.engine,
		Settings: cmd.settings(), Vouched: cmd.Session.PlainFunctions, Convoy: cmd.Session.Convoy, Top: int(cmd.Top), Watch: cmd.Watch,
	}.Run(ctx)
	if err == nil {
		fmt.Print(report)
	}
	return err
}
