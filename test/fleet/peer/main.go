// Peer exchanges messages whose every byte is known, and prints GARBLED if any is not as sent.
//
//	peer serve NAME TARGET...   answers at each target, as soon as its address is free
//	peer call NAME TARGET...    calls each in turn, for ever
//	peer await NAME TARGET      calls it once for each SIGUSR1
//
// A target is tcp://HOST:PORT, udp://HOST:PORT, unix://PATH or http://HOST:PORT.
// On streams the server speaks first.
package main

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"time"
)

const banner = "who is there?\n"

var (
	name     string
	log      = slog.New(slog.NewTextHandler(os.Stdout, nil))
	greeting = regexp.MustCompile(`^hello from [a-z-]+$`)
)

func main() {
	name = os.Args[2]
	for _, target := range os.Args[3:] {
		network, address, _ := strings.Cut(target, "://")
		go func() {
			if os.Args[1] == "await" {
				await(network, address)
			}
			for ; os.Args[1] == "call"; time.Sleep(10 * time.Millisecond) {
				call(network, address)
			}
			for ; ; time.Sleep(time.Millisecond) {
				_ = serve(network, address) // the address is still taken
			}
		}()
	}
	for {
		time.Sleep(time.Hour)
	}
}

func await(network, address string) {
	orders := make(chan os.Signal, 1)
	signal.Notify(orders, syscall.SIGUSR1)
	log.Info("ready")
	for range orders {
		call(network, address)
	}
}

func answer(network string, heard []byte) []byte {
	if greeting.Match(heard) {
		log.Info("heard", "over", network, "text", string(heard))
	} else if len(heard) > 0 {
		log.Error("GARBLED", "over", network, "text", heard)
	}
	return []byte("hello from " + name)
}

func serve(network, address string) error {
	if network == "udp" {
		c, err := net.ListenPacket(network, address)
		for buffer := make([]byte, 2048); err == nil; {
			n, from, _ := c.ReadFrom(buffer)
			_, _ = c.WriteTo(answer(network, buffer[:n]), from)
		}
		return err
	}
	if network == "http" {
		return http.ListenAndServe(address, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			_, _ = w.Write(answer(network, body))
		}))
	}
	if network == "unix" { // a dead server leaves its path behind
		if c, err := net.Dial(network, address); err == nil {
			return c.Close()
		}
		os.Remove(address)
	}
	l, err := net.Listen(network, address)
	for err == nil {
		if c, err := l.Accept(); err == nil {
			go func() {
				defer c.Close()
				fmt.Fprint(c, banner)
				heard, _ := io.ReadAll(c)
				_, _ = c.Write(answer(network, heard))
			}()
		}
	}
	return err
}

func call(network, address string) {
	reply, err := exchange(network, address, "hello from "+name)
	switch {
	case err != nil || reply == "":
		log.Warn("unanswered", "over", network, "error", err)
	case greeting.MatchString(reply):
		log.Info("heard", "over", network, "text", reply)
	default:
		log.Error("GARBLED", "over", network, "text", reply)
	}
}

func exchange(network, address, text string) (string, error) {
	if network == "http" {
		r, err := http.Post("http://"+address, "text/plain", strings.NewReader(text))
		if err != nil {
			return "", err
		}
		defer r.Body.Close()
		if r.StatusCode == http.StatusBadGateway {
			return "", nil
		}
		reply, err := io.ReadAll(r.Body)
		return string(reply), err
	}
	c, err := net.Dial(network, address)
	if err != nil {
		return "", err
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(2 * time.Second))
	if network == "udp" {
		fmt.Fprint(c, text)
		buffer := make([]byte, 2048)
		n, err := c.Read(buffer)
		return string(buffer[:n]), err
	}
	first := make([]byte, len(banner))
	if _, err := io.ReadFull(c, first); err != nil || string(first) != banner {
		return string(first), err
	}
	fmt.Fprint(c, text)
	_ = c.(interface{ CloseWrite() error }).CloseWrite()
	reply, err := io.ReadAll(c)
	return string(reply), err
}
