package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/operate/advise"
)

type adviseCommand struct {
	asClient
	Top   uint16        `default:"200" help:"How many statements to judge, the costliest first."`
	Role  []string      `placeholder:"ROLE" help:"Roles that the URL's role takes by SET ROLE, whose statements are then tried too. That can run their functions, which could take the URL's role's rights."`
	JSON  bool          `name:"json" hidden:"" help:"Print only the facts on which the estimate rests, for carpoolbench advice."`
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
		Settings: cmd.settings(), Vouched: cmd.Session.PlainFunctions, Convoy: cmd.Session.Convoy, Roles: cmd.Role, Top: int(cmd.Top), Watch: cmd.Watch,
	}.Run(ctx)
	if err != nil {
		return err
	} else if cmd.JSON {
		return json.NewEncoder(os.Stdout).Encode(report.Workload())
	}
	fmt.Print(report)
	return nil
}
