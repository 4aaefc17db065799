package kernel

// The system calls that the shim makes, or that it or a reader of logs treats specially. They have amd64's numbers on every processor, as logs do.
const (
	SysRead              = 0
	SysWrite             = 1
	SysOpen              = 2
	SysClose             = 3
	SysStat              = 4
	SysFstat             = 5
	SysLstat             = 6
	SysPoll              = 7
	SysLseek             = 8
	SysMmap              = 9
	SysMprotect          = 10
	SysMunmap            = 11
	SysSigaction         = 13
	SysSigprocmask       = 14
	SysIoctl             = 16
	SysPread             = 17
	SysPwrite            = 18
	SysReadv             = 19
	SysWritev            = 20
	SysSchedYield        = 24
	SysMremap            = 25
	SysMsync             = 26
	SysMincore           = 27
	SysMadvise           = 28
	SysDup               = 32
	SysDup2              = 33
	SysNanosleep         = 35
	SysGetpid            = 39
	SysSendfile          = 40
	SysSocket            = 41
	SysConnect           = 42
	SysAccept            = 43
	SysSendto            = 44
	SysRecvfrom          = 45
	SysSendmsg           = 46
	SysRecvmsg           = 47
	SysShutdown          = 48
	SysBind              = 49
	SysListen            = 50
	SysGetsockname       = 51
	SysGetpeername       = 52
	SysSocketpair        = 53
	SysSetsockopt        = 54
	SysGetsockopt        = 55
	SysClone             = 56
	SysFork              = 57
	SysExecve            = 59
	SysExit              = 60
	SysWait4             = 61
	SysKill              = 62
	SysUname             = 63
	SysFcntl             = 72
	SysFlock             = 73
	SysFsync             = 74
	SysFdatasync         = 75
	SysTruncate          = 76
	SysFtruncate         = 77
	SysGetcwd            = 79
	SysRename            = 82
	SysMkdir             = 83
	SysRmdir             = 84
	SysCreat             = 85
	SysLink              = 86
	SysUnlink            = 87
	SysSymlink           = 88
	SysGetrusage         = 98
	SysReadlink          = 89
	SysFchmod            = 91
	SysFchown            = 93
	SysGettimeofday      = 96
	SysGetrlimit         = 97
	SysGetuid            = 102
	SysGetgid            = 104
	SysGeteuid           = 107
	SysGetegid           = 108
	SysSetpgid           = 109
	SysGetppid           = 110
	SysGetgroups         = 115
	SysSigaltstack       = 131
	SysMknod             = 133
	SysFstatfs           = 138
	SysSchedSetscheduler = 144
	SysSchedGetscheduler = 145
	SysMlock             = 149
	SysPrctl             = 157
	SysArchPrctl         = 158
	SysSetrlimit         = 160
	SysGettid            = 186
	SysReadahead         = 187
	SysTkill             = 200
	SysFutex             = 202
	SysSchedGetaffinity  = 204
	SysEpollCreate       = 213
	SysGetdents64        = 217
	SysFadvise64         = 221
	SysClockGettime      = 228
	SysExitGroup         = 231
	SysEpollWait         = 232
	SysEpollCtl          = 233
	SysTgkill            = 234
	SysOpenat            = 257
	SysMkdirat           = 258
	SysMknodat           = 259
	SysFchownat          = 260
	SysFstatat           = 262
	SysUnlinkat          = 263
	SysRenameat          = 264
	SysLinkat            = 265
	SysSymlinkat         = 266
	SysReadlinkat        = 267
	SysFchmodat          = 268
	SysFaccessat         = 269
	SysPpoll             = 271
	SysUnshare           = 272
	SysSplice            = 275
	SysSyncFileRange     = 277
	SysEpollPwait        = 281
	SysTimerfdCreate     = 283
	SysFallocate         = 285
	SysAccept4           = 288
	SysSignalfd          = 289
	SysEventfd           = 290
	SysEpollCreate1      = 291
	SysDup3              = 292
	SysPipe2             = 293
	SysInotifyInit1      = 294
	SysPreadv            = 295
	SysPwritev           = 296
	SysRecvmmsg          = 299
	SysPrlimit64         = 302
	SysSendmmsg          = 307
	SysSetns             = 308
	SysRenameat2         = 316
	SysGetrandom         = 318
	SysMemfdCreate       = 319
	SysExecveat          = 322
	SysUserfaultfd       = 323
	SysCopyFileRange     = 326
	SysPwritev2          = 328
	SysPkeyMprotect      = 329
	SysPidfdOpen         = 434
	SysClone3            = 435
	SysCloseRange        = 436
	SysOpenat2           = 437
	SysEpollPwait2       = 441
)

// Error numbers.
const (
	EPERM        = 1
	ENOENT       = 2
	EINTR        = 4
	EBADF        = 9
	EAGAIN       = 11
	ENOMEM       = 12
	EEXIST       = 17
	EFAULT       = 14
	ENOBUFS      = 105
	EINVAL       = 22
	EPIPE        = 32
	ENOSYS       = 38
	EOPNOTSUPP   = 95
	ECONNRESET   = 104
	ECONNREFUSED = 111
	EINPROGRESS  = 115
)

// The signals that a driver names.
const (
	SigKill = 9
	SigPipe = 13
)

