package main

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// plotLags draws the seal's lag through a window, as SVG that reads on light pages and dark.
func plotLags(path string, lags [][2]float64, length time.Duration) error {
	const left, right, top, bottom, highest, target = 40.0, 700.0, 30.0, 210.0, 40, 10
	x := func(seconds float64) float64 { return left + (right-left)*min(1, seconds/length.Seconds()) }
	y := func(lag float64) float64 { return bottom - (bottom-top)*min(1, lag/highest) }

	var b strings.Builder
	fmt.Fprintln(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 740 240" font-family="sans-serif" font-size="12" fill="#888">`)
	fmt.Fprintf(&b, `<text x="%v" y="16">The seal's lag, in seconds, as each answer of reprise status left it</text>`+"\n", left)
	for lag := 0.0; lag <= highest; lag += target {
		fmt.Fprintf(&b, `<path d="M%v %vH%v" stroke="#8884"/><text x="%v" y="%v" text-anchor="end">%v</text>`+"\n", left, y(lag), right, left-8, y(lag)+4, lag)
	}
	for at := time.Duration(0); at <= length; at += length / 4 {
		fmt.Fprintf(&b, `<text x="%v" y="%v" text-anchor="middle">%v min</text>`+"\n", x(at.Seconds()), bottom+20, at.Minutes())
	}
	b.WriteString(`<polyline fill="none" stroke="#2f81f7" stroke-width="1.5" points="`)
	for _, lag := range lags {
		fmt.Fprintf(&b, "%.1f,%.1f ", x(lag[0]), y(lag[1]))
	}
	b.WriteString("\"/>\n</svg>\n")
	return os.WriteFile(path, []byte(b.String()), 0o644)
}
