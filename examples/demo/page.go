package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// attended reports whether somebody is at a terminal, to see an address and to press a key.
func attended() bool {
	_, in := unix.IoctlGetTermios(int(os.Stdin.Fd()), unix.TCGETS)
	_, out := unix.IoctlGetTermios(int(os.Stdout.Fd()), unix.TCGETS)
	return in == nil && out == nil
}

// offerPage serves the page, open at the incident, until Enter or Ctrl-C.
func (s *story) offerPage(ctx context.Context) error {
	say("== All of that is on one page, too ==")
	command := []string{"reprise", "ui", original, "--find", s.shipment}
	echo(command...)
	// The fleet is down, so its config has nothing to show.
	ui := s.command(context.WithoutCancel(ctx), append(command, "--json", "--config=")...)
	ui.Stderr = os.Stderr
	out, err := ui.StdoutPipe()
	if err != nil {
		return err
	}
	if err := ui.Start(); err != nil {
		return err
	}
	var page struct{ URL string }
	if err = json.NewDecoder(out).Decode(&page); err == nil {
		say("    %s\n\nOpen that in a browser. Press Enter when you are done.", page.URL)
		entered := make(chan struct{})
		go func() {
			bufio.NewScanner(os.Stdin).Scan()
			close(entered)
		}()
		select {
		case <-entered:
		case <-ctx.Done():
		}
	}
	return errors.Join(err, ui.Process.Signal(os.Interrupt), ui.Wait())
}
