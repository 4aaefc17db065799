package quantity

import (
	"fmt"
	"testing"
	"time"
)

// check takes each text with what it must parse as, or with "" if it must be refused.
func check[T any](t *testing.T, parse func(string) (T, error), cases map[string]string) {
	for text, want := range cases {
		got, err := parse(text)
		if (err != nil) != (want == "") || err == nil && fmt.Sprint(got) != want {
			t.Errorf("%q gives %v, %v; want %q", text, got, err, want)
		}
	}
}

func TestWhole(t *testing.T) {
	check(t, Whole, map[string]string{
		"010": "10", "08": "8", " 3 ": "3", "+3": "3", "-3": "-3", "3.0": "3", "1e3": "1000", "1_000": "1000", "0x10": "16", "0o10": "8",
		"18446744073709551615": "18446744073709551615", "1.5": "", "1,000": "", "": "", "1/1": "", "ten": "", "1e99999999": "",
	})
}

func TestFraction(t *testing.T) {
	check(t, Fraction, map[string]string{"0.1": "0.1", "10%": "0.1", "10 %": "0.1", ".5": "0.5", "0.7%": "0.007", "1e-3": "0.001", "0,1": "", "NaN": "", "%": ""})
}

func TestDuration(t *testing.T) {
	check(t, Duration, map[string]string{
		"7d": "168h0m0s", "1.5d": "36h0m0s", "2w": "336h0m0s", "1d12h": "36h0m0s", "1 h 30 min": "1h30m0s", "200\u00a0ms": "200ms", "30S": "30s", "-100ms": "-100ms",
		"0": "0s", "30": "", "1m30": "", "1M": "", "": "", "-": "", "1h-1m": "", "1,5s": "", "300y": "", "99999999d": "", "0.1ns": "",
	})
}

func TestSize(t *testing.T) {
	check(t, Size, map[string]string{
		"64Mi": "67108864", "64 MiB": "67108864", "64mib": "67108864", "1.5GiB": "1610612736", "500MB": "500000000", "0": "0", "010B": "10",
		"64M": "", "-1": "", "1.5": "", "": "", "MiB": "", "1GiB 1MiB": "", "99999999TiB": "",
	})
}

func FuzzDurationAgreesWithGo(f *testing.F) {
	for _, seed := range []string{"1h2m3.5s", "-1.5µs", "+.5h", "5.s", "-0", "2562047h47m16.854775807s"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, err := Duration(text)
		// Go rounds each term by itself, and a value below a nanosecond to zero.
		if want, goErr := time.ParseDuration(text); goErr == nil && want != 0 && (err != nil || (got-want).Abs() > time.Duration(len(text))) {
			t.Errorf("%q gives %v, %v; Go reads %v", text, got, err, want)
		}
	})
}
