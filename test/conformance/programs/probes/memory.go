package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["read-only"] = readOnly
	probes["no-access"] = noAccess
	probes["grown"] = grown
	probes["generated-code"] = generatedCode
	probes["locked-pages"] = lockedPages
	probes["refused-memory"] = refusedMemory
	probes["reserved-memory"] = reservedMemory
	probes["freed-pages"] = freedPages
	probes["mapped-file"] = mappedFile
	probes["mapped-unlocked"] = mappedUnlocked
	probes["mapped-overwritten"] = mappedOverwritten
	probes["mapped-stored"] = mappedStored
	probes["mapped-stored-again"] = func() { storeAgain("table", false) }
	probes["mapped-stored-in-memory"] = func() { storeAgain(fmt.Sprint("/dev/shm/probe-", os.Getpid()), true) }
	probes["mapped-opened-in-memory"] = func() { storeUnseen(false) }
	probes["mapped-inherited-in-memory"] = func() { storeUnseen(true) }
	probes["mapped-sent-in-memory"] = mappedSent
	probes["mapped-given-in-memory"] = mappedAfterGiving
	probes["mapped-duplicate-in-memory"] = mappedAfterGivingADuplicate
	probes["mapped-handed-down-in-memory"] = mappedHandedDown
	probes["mapped-reopened-in-memory"] = mappedReopened
	probes["mapped-stored-beside-an-open"] = func() { storeAgain(fmt.Sprint("/dev/shm/probe-", os.Getpid()), true) }
	probes["mapped-inherited-outgrown"] = func() { storeUnseen(true) }
	probes["mapped-alone-in-memory"] = func() { mappedAlone(false) }
	probes["mapped-twice-in-memory"] = func() { mappedAlone(true) }
	probes["mapped-copied-in-memory"] = mappedCopied
	probes["mapped-read-in-memory"] = mappedReadInMemory
	probes["mapped-unpolled"] = mappedUnpolled
	probes["mapped-raced"] = mappedRaced
	probes["mapped-earlier"] = mappedEarlier
	probes["mapped-two-writers"] = mappedTwoWriters
	probes["mapped-growing"] = mappedGrowing
	probes["mapped-shrunk"] = mappedShrunk
	probes["mapped-private"] = mappedPrivate
	probes["mapped-unmappable"] = mappedUnmappable
	probes["mapped-appended"] = mappedAppended
	probes["mapped-locked-pages"] = mappedLockedPages
	probes["shared-removed"] = sharedRemoved
	probes["mapped-past-end"] = mappedPastEnd
	probes["mapped-reverted"] = mappedReverted
	probes["mapped-closed"] = mappedClosed
	probes["mapped-punched"] = mappedPunched
	probes["mapped-many"] = func() { mappedMany(false) }
	probes["mapped-many-changed"] = func() { mappedMany(true) }
	probes["mapped-private-grown"] = func() { growPrivate(readWrite) }
	probes["mapped-private-unprotected"] = func() { growPrivate(unix.PROT_READ) }
}

const readWrite = unix.PROT_READ | unix.PROT_WRITE

func anonymous(size, prot int) []byte {
	return Must(unix.Mmap(-1, 0, size, prot, unix.MAP_PRIVATE|unix.MAP_ANON))
}

func faults(access func()) (did bool) {
	debug.SetPanicOnFault(true)
	defer func() { did = recover() != nil }()
	access()
	return false
}

func readOnly() {
	key, guard := anonymous(2*page, readWrite), anonymous(2*page, unix.PROT_NONE)
	copy(key, "secret")
	Check(unix.Mprotect(key[:page], unix.PROT_READ))
	Check(unix.Mprotect(guard[page:], readWrite))
	Check(unix.Madvise(key, unix.MADV_DONTDUMP))
	pause()
	for _, b := range []*byte{&key[0], &key[page], &guard[0], &guard[page]} {
		say(faults(func() { *b = 1 }))
	}
	say(string(key[:6]))
}

func noAccess() {
	key := anonymous(page, readWrite)
	copy(key, "secret")
	Check(unix.Mprotect(key, unix.PROT_NONE))
	say(faults(func() { say(key[0]) }))
	Check(unix.Mprotect(key, unix.PROT_READ))
	pause()
	say(string(key[:6]))
}

func grown() {
	first := Must(unix.Mremap(anonymous(page, readWrite), 2*page, unix.MREMAP_MAYMOVE))
	copy(first[page:], "balance")
	copy(anonymous(page, readWrite), "other")
	pause()
	say(string(first[page:][:7]))
}

