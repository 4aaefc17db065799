package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	. "example.com/programs/program"
)

// children runs other programs: through pipes, to a failure, to a timeout, and not at all.
func children(ctx context.Context) {
	Repeat(ctx, func(int) {
		data := Noise(1000)
		cat := exec.Command("cat")
		cat.Stdin = bytes.NewReader(data)
		Assert(bytes.Equal(Must(cat.Output()), data), "cat changed its input")

		out, err := exec.Command("sh", "-c", "echo $$; exit 3").CombinedOutput()
		failure, ok := errors.AsType[*exec.ExitError](err)
		Assert(ok && failure.ExitCode() == 3, "sh ended with %v", err)

		brief, cancel := context.WithTimeout(context.Background(), 5*time.Millisecond)
		defer cancel()
		killed := exec.CommandContext(brief, "sleep", "1000").Run()
		missing := exec.Command("./no-such-program").Run()
		Assert(killed != nil && errors.Is(missing, os.ErrNotExist), "%v, and %v", killed, missing)
		fmt.Println(string(bytes.TrimSpace(out)), failure.SystemTime(), killed)
	})
}

// recovers survives panics, those that begin as the processor's faults included.
func recovers(ctx context.Context) {
	var nothing *thing
	var zero int
	// Stock Go would put something else where a small mapping had been.
	unmapped := Must(syscall.Mmap(-1, 0, 1<<30, syscall.PROT_READ, syscall.MAP_PRIVATE|syscall.MAP_ANON))
	Check(syscall.Munmap(unmapped))
	Load(ctx, func(id, _ int) {
		debug.SetPanicOnFault(true)
		defer func() {
			r := recover()
			_, ok := r.(runtime.Error)
			Assert(ok, "recovered %v", r)
			fmt.Println(id, r)
		}()
		dawdle()
		switch rand.N(4) {
		case 0:
			nothing.id++
		case 1:
			fmt.Println(id / zero)
		case 2:
			fmt.Println(unmapped[len(unmapped)/2])
		default:
			fmt.Println(Noise(id)[id])
		}
	})
}

func panics(ctx context.Context) {
	goroutines(ctx)
	Together(1, func(int) { panic(fmt.Sprint("gave up at ", time.Now())) })
}

// overflows meets an error that the runtime does not let it recover from.
func overflows(ctx context.Context) {
	goroutines(ctx)
	debug.SetMaxStack(1 << 20)
	fmt.Println(descend(1 << 20))
}

func deadlocks(ctx context.Context) {
	goroutines(ctx)
	select {}
}

// quits has the runtime print every goroutine's stack, as an operator's SIGQUIT does.
func quits(ctx context.Context) { signalSelf(ctx, syscall.SIGQUIT) }

func exits(ctx context.Context) {
	go goroutines(context.Background())
	<-ctx.Done()
	os.Exit(7)
}

// diesOfSignal is ended by a signal that it does not handle.
func diesOfSignal(ctx context.Context) { signalSelf(ctx, syscall.SIGTERM) }

func signalSelf(ctx context.Context, s syscall.Signal) {
	goroutines(ctx)
	Check(syscall.Kill(os.Getpid(), s))
	time.Sleep(time.Hour)
}

// drainingServer reloads on SIGHUP, and on SIGTERM finishes the requests that it has begun.
func drainingServer(context.Context) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGTERM)
	var reloads atomic.Int64
	draining := make(chan struct{})

	mux := http.NewServeMux()
	mux.HandleFunc("/pid", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, os.Getpid()) })
	mux.HandleFunc("/reloads", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, reloads.Load()) })
	mux.HandleFunc("/linger", func(w http.ResponseWriter, _ *http.Request) {
		Check(http.NewResponseController(w).Flush())
		<-draining
		fmt.Fprint(w, "drained")
	})
	server := &http.Server{Handler: mux}
	server.RegisterOnShutdown(func() { close(draining) })
	go func() { fmt.Println(server.Serve(Listen())) }()

	for <-signals == syscall.SIGHUP {
		fmt.Println("reload", reloads.Add(1), time.Now())
	}
	Check(server.Shutdown(context.Background()))
}

