// Segments sends and reads UDP datagrams with the kernel's segmentation offloads, as QUIC libraries do.
// A sender makes one write of three segments every 50 ms. A reader prints each segment's text and size.
//
//	segments send control|option|batch ADDRESS
//	segments read plain|joined ADDRESS
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log"
	"net"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const segmentSize = 100

func main() {
	manner, address := os.Args[2], must(net.ResolveUDPAddr("udp4", os.Args[3]))
	if os.Args[1] == "send" {
		send(manner, address)
	} else {
		read(manner, address)
	}
}

func send(manner string, to *net.UDPAddr) {
	conn := must(net.ListenUDP("udp4", nil))
	control := must(binary.Append(nil, binary.LittleEndian, unix.Cmsghdr{Len: unix.SizeofCmsghdr + 2, Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}))
	control = binary.LittleEndian.AppendUint64(control, segmentSize)
	if manner == "option" {
		setOption(conn, unix.UDP_SEGMENT, segmentSize)
		control = nil
	}
	for n := 0; ; n++ {
		b := fmt.Appendf(nil, "%-100s%-100s%-40s", fmt.Sprint(manner, "-", n, "-a"), fmt.Sprint(manner, "-", n, "-b"), fmt.Sprint(manner, "-", n, "-c"))
		if manner == "batch" {
			sendmmsg(conn, b, control, to)
		} else if _, _, err := conn.WriteMsgUDP(b, control, to); err != nil {
			log.Fatal(err)
		}
		fmt.Println("sent", n)
		time.Sleep(50 * time.Millisecond)
	}
}

func sendmmsg(conn *net.UDPConn, b, control []byte, to *net.UDPAddr) {
	name := slices.Concat([]byte{unix.AF_INET, 0}, binary.BigEndian.AppendUint16(nil, uint16(to.Port)), to.IP.To4(), make([]byte, 8))
	message := struct {
		unix.Msghdr
		sent uint64
	}{Msghdr: unix.Msghdr{
		Name: &name[0], Namelen: uint32(len(name)), Iov: &unix.Iovec{Base: &b[0], Len: uint64(len(b))}, Iovlen: 1,
		Control: &control[0], Controllen: uint64(len(control)),
	}}
	must(0, must(conn.SyscallConn()).Control(func(fd uintptr) {
		if _, _, errno := unix.Syscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&message)), 1, 0, 0, 0); errno != 0 {
			log.Fatal(errno)
		}
	}))
}

func read(manner string, at *net.UDPAddr) {
	conn := must(net.ListenUDP("udp4", at))
	if manner == "joined" {
		setOption(conn, unix.UDP_GRO, 1)
	}
	for b, control := make([]byte, 1<<16), make([]byte, 64); ; {
		n, controlSize, _, _, err := conn.ReadMsgUDP(b, control)
		must(0, err)
		size := n
		if controlSize > 0 {
			size = int(binary.LittleEndian.Uint16(control[unix.SizeofCmsghdr:]))
		}
		for segment := range slices.Chunk(b[:n], size) {
			fmt.Printf("got %s %d\n", bytes.Fields(segment)[0], len(segment))
		}
	}
}

func setOption(conn *net.UDPConn, name, value int) {
	must(0, must(conn.SyscallConn()).Control(func(fd uintptr) { must(0, unix.SetsockoptInt(int(fd), unix.SOL_UDP, name, value)) }))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
