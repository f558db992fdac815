package main

import (
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

type showCmd struct {
	Spec workload.Spec `embed:""`
}

func (c *showCmd) Run() error {
	w, err := workload.New(c.Spec)
	if err == nil {
		fmt.Print(w.Describe())
	}
	return err
}