func signallingClient(ctx context.Context) {
	base := "http://" + Address()
	number := func(path string) int { return Must(strconv.Atoi(string(body(http.Get(base + path))))) }
	pid := number("/pid")
	Repeat(ctx, func(i int) {
		Check(syscall.Kill(pid, syscall.SIGHUP))
		asked := 1
		for number("/reloads") <= i {
			asked++
		}
		fmt.Println("reloaded after asking", asked)
	})
	lingering := Must(http.Get(base + "/linger"))
	Check(syscall.Kill(pid, syscall.SIGTERM))
	Assert(string(body(lingering, nil)) == "drained", "a request was cut short")
}

// handoff gives its listener to a child, as a server that upgrades itself does, and dials it.
func handoff(ctx context.Context) {
	const childFlag = "HANDOFF_CHILD"
	if road := os.Getenv(childFlag); road != "" {
		fd := 3
		if road == "socket" {
			control := make([]byte, 100)
			_, size, _, _, err := syscall.Recvmsg(fd, make([]byte, 1), control, 0)
			Check(err)
			fd = Must(syscall.ParseUnixRights(&Must(syscall.ParseSocketControlMessage(control[:size]))[0]))[0]
		}
		c := Must(Must(net.FileListener(os.NewFile(uintptr(fd), "listener"))).Accept())
		Must(c.Write([]byte("from the child")))
		os.Exit(0)
	}
	Repeat(ctx, func(i int) {
		l := Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		var file *os.File
		road := []string{"descriptor", "socket"}[i%2]
		if road == "socket" {
			pair := Must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
			Check(Must(l.SyscallConn()).Control(func(fd uintptr) {
				Check(syscall.Sendmsg(pair[0], []byte{0}, syscall.UnixRights(int(fd)), nil, 0))
			}))
			Check(syscall.Close(pair[0]))
			file = os.NewFile(uintptr(pair[1]), "socket")
		} else {
			file = Must(l.File())
		}
		child := exec.Command(Must(os.Executable()), os.Args[1:]...)
		child.Env, child.ExtraFiles = append(os.Environ(), childFlag+"="+road), []*os.File{file}
		Check(child.Start())
		defer func() { _ = child.Process.Kill() }()

		c := Must(net.Dial("tcp", l.Addr().String()))
		Check(c.SetDeadline(time.Now().Add(20 * time.Second)))
		fmt.Printf("%s\n", Must(io.ReadAll(c)))
		Check(errors.Join(child.Wait(), c.Close(), file.Close(), l.Close()))
	})
}

// reraises ends as etcd does: it catches a signal, restores the default behind Go's back, and sends it again.
func reraises(ctx context.Context) {
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGTERM)
	Repeat(ctx, func(i int) { fmt.Println(i) })
	Check(syscall.Kill(os.Getpid(), syscall.SIGTERM))
	fmt.Println(<-caught)
	signal.Stop(caught)
	var byDefault [4]uint64
	_, _, errno := syscall.Syscall6(syscall.SYS_RT_SIGACTION, uintptr(syscall.SIGTERM), uintptr(unsafe.Pointer(&byDefault)), 0, 8, 0, 0)
	Assert(errno == 0, "sigaction: %v", errno)
	Check(syscall.Kill(os.Getpid(), syscall.SIGTERM))
	time.Sleep(time.Minute)
}

// printer does little but print, so that a kill is likely to find it doing so. Its lines divide a
// page, and so a kill cannot cut one short.
func printer(ctx context.Context) {
	if rand.N(2) == 0 {
		_, _, errno := syscall.Syscall(syscall.SYS_FCNTL, 1, syscall.F_SETFL, syscall.O_APPEND)
		Assert(errno == 0, "%v", errno)
	}
	for line := range 50_000 {
		fmt.Printf("%031d\n", line)
	}
	<-ctx.Done()
}