// Flags and commands, under the names that the manual gives them.
const (
	OWriteOnly = 0x1
	OReadWrite = 0x2
	OCreate    = 0x40
	OExclusive = 0x80
	OTruncate  = 0x200
	OAppend    = 0x400
	ONonblock  = 0x800
	ODataSync  = 0x1000
	OCloexec   = 0x80000
	OPath      = 0x200000

	AtFDCWD = -100

	FDupFD        = 0
	FGetFlags     = 3
	FSetFlags     = 4
	FOpenSetLock  = 37 // F_OFD_SETLK
	FDupFDCloexec = 1030

	LockShared    = 1
	LockExclusive = 2
	LockNonblock  = 4
	LockRelease   = 8

	ProtRead     = 0x1
	ProtWrite    = 0x2
	MapShared    = 0x1
	MapPrivate   = 0x2
	MapFixed     = 0x10
	MapAnonymous = 0x20
	MapNoReserve = 0x4000
	MadvDontNeed = 4
	MadvRemove   = 9
	MadvDontFork = 10

	ProtExec          = 0x4
	MapPopulate       = 0x8000
	MapStack          = 0x20000
	MapFixedNoReplace = 0x100000
	MadvPopulateRead  = 22
	MadvPopulateWrite = 23

	CloneVM    = 0x100
	ClonePidfd = 0x1000
	CloneVfork = 0x4000

	SetDumpable  = 4
	WaitForClone = 0x80000000 // a child with no exit signal

	FutexWait = 128
	FutexWake = 129

	ClockRealtime  = 0
	ClockMonotonic = 1
	ClockProcess   = 2 // CPU time
	ClockThread    = 3

	ClockRealtimeCoarse, ClockMonotonicCoarse = 5, 6 // as of the last tick

	PollIn       = 0x1
	PollUrgent   = 0x2
	PollOut      = 0x4
	PollErr      = 0x8
	PollHup      = 0x10
	PollReadHup  = 0x2000
	EpollEdge    = 1 << 31
	EpollAdd     = 1
	EpollDelete  = 2
	ModeFormat   = 0xf000
	ModeRegular  = 0x8000
	FamilyUnix   = 1
	FamilyInet   = 2
	FamilyInet6  = 10
	SockStream   = 1
	SockDatagram = 2
	SockPackets  = 5
	ShutRead     = 0

	SolSocket            = 1
	SoType               = 3
	SoError              = 4
	SoSendBuffer         = 7
	SoReceiveBuffer      = 8
	SoSendBufferForce    = 32
	SoReceiveBufferForce = 33
	SoMemoryInfo         = 55
	BytesUnacked         = 0x5411 // SIOCOUTQ
	SolTCP               = 6
	BytesQueued          = 0x541b // FIONREAD
	SoReusePort          = 15
	SoDomain             = 39
	SolUDP               = 17
	UDPSegment           = 103
	UDPGRO               = 104
	SolIPv6              = 41
	IPv6Only             = 26
	IPv6HopLimit         = 51 // IPV6_RECVHOPLIMIT
	TCPMaxSegment        = 2
	TCPInfo              = 11
	TCPNotSentLowWater   = 25

	MsgOutOfBand        = 0x1
	MsgErrorQueue       = 0x2000
	MsgMore             = 0x8000
	MsgPeek             = 0x2
	MsgTruncated        = 0x20
	MsgControlTruncated = 0x8
	MsgDontWait         = 0x40
	MsgNoSignal         = 0x4000
)

// IsHint reports whether a piece of advice to madvise leaves memory as it is, in a fork too.
func IsHint(advice uintptr) bool {
	// The patterns of access, DOFORK, merging, huge pages, core dumps, KEEPONFORK, paging out and in.
	const hints = 0xf | 1<<11 | 3<<12 | 3<<14 | 1<<25 | 3<<16 | 1<<19 | 0xf<<20
	return uint64(hints)>>advice&1 != 0
}

// Discards reports whether a piece of advice lets the kernel drop what pages hold.
func Discards(advice uintptr) bool {
	const free = 8
	return advice == MadvDontNeed || advice == free
}

// SendsSignal reports whether a system call is kill, or one of its kin.
func SendsSignal(nr uintptr) bool {
	const sigqueue, tgsigqueue, pidfdSend = 129, 297, 424
	return nr == SysKill || nr == sigqueue || nr == SysTkill || nr == SysTgkill || nr == tgsigqueue || nr == pidfdSend
}

// A Timespec is a time or a duration.
type Timespec struct{ Sec, Nsec int64 }

// An Iovec is one part of a scattered buffer.
type Iovec struct{ Base, Len uintptr }

// A Msghdr is the argument of sendmsg and recvmsg.
type Msghdr struct {
	Name       uintptr
	NameLen    uint32
	Iov        uintptr
	IovLen     uintptr
	Control    uintptr
	ControlLen uintptr
	Flags      uint32
}

// Option reads an integer option of a socket. It is negative if the descriptor is no socket.
func Option(fd int64, level, name uintptr) int64 {
	value, size := int32(0), uint32(4)
	if err := Call(SysGetsockopt, uintptr(fd), level, name, Addr(&value), Addr(&size), 0); err < 0 {
		return err
	}
	return int64(value)
}

// SetOption sets an integer option of a socket.
func SetOption(fd int64, level, name uintptr, value int32) {
	Call(SysSetsockopt, uintptr(fd), level, name, Addr(&value), 4, 0)
}

// A ReadLock is a struct flock for a shared lock on a range of a file.
type ReadLock struct {
	Type, _       int16 // F_RDLCK and SEEK_SET are both 0
	Start, Length int64
	_             int32
}

// A Cmsghdr begins a control message. Len includes it.
type Cmsghdr struct {
	Len         uintptr
	Level, Type int32
}
