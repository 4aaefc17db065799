package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheScheduleIsThePublishedOne(t *testing.T) {
	published, err := os.ReadFile("schedule.txt")
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	for _, s := range schedule(publishedSeed, 2000*time.Second) {
		fmt.Fprintln(&got, s)
	}
	if got.String() != string(published) {
		t.Error("the schedule has changed, so new figures could not be compared with old ones")
	}
}

func TestTheScheduleStrikesOftenEnough(t *testing.T) {
	for seed := range uint64(20) {
		strikes := schedule(seed, time.Hour)
		if short := schedule(seed, 100*time.Second); !slices.Equal(short, strikes[:len(short)]) {
			t.Errorf("seed %d: a short run differs from the start of a long one", seed)
		}
		for kinds, gap := range map[string]time.Duration{"service": 5 * time.Second, "agent recorder": 30 * time.Second, "link": 3 * time.Minute} {
			var last time.Duration
			for _, s := range append(strikes, strike{at: time.Hour, kind: kinds}) {
				if !strings.Contains(kinds, s.kind) {
					continue
				}
				if s.at-last > gap {
					t.Errorf("seed %d: no %s is struck between %v and %v", seed, kinds, last, s.at)
				}
				last = s.at
			}
		}
	}
}

func TestStrayLine(t *testing.T) {
	for part, want := range map[string]string{"": "", "b\nc\n": "", "a\nc\n": "", "c\nb\n": "b\n", "b\nb\n": "b\n", "a\nx\n": "x\n"} {
		if got := strayLine([]byte(part), []byte("a\nb\nc\n")); string(got) != want {
			t.Errorf("%q: got %q, want %q", part, got, want)
		}
	}
}

func TestOneBadRunMissesATarget(t *testing.T) {
	var f figures
	for _, v := range []float64{1, 1.2, 1.05} {
		f.add("ratio", v).AtMost = 1.1
	}
	if got := f.all[0]; got.Median != 1.05 || got.verdict() != "at most 1.1: MISSED in 1 of 3" {
		t.Errorf("median %v, verdict %q", got.Median, got.verdict())
	}
}

func TestAnotherVersionsFiguresStandBesideOurs(t *testing.T) {
	var ours, theirs figures
	ours.add("a", 1)
	ours.add("b", 2)
	theirs.add("c", 3)
	theirs.add("a", 4)
	ours.include("old", theirs)
	var got []string
	for _, f := range ours.all {
		got = append(got, fmt.Sprint(f.Name, f.Runs))
	}
	if want := []string{"a[1]", "a (old)[4]", "b[2]", "c (old)[3]"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
