package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"

	. "example.com/programs/program"
)

// accept gives each connection a goroutine, until ctx is done.
func accept(ctx context.Context, l net.Listener, handle func(net.Conn)) {
	context.AfterFunc(ctx, func() { Check(l.Close()) })
	for {
		c, err := l.Accept()
		if ctx.Err() != nil {
			return
		}
		Check(err)
		go func() {
			defer c.Close()
			handle(c)
		}()
	}
}

func dial() *net.TCPConn { return Must(net.Dial("tcp", Address())).(*net.TCPConn) }

// echo sends back what it reads, and prints how the stream happened to be cut up.
func echo(c net.Conn) {
	buf := make([]byte, 1+rand.N(8000))
	for {
		n, err := c.Read(buf)
		if errors.Is(err, io.EOF) {
			return
		}
		Check(err)
		fmt.Println(c.RemoteAddr(), sum(buf[:n]))
		Must(c.Write(buf[:n]))
	}
}

// converse checks echoes, on connections that last the whole run and on ones that do not.
func converse(ctx context.Context, open func() net.Conn) {
	Together(4, func(id int) {
		c := open()
		Repeat(ctx, func(i int) {
			if id%2 == 0 && i%20 == 0 {
				Check(c.Close())
				c = open()
			}
			sent, cut := Noise(100+rand.N(6000)), rand.N(100)
			Must((&net.Buffers{sent[:cut], sent[cut:]}).WriteTo(c))
			got := make([]byte, len(sent))
			Must(io.ReadFull(c, got))
			Assert(bytes.Equal(got, sent), "sent %s and got %s", sum(sent), sum(got))
			fmt.Println(c.LocalAddr(), c.RemoteAddr(), sum(got))
		})
		Check(c.Close())
	})
}

func echoServer(ctx context.Context) { accept(ctx, Listen(), echo) }

func echoClient(ctx context.Context) {
	converse(ctx, func() net.Conn {
		c := dial()
		Assert(c.RemoteAddr().String() == Address(), "dialled %s and reached %s", Address(), c.RemoteAddr())
		return c
	})
}

func tlsServer(ctx context.Context) { accept(ctx, tls.NewListener(Listen(), ServerTLS()), echo) }

func tlsClient(ctx context.Context) {
	config := ClientTLS()
	converse(ctx, func() net.Conn { return Must(tls.Dial("tcp", Address(), config)) })
}

func unixServer(ctx context.Context) {
	l := Must(net.Listen("unix", "socket"))
	Announce("socket")
	accept(ctx, l, echo)
}

func unixClient(ctx context.Context) {
	converse(ctx, func() net.Conn { return Must(net.Dial("unix", Address())) })
}

// descriptorServer is handed pipes over a Unix socket, and echoes through them. It uses copies
// of its sockets' descriptors, as a service that inherits its listener does.
func descriptorServer(ctx context.Context) {
	original := Must(net.ListenUnix("unix", &net.UnixAddr{Name: "socket"}))
	original.SetUnlinkOnClose(false)
	file := Must(original.File())
	l := Must(net.FileListener(file))
	Check(errors.Join(file.Close(), original.Close()))
	Announce("socket")
	accept(ctx, l, func(first net.Conn) {
		file := Must(first.(*net.UnixConn).File())
		c := Must(net.FileConn(file)).(*net.UnixConn)
		defer c.Close()
		Check(errors.Join(file.Close(), first.Close()))
		for text, control := make([]byte, 100), make([]byte, 100); ; {
			n, controlSize, _, _, err := c.ReadMsgUnix(text, control)
			if errors.Is(err, io.EOF) {
				return
			}
			Check(err)
			fd := Must(syscall.ParseUnixRights(&Must(syscall.ParseSocketControlMessage(control[:controlSize]))[0]))[0]
			Must(syscall.Write(fd, text[:n]))
			Check(syscall.Close(fd))
			Must(c.Write(text[:1]))
			fmt.Println(fd, sum(text[:n]))
		}
	})
}

