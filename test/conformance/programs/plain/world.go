package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	crand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"math"
	oldrand "math/rand"
	"math/rand/v2"
	"net"
	"os"
	"os/user"
	"runtime"
	"runtime/metrics"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func mathRand(ctx context.Context) {
	Load(ctx, func(id, _ int) {
		seeded := oldrand.New(oldrand.NewSource(time.Now().UnixNano()))
		fmt.Println(id, rand.Uint64(), oldrand.Int(), seeded.NormFloat64(), maphash.String(maphash.MakeSeed(), "x"))
	})
}

func cryptoRand(ctx context.Context) {
	Repeat(ctx, func(int) {
		digest := sha256.Sum256(Noise(5000))
		key := Must(ecdsa.GenerateKey(elliptic.P256(), crand.Reader))
		signature := Must(ecdsa.SignASN1(crand.Reader, key, digest[:]))
		Assert(ecdsa.VerifyASN1(&key.PublicKey, digest[:], signature), "a signature is wrong")
		public, _, err := ed25519.GenerateKey(nil)
		Check(err)

		device, raw := Must(os.Open("/dev/urandom")), make([]byte, 8)
		Must(device.Read(raw))
		Check(device.Close())
		fmt.Println(crand.Text(), sum(signature), sum(public), raw)
	})
}

// clocks reads the time by every road that Go has to it.
func clocks(ctx context.Context) {
	start := time.Now()
	last := start
	Repeat(ctx, func(int) {
		now := time.Now()
		Assert(!now.Before(last), "time ran back from %v to %v", last, now)
		last = now
		var day syscall.Timeval
		Check(syscall.Gettimeofday(&day))
		Assert(now.Sub(time.Unix(day.Unix())).Abs() < time.Minute, "the clocks disagree: %v and %v", now, day)
		fmt.Print(now, time.Since(start), day, Must(syscall.Time(nil)))

		for _, id := range []int32{
			unix.CLOCK_REALTIME, unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_BOOTTIME,
			unix.CLOCK_PROCESS_CPUTIME_ID, unix.CLOCK_THREAD_CPUTIME_ID,
		} {
			var t unix.Timespec
			Check(unix.ClockGettime(id, &t))
			fmt.Print(" ", t.Nano())
		}
		var drift, again unix.Timex
		Must(unix.Adjtimex(&drift))
		Must(unix.ClockAdjtime(unix.CLOCK_REALTIME, &again))
		Assert(drift.Time.Sec > 0 && again.Time.Sec > 0, "adjtimex told nothing")
		fmt.Print(" ", drift, again)
		var usage syscall.Rusage
		Check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		var ticks syscall.Tms
		fmt.Println("", usage.Utime, Must(syscall.Times(&ticks)), ticks)

		// A wait on the clock alone must end.
		for time.Since(now) < 100*time.Microsecond {
			runtime.KeepAlive(churn(1000))
		}
	})
}

// identity prints who and where the process is.
func identity(ctx context.Context) {
	pid := os.Getpid()
	Repeat(ctx, func(i int) {
		Assert(os.Getpid() == pid, "the pid changed")
		Check(os.Setenv("ROUND", strconv.Itoa(i)))
		var system unix.Utsname
		Check(unix.Uname(&system))
		var limit syscall.Rlimit
		Check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
		var load syscall.Sysinfo_t
		Check(syscall.Sysinfo(&load))
		_, err := user.LookupId(strconv.Itoa(os.Getuid()))
		fmt.Println(pid, os.Getppid(), os.Getgid(), Must(os.Getgroups()), err, Must(os.Hostname()),
			Must(os.Getwd()), Must(os.Executable()), os.Args, sum(fmt.Append(nil, os.Environ())),
			sum(system.Release[:]), limit, load.Freeram, runtime.NumCPU())
	})
}

// dropsPrivileges stops being root, if it was, and so loses the right to most of /proc/self.
func dropsPrivileges(ctx context.Context) {
	const nobody = 65534
	Check(syscall.Setuid(cmp.Or(os.Getuid(), nobody)))
	Repeat(ctx, func(int) { fmt.Println(os.Getuid(), rand.Int()) })
}

func proc(ctx context.Context) {
	Repeat(ctx, func(int) {
		stat := Must(os.ReadFile("/proc/self/stat"))
		Assert(bytes.HasPrefix(stat, fmt.Append(nil, os.Getpid(), " (")), "this is not our stat: %s", stat)
		for _, name := range []string{"self/status", "self/maps", "meminfo", "loadavg", "uptime"} {
			fmt.Print(sum(Must(os.ReadFile("/proc/"+name))), " ")
		}
		fmt.Println(sum(stat), len(Must(os.ReadDir("/proc/self/fd"))), Must(os.Readlink("/proc/self/cwd")))
	})
}

// runtimeMetrics prints everything that the runtime will say about itself.
func runtimeMetrics(ctx context.Context) {
	var samples []metrics.Sample
	for _, d := range metrics.All() {
		samples = append(samples, metrics.Sample{Name: d.Name})
	}
	stacks := make([]byte, 1<<16)
	Repeat(ctx, func(int) {
		litter()
		metrics.Read(samples)
		var all []byte
		for _, s := range samples {
			switch s.Value.Kind() {
			case metrics.KindUint64:
				all = fmt.Appendln(all, s.Value.Uint64())
			case metrics.KindFloat64:
				all = fmt.Appendln(all, s.Value.Float64())
			default:
				all = fmt.Appendln(all, s.Value.Float64Histogram().Counts)
			}
		}
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		Assert(stats.HeapAlloc > 0, "the heap is empty")
		fmt.Println(sum(all), stats.NumGC, stats.PauseTotalNs, stats.GCCPUFraction, stats.HeapReleased,
			sum(stacks[:runtime.Stack(stacks, true)]))
	})
}

// features prints what it is told of the processor, and uses code that is chosen by that.
func features(ctx context.Context) {
	Repeat(ctx, func(int) {
		x := rand.Float64()
		fmt.Printf("avx512=%v avx2=%v %x %v %v\n", cpu.X86.HasAVX512F, cpu.X86.HasAVX2,
			sha256.Sum256(Noise(4096)), math.FMA(x, x, x), math.Exp(x))
	})
}

// cores prints how many threads may run Go code, and how many the process has.
func cores(context.Context) {
	fmt.Println(Cores(), len(Must(os.ReadDir("/proc/self/task"))))
}

// Motto fills these as it starts. It sends the one, and never looks at the other again.
var words, spare [64]byte

// motto sends the same words over and over, with a line read from a file. Tests tamper with
// its recordings, and need to know what to look for.
func motto(ctx context.Context) {
	copy(words[:], strings.Repeat("same order ", 5))
	copy(spare[:], strings.Repeat("never read ", 5))
	socket := Must(net.ListenPacket("udp", "127.0.0.1:0"))
	discard := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 9}
	Repeat(ctx, func(i int) {
		Check(os.WriteFile("input", []byte("a line from a file"), 0o600))
		message := fmt.Appendf(nil, "%s, %s", words[:], Must(os.ReadFile("input")))
		fmt.Println(i, Must(socket.WriteTo(message, discard)))
	})
}
