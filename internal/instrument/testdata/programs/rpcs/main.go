// Rpcs makes calls of every kind to itself, so that its log holds both ends of each message.
// It prints what each call returned. Every body names itself, for a test to search for.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"time"
)

func main() {
	if len(os.Args) > 1 {
		map[string]func(){"unseen": unseen, "early": early, "retries": retries, "tapped": tapped, "continues": continues, "upgrade": upgradeToH2C,
			"signatures": signatures, "limits": limits, "tunnels": tunnels, "wrappers": wrappers, "channels": channels, "swollen": swollenHeader, "public": signedForThePublic, "untagged": untagged}[os.Args[1]]()
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	secure := callHTTP(ctx)
	callGRPC(ctx, secure)
}

// A wrapped connection hides its socket, as those of middleware do.
type wrapped struct{ net.Conn }

type wrappingListener struct{ net.Listener }

func (l wrappingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return wrapped{c}, nil
}

func dial(ctx context.Context, address string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &wrapped{c}, nil
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// long returns a body too long for any one buffer, which ends with its name.
func long(name string) string { return fmt.Sprintf("%200000s", name) }