func generatedCode() {
	code := anonymous(page, readWrite)
	copy(code, []byte{0x48, 0x01, 0xc0, 0xc3}) // ADDQ AX, AX; RET
	Check(unix.Mprotect(code, unix.PROT_READ|unix.PROT_EXEC))
	closure := new(uintptr(unsafe.Pointer(&code[0])))
	pause()
	say((*(*func(int) int)(unsafe.Pointer(&closure)))(21))
}

var kept []byte

func lockedPages() {
	kept = make([]byte, 48<<10)
	for i := range kept {
		kept[i] = byte(i)
	}
	say(unix.Mlock(kept))
	kept = nil
	debug.FreeOSMemory()
	pause()
}

// freedPages runs with efence, under which the runtime protects what it frees, as it does an arena.
func freedPages() {
	kept = make([]byte, megabyte)
	kept = nil
	debug.FreeOSMemory()
	say("freed")
	pause()
}

func refusedMemory() {
	say("asking")
	Check(unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: 1, Max: 1}))
	kept = make([]byte, 1<<30)
}

// reservedMemory reads the far end of the heap's first arena, which the runtime has not yet mapped.
func reservedMemory() {
	const arena = 64 * megabyte
	kept = make([]byte, 100)
	pause()
	into := int(uintptr(unsafe.Pointer(&kept[0])) % arena)
	faulted := false
	for offset := 0; offset < arena && !faulted; offset += megabyte {
		faulted = faults(func() { kept[0] = *(*byte)(unsafe.Add(unsafe.Pointer(&kept[0]), offset-into)) })
	}
	say(faulted)
}

// lockAndMap maps a price as a database that is careful of other processes does.
func lockAndMap() (fd int, price []byte) {
	Check(os.WriteFile("table", []byte("100"), 0o600))
	fd = Must(unix.Open("table", unix.O_RDWR|unix.O_CLOEXEC, 0))
	Check(unix.Flock(fd, unix.LOCK_EX))
	return fd, touched(Must(unix.Mmap(fd, 0, 3, unix.PROT_READ, unix.MAP_SHARED)))
}

// touched reads a mapping, so that a later change that goes unnoticed makes the replay diverge.
func touched(mapping []byte) []byte {
	kept = append(kept, mapping[0])
	return mapping
}

func mappedFile() {
	fd, price := lockAndMap()
	pause()
	Must(unix.Write(Must(unix.Open("table", unix.O_WRONLY, 0)), []byte("25")))
	Check(unix.Madvise(price, unix.MADV_DONTNEED))
	say(faults(func() { price[0] = '9' }), string(price))
	Check(unix.Ftruncate(fd, 1))
	say(price)
	Check(unix.Munmap(price))
	Check(unix.Close(fd))
}

// mappedAppended uses pwrite on a descriptor that appends, for which Linux ignores the offset.
func mappedAppended() {
	_, price := lockAndMap()
	Must(unix.Pwrite(Must(unix.Open("table", unix.O_WRONLY|unix.O_APPEND, 0)), []byte("25"), 0))
	say(unsafe.Slice(&price[0], 5))
}

// mappedLockedPages shortens a file whose mapping is locked in memory, and must stay read-only.
func mappedLockedPages() {
	fd, _ := lockAndMap()
	Check(unix.Ftruncate(fd, 2*page))
	both := Must(unix.Mmap(fd, 0, 2*page, unix.PROT_READ, unix.MAP_SHARED))
	Check(unix.Mlock(both))
	Check(unix.Ftruncate(fd, page))
	Check(unix.Ftruncate(fd, 2*page))
	say(faults(func() { both[page] = 1 }))
}

// sharedRemoved empties shared memory, which MADV_REMOVE does and MADV_DONTNEED does not.
func sharedRemoved() {
	shared := Must(unix.Mmap(-1, 0, page, readWrite, unix.MAP_SHARED|unix.MAP_ANON))
	for _, advice := range []int{unix.MADV_REMOVE, unix.MADV_DONTNEED} {
		shared[0] = 1
		err := unix.Madvise(shared, advice)
		say(err, shared[0])
	}
	pause()
}

func mappedPastEnd() {
	fd, _ := lockAndMap()
	both := Must(unix.Mmap(fd, 0, 2*page, unix.PROT_READ, unix.MAP_SHARED))
	say(faults(func() { kept = append(kept, both[page]) }))
}

