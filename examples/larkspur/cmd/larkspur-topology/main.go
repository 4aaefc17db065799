// Command larkspur-topology prints the topology of a Larkspur fleet.
package main

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"larkspur.example/larkspur/internal/topology"
)

func main() {
	var o topology.Options
	flag.IntVar(&o.Processes, "processes", topology.MinProcesses, "the fleet's size, up to 2400")
	flag.IntVar(&o.Hosts, "hosts", 0, "how many hosts, each with an agent (default: one for 25 processes, or for 50 on real machines)")
	flag.IntVar(&o.Workers, "workers", 0, "how many workers each region has")
	flag.StringVar(&o.Binaries, "bin", "./bin", "the `folder` that holds the larkspur binary")
	flag.DurationVar(&o.CheckpointEvery, "checkpoint-every", time.Minute, "the length of an epoch")
	flag.TextVar(&o.Base, "base", netip.MustParseAddr("127.7.0.1"), "the first host's loopback `address`; fleets that differ in the middle two bytes coexist")
	listFlag(&o.Machines, "machines", "real machines' `addresses`, with commas between, dealt to us, eu and ap in turn")
	listFlag(&o.Recorders, "recorders", "the `addresses` of machines for the recorders alone, dealt likewise")
	listFlag(&o.Onlookers, "onlookers", "the `addresses` of machines that run nothing, and need only the fleet's config")
	flag.BoolVar(&o.Simulate, "simulate", true, "simulate long links and skewed clocks")
	flag.IntVar(&o.LargeHeaps, "large-heaps", 0, "how many processes have a large heap")
	flag.IntVar(&o.HeapMB, "heap", 256, "the size of a large heap, in `megabytes`")
	flag.Parse()
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "larkspur-topology:", err)
		os.Exit(1)
	}
}

func listFlag(list *[]string, name, usage string) {
	flag.Func(name, usage, func(v string) error {
		*list = strings.Split(v, ",")
		return nil
	})
}

func run(o topology.Options) error {
	t, err := topology.Generate(o)
	if err != nil {
		return err
	}
	text, err := yaml.Marshal(t)
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(text)
	return err
}