func descriptorClient(ctx context.Context) {
	Together(4, func(id int) {
		c := Must(net.DialUnix("unix", nil, &net.UnixAddr{Name: Address()}))
		defer c.Close()
		Repeat(ctx, func(int) {
			r, w, err := os.Pipe()
			Check(err)
			sent := Noise(50)
			_, _, err = c.WriteMsgUnix(sent, syscall.UnixRights(int(w.Fd())), nil)
			Check(errors.Join(err, w.Close()))
			Assert(bytes.Equal(Must(io.ReadAll(r)), sent), "the wrong bytes came through a pipe")
			Check(r.Close())
			Must(c.Read(make([]byte, 1)))
			fmt.Println(id, sum(sent))
		})
	})
}

// crowdClient has many more connections ready at once than one look at them can report.
func crowdClient(ctx context.Context) {
	crowd := make([]net.Conn, 900)
	for i := range crowd {
		crowd[i] = dial()
	}
	// A rerun's progress is judged over a third of the rounds, and one round more or less must not decide that.
	for round := 0; round < 12 || ctx.Err() == nil; round++ {
		Together(len(crowd), func(id int) {
			sent, got := Noise(20), make([]byte, 20)
			Must(crowd[id].Write(sent))
			Must(io.ReadFull(crowd[id], got))
			Assert(bytes.Equal(got, sent), "sent %s and got %s", sum(sent), sum(got))
			fmt.Println(id)
		})
		time.Sleep(52 * time.Millisecond)
	}
}

// proxyServer copies between sockets, which Go does with splice, to an echo server of its own.
func proxyServer(ctx context.Context) {
	behind := Must(net.Listen("tcp", "127.0.0.1:0"))
	go accept(context.Background(), behind, echo)
	accept(ctx, Listen(), func(front net.Conn) {
		back := Must(net.Dial("tcp", behind.Addr().String())).(*net.TCPConn)
		defer back.Close()
		go func() {
			Must(io.Copy(back, front))
			Check(back.CloseWrite())
		}()
		fmt.Println("relayed", Must(io.Copy(front, back)))
	})
}

// greetingServer speaks first, as mail and database servers do.
func greetingServer(ctx context.Context) {
	accept(ctx, Listen(), func(c net.Conn) {
		greeting := fmt.Sprintln("220 hello", c.RemoteAddr(), rand.Int())
		Must(io.WriteString(c, greeting))
		answer := Must(bufio.NewReader(c).ReadString('\n'))
		Assert(answer == greeting, "said %q and heard %q", greeting, answer)
		fmt.Print(answer)
	})
}

func greetingClient(ctx context.Context) {
	Load(ctx, func(int, int) {
		c := dial()
		defer c.Close()
		greeting := Must(bufio.NewReader(c).ReadBytes('\n'))
		Assert(bytes.HasPrefix(greeting, fmt.Append(nil, "220 hello ", c.LocalAddr())), "heard %q", greeting)
		Must(c.Write(greeting))
		fmt.Printf("%s", greeting)
		time.Sleep(5 * time.Millisecond)
	})
}

// halfCloseServer answers only once the client has closed its side.
func halfCloseServer(ctx context.Context) {
	accept(ctx, Listen(), func(c net.Conn) {
		got := sum(Must(io.ReadAll(c)))
		Must(io.WriteString(c, got))
		fmt.Println(got)
	})
}

func halfCloseClient(ctx context.Context) {
	Load(ctx, func(id, _ int) {
		c, sent := dial(), Noise(id*rand.N(5000)) // one of them sends nothing at all
		defer c.Close()
		Must(c.Write(sent))
		Check(c.CloseWrite())
		got := string(Must(io.ReadAll(c)))
		Assert(got == sum(sent), "sent %s and the server got %s", sum(sent), got)
		fmt.Println(id, got)
		time.Sleep(5 * time.Millisecond)
	})
}

// resetServer aborts each connection, with bytes still on their way in both directions.
func resetServer(ctx context.Context) {
	accept(ctx, Listen(), func(c net.Conn) {
		first := make([]byte, 10)
		Must(io.ReadFull(c, first))
		Must(c.Write(Noise(rand.N(3000))))
		Check(c.(*net.TCPConn).SetLinger(0))
		fmt.Println("resetting", sum(first))
	})
}