// mappedGrowing reads each page as soon as some call has made it part of the file.
func mappedGrowing() {
	fd, price := lockAndMap()
	Check(unix.Munmap(price))
	all := Must(unix.Mmap(fd, 0, megabyte, unix.PROT_READ, unix.MAP_SHARED))
	for i, grow := range []func(at int64){
		func(at int64) { Must(unix.Pwrite(fd, []byte("a"), at)) },
		func(at int64) { Check(unix.Ftruncate(fd, at+1)) },
		func(at int64) { Check(unix.Fallocate(fd, 0, at, 1)) },
		func(at int64) { Must(unix.Pwritev(fd, [][]byte{[]byte("b")}, at)) },
		func(at int64) { Must(unix.Seek(fd, at, 0)); Must(unix.Write(fd, []byte("c"))) },
		func(at int64) { Must(unix.Pwrite(fd, make([]byte, megabyte/2), at)) }, // long enough to be a job
	} {
		at := 2 * page * (i + 1)
		grow(int64(at))
		say(all[at-page], all[at], all[at+page-1])
	}
	Check(os.Chtimes("table", time.Unix(1, 0), time.Unix(1, 0)))
	Check(unix.Ftruncate(fd, 2*page+1))
	pause()
	Check(unix.Ftruncate(fd, 9*page))
	say(all[2*page], all[8*page])
	Check(unix.Munmap(all))
	Check(unix.Close(fd))
	say(unix.Flock(Must(unix.Open("table", unix.O_RDONLY, 0)), unix.LOCK_EX|unix.LOCK_NB))
}

func mappedShrunk() {
	fd, price := lockAndMap()
	Check(unix.Ftruncate(fd, 0))
	Check(unix.Mprotect(price, unix.PROT_READ))
	pause()
	say(faults(func() { kept = append(kept, price[0]) }))
	Must(unix.Pwrite(fd, []byte("250"), 0))
	say(string(price))
}

// mappedPrivate writes to a file after it has closed the descriptor of a private mapping, which shows that.
func mappedPrivate() {
	Check(os.WriteFile("table", []byte("100"), 0o600))
	fd := Must(unix.Open("table", unix.O_RDONLY, 0))
	private := touched(Must(unix.Mmap(fd, 0, 3, unix.PROT_READ, unix.MAP_PRIVATE)))
	Check(unix.Close(fd))
	pause()
	Must(unix.Pwrite(Must(unix.Open("table", unix.O_WRONLY, 0)), []byte("25"), 0))
	say(string(private))
}

func mappedUnmappable() {
	_, err := unix.Mmap(Must(unix.Open("/proc/self/status", unix.O_RDONLY, 0)), 0, page, unix.PROT_READ, unix.MAP_PRIVATE)
	say(err)
}

func mappedReverted() {
	Check(os.WriteFile("table", []byte("100"), 0o600))
	fd := Must(unix.Open("table", unix.O_RDONLY, 0))
	private := touched(Must(unix.Mmap(fd, 0, 3, unix.PROT_READ, unix.MAP_PRIVATE)))
	Check(unix.Close(fd))
	Check(unix.Mprotect(private, readWrite))
	private[0] = '9'
	Check(unix.Madvise(private, unix.MADV_DONTNEED))
	say(string(private))
}

func mappedUnlocked() {
	fd, price := lockAndMap()
	Check(unix.Flock(fd, unix.LOCK_UN))
	Check(exec.Command("sh", "-c", "printf 250 1<> table").Run())
	pause()
	say(string(price))
}

// mappedOverwritten has another process write, in spite of the lock.
func mappedOverwritten() {
	_, price := lockAndMap()
	awaitTick("table")
	Check(exec.Command("sh", "-c", "printf 250 1<> table").Run())
	say(string(price))
	pause()
}

// mappedStored has another process do that through a mapping of its own.
func mappedStored() {
	if os.Getenv("STORE") != "" {
		copy(Must(unix.Mmap(Must(unix.Open("table", unix.O_RDWR, 0)), 0, 3, readWrite, unix.MAP_SHARED)), "250")
		return
	}
	_, price := lockAndMap()
	awaitTick("table")
	child := exec.Command(Must(os.Executable()), os.Args[1:]...)
	child.Env = []string{"STORE=1"}
	Check(child.Run())
	say(string(price))
}

// awaitTick waits until a change would give a file a later time. Before Linux 6.13 that takes a tick.
func awaitTick(path string) {
	var now unix.Timespec
	for modified := Must(os.Stat(path)).ModTime().UnixNano(); now.Nano() <= modified; time.Sleep(time.Millisecond) {
		Check(unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now))
	}
}

// storeAgain has another process store to a page that it had stored to before the file was mapped here.
// That changes the file's time only if the page has been written back since, which tmpfs never does.
func storeAgain(path string, inMemory bool) {
	if path := os.Getenv("STORE"); path != "" {
		price := Must(unix.Mmap(Must(unix.Open(path, unix.O_RDWR, 0)), 0, 3, readWrite, unix.MAP_SHARED))
		for _, next := range []string{"200", "250"} {
			copy(price, next)
			Must(os.Stdout.WriteString("."))
			_, _ = os.Stdin.Read(make([]byte, 1))
		}
		return
	}
	if !inMemory {
		folder := Must(os.MkdirTemp(cmp.Or(os.Getenv("DISK"), "/var/tmp"), "probe"))
		defer os.Remove(folder)
		path = folder + "/" + path
	}
	Check(os.WriteFile(path, []byte("100"), 0o600))
	defer os.Remove(path)
	Check(Must(os.Open(path)).Sync()) // a page that is being written back already would be passed over
	child := exec.Command(Must(os.Executable()), os.Args[1:]...)
	child.Env = []string{"STORE=" + path}
	orders, stored := Must(child.StdinPipe()), Must(child.StdoutPipe())
	Check(child.Start())
	Must(stored.Read(make([]byte, 1)))
	fd := Must(unix.Open(path, unix.O_RDONLY, 0))
	if os.Args[1] == "mapped-stored-beside-an-open" {
		Must(unix.Open(path, unix.O_RDWR, 0))
	}
	Check(unix.Flock(fd, unix.LOCK_SH))
	price := touched(Must(unix.Mmap(fd, 0, 3, unix.PROT_READ, unix.MAP_SHARED)))
	awaitTick(path)
	Check(orders.Close())
	Check(child.Wait())
	say(string(price))
}

func mappedClosed() {
	fd, price := lockAndMap()
	Check(unix.Close(fd))
	Must(unix.Pwrite(Must(unix.Open("table", unix.O_WRONLY, 0)), []byte("250"), 0))
	say(string(price))
	Check(unix.Munmap(price))
	pause()
}

// mappedMany maps and closes more files than it may have open, and then opens nearly as many as it may.
func mappedMany(changed bool) {
	const limit, spare = 1024, 24
	Check(syscall.Setrlimit(unix.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: limit}))
	var all [][]byte
	for i := range limit + 100 {
		name := fmt.Sprint("segment-", i)
		Check(os.WriteFile(name, []byte("100"), 0o600))
		f := Must(os.Open(name))
		all = append(all, Must(unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED)))
		Check(f.Close())
	}
	var open []int
	for range limit - spare {
		open = append(open, Must(unix.Open("/dev/null", unix.O_RDONLY|unix.O_CLOEXEC, 0)))
	}
	for _, fd := range open {
		Check(unix.Close(fd))
	}
	Check(unix.Munmap(all[0]))
	last := touched(all[len(all)-1])
	if changed {
		Check(exec.Command("sh", "-c", fmt.Sprint("printf 2 1<> segment-", len(all)-1)).Run())
	}
	for range 2 * limit / 16 { // each poll looks at a few
		time.Sleep(time.Microsecond)
	}
	say(string(last))
	pause()
}

// growPrivate stores to two pages that lie apart, and then grows their mapping.
func growPrivate(prot int) {
	const size = 64 * page
	Check(os.WriteFile("table", make([]byte, 2*size), 0o600))
	fd := Must(unix.Open("table", unix.O_RDWR, 0))
	table := Must(unix.Mmap(fd, 0, size, prot, unix.MAP_PRIVATE))
	if prot != readWrite {
		Check(unix.Mprotect(table, readWrite))
	}
	table[10*page], table[40*page] = 1, 2
	Must(unix.Pwrite(fd, []byte{3}, 0))
	table = Must(unix.Mremap(table, 2*size, unix.MREMAP_MAYMOVE))
	say(table[0], table[10*page], table[40*page], table[size])
	pause()
}

func mappedPunched() {
	fd, price := lockAndMap()
	Check(os.WriteFile("table", []byte("2"), 0o600))
	say(price)
	Must(unix.Pwritev2(fd, [][]byte{[]byte("50")}, 1, 0))
	say(string(price))
	pause()
}