func resetClient(ctx context.Context) {
	Load(ctx, func(id, _ int) {
		c := dial()
		defer c.Close()
		Must(c.Write(Noise(10 + rand.N(3000))))
		got, err := io.ReadAll(c)
		Assert(errors.Is(err, syscall.ECONNRESET), "a read ended with %v", err)
		_, err = c.Write(got)
		Assert(errors.Is(err, syscall.EPIPE), "a write ended with %v", err)
		_, err = net.Dial("tcp", "127.0.0.1:1")
		Assert(errors.Is(err, syscall.ECONNREFUSED), "a dial ended with %v", err)
		fmt.Println(id, sum(got))
		time.Sleep(5 * time.Millisecond)
	})
}

// slowServer echoes one byte at a time, about as slowly as its client will wait. A zero byte
// tells it to stop reading.
func slowServer(ctx context.Context) {
	accept(ctx, Listen(), func(c net.Conn) {
		for b := make([]byte, 1); ; {
			Check(c.SetReadDeadline(time.Now().Add(2 * time.Millisecond)))
			switch _, err := c.Read(b); {
			case errors.Is(err, os.ErrDeadlineExceeded):
				fmt.Println("idle")
			case err != nil:
				return
			case b[0] == 0:
				<-ctx.Done()
				return
			default:
				time.Sleep(rand.N(2 * time.Millisecond))
				Must(c.Write(b))
			}
		}
	})
}

func impatientClient(ctx context.Context) {
	Together(4, func(id int) {
		c := dial()
		defer c.Close()
		Repeat(ctx, func(i int) {
			sent, got := []byte{byte(i) | 1}, []byte{0}
			Must(c.Write(sent))
			for missed := 0; got[0] == 0; missed++ {
				Check(c.SetReadDeadline(time.Now().Add(time.Millisecond << missed)))
				_, err := c.Read(got)
				Assert(err == nil || errors.Is(err, os.ErrDeadlineExceeded), "a read ended with %v", err)
				fmt.Println(id, i, missed, err == nil)
			}
			Assert(got[0] == sent[0], "sent %v and got %v", sent, got)
		})
		Check(c.SetWriteBuffer(1 << 16))
		Check(c.SetWriteDeadline(time.Now().Add(50 * time.Millisecond)))
		n, err := c.Write(make([]byte, 16<<20))
		Assert(errors.Is(err, os.ErrDeadlineExceeded), "a write to a deaf server ended with %v", err)
		fmt.Println(id, "wrote", n)
	})
}

const bulkSize = 6 << 20

// bulkServer reads slowly, so that its client's writes back up, and answers in one large write.
func bulkServer(ctx context.Context) {
	accept(ctx, Listen(), func(c net.Conn) {
		Check(c.(*net.TCPConn).SetReadBuffer(1 << 18))
		message := make([]byte, bulkSize)
		for {
			reads := 0
			for at := 0; at < len(message); reads++ {
				n, err := c.Read(message[at:min(at+200_000, len(message))])
				if at == 0 && errors.Is(err, io.EOF) {
					return
				}
				at += Must(n, err)
				time.Sleep(2 * time.Millisecond)
			}
			fmt.Println(sum(message), "in", reads, "reads")
			Must(c.Write(message))
		}
	})
}

func bulkClient(ctx context.Context) {
	c, got := dial(), make([]byte, bulkSize)
	defer c.Close()
	Check(c.SetWriteBuffer(1 << 18))
	Repeat(ctx, func(int) {
		start, sent := time.Now(), bytes.Repeat(Noise(3<<10), bulkSize/(3<<10))
		Must(c.Write(sent))
		time.Sleep(200 * time.Millisecond) // now the server's write backs up
		Must(io.ReadFull(c, got))
		Assert(bytes.Equal(got, sent), "sent %s and got %s", sum(sent), sum(got))
		fmt.Println(sum(got), time.Since(start))
	})
}
