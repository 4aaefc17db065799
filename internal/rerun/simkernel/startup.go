package simkernel

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A recording seldom has a service's start. This file answers what real services ask of their machine then, from what the old life shows of it.

// answerAboutTerminal tells a new build that a descriptor is no terminal, and reports whether q asks that.
func (p *process) answerAboutTerminal(q *Question, r *abi.Record) bool {
	if !slices.Contains([]uint64{unix.TCGETS, unix.TCGETS2, unix.TIOCGWINSZ, unix.TIOCGPGRP}, q.Args[1]) {
		return false
	}
	r.Result = failure(unix.ENOTTY)
	return true
}

// A routeSocket is one of netlink, by which a new build lists its host's interfaces and addresses.
type routeSocket struct{ unread []byte }

// routePort is the address of every such socket.
const routePort = 1

// answer fills in r, and reports whether q is a question that such a socket knows.
func (s *routeSocket) answer(p *process, q *Question, r *abi.Record) bool {
	address := binary.LittleEndian.AppendUint32([]byte{unix.AF_NETLINK, 0, 0, 0}, routePort)
	address = append(address, 0, 0, 0, 0)
	switch request := q.Input(0); {
	case q.Op == kernel.SysBind:
	case q.Op == kernel.SysGetsockname:
		r.Data = pieces(address, int32Bytes(len(address)))
	case q.Op == kernel.SysSendto && len(request) > unix.SizeofNlMsghdr:
		s.unread, r.Result = p.listNetwork(request), int64(len(request))
		return s.unread != nil
	case q.Op == kernel.SysRecvfrom && s.unread != nil && int(q.Result) >= len(s.unread):
		r.Result, r.Data, s.unread = int64(len(s.unread)), pieces(s.unread, address, int32Bytes(len(address))), nil
	default:
		return false
	}
	p.source = fromRerun
	return true
}

// listNetwork returns the answer to a request for the interfaces or the addresses, or nil for any other. The host has a loopback,
// and one more interface with the addresses that the recording shows it to use.
func (p *process) listNetwork(request []byte) (b []byte) {
	const loopback, ethernet = 1, 2
	add := func(kind uint16, head any, attributes ...[]byte) {
		body, _ := binary.Append(nil, binary.LittleEndian, head) // it has a fixed size
		body = slices.Concat(append([][]byte{body}, attributes...)...)
		header := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(body)), Type: kind, Flags: unix.NLM_F_MULTI, Seq: binary.LittleEndian.Uint32(request[8:]), Pid: routePort}
		b, _ = binary.Append(b, binary.LittleEndian, header) // likewise
		b = append(b, body...)
	}
	addAddress := func(index uint32, ip netip.Addr, bits int) {
		family := map[bool]uint8{true: unix.AF_INET, false: unix.AF_INET6}[ip.Is4()]
		add(unix.RTM_NEWADDR, unix.IfAddrmsg{Family: family, Prefixlen: uint8(bits), Index: index}, attribute(unix.IFA_ADDRESS, ip.AsSlice()))
	}
	switch binary.LittleEndian.Uint16(request[4:]) {
	case unix.RTM_GETLINK:
		const up = unix.IFF_UP | unix.IFF_RUNNING
		add(unix.RTM_NEWLINK, unix.IfInfomsg{Type: unix.ARPHRD_LOOPBACK, Index: loopback, Flags: up | unix.IFF_LOOPBACK}, attribute(unix.IFLA_IFNAME, []byte("lo\x00")))
		add(unix.RTM_NEWLINK, unix.IfInfomsg{Type: unix.ARPHRD_ETHER, Index: ethernet, Flags: up | unix.IFF_BROADCAST}, attribute(unix.IFLA_IFNAME, []byte("eth0\x00")))
	case unix.RTM_GETADDR:
		addAddress(loopback, netip.AddrFrom4([4]byte{127, 0, 0, 1}), 8)
		for _, ip := range p.ownAddresses() {
			addAddress(ethernet, ip, ip.BitLen())
		}
	default:
		return nil
	}
	p.approximate("its host", "it was taken to have one interface besides the loopback, with the addresses that the old build used")
	add(unix.NLMSG_DONE, int32(0))
	return b
}

func attribute(kind uint16, value []byte) []byte {
	b := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(nil, uint16(unix.SizeofRtAttr+len(value))), kind)
	return append(append(b, value...), make([]byte, -len(value)&3)...)
}

// ownAddresses returns those of the old life's sockets, but for the loopback's. The ones that it was called at come first.
func (p *process) ownAddresses() (all []netip.Addr) {
	dialled := func(o *baseline.Opening) int { return map[bool]int{true: 1}[o.Dialled()] }
	for _, o := range slices.SortedStableFunc(slices.Values(p.Replaces.Openings), func(a, b *baseline.Opening) int { return cmp.Compare(dialled(a), dialled(b)) }) {
		if at, ok := baseline.AddrPort(o.Local); ok && at.Addr().IsGlobalUnicast() && !slices.Contains(all, at.Addr()) {
			all = append(all, at.Addr())
		}
	}
	return all
}

// describeWorkingFolder lets os.Getwd work where the recording lacks it, and reports whether q is one of its two looks, at "." and at $PWD.
// Loggers call it to shorten a file's name, often only for an error. Whatever is looked for in that folder is as unknown as before.
func (p *process) describeWorkingFolder(asked abi.Op, q *Question, name string, r *abi.Record) bool {
	isOne := q.Op == kernel.SysFstatat && p.Replaces == nil && p.world.StartingFolder != nil && (name == "." || name == p.workingFolder)
	if !isOne || p.disk.files[name] != nil && name != "." {
		return false
	}
	if _, recorded := p.Answer(asked, q.Digest, r.Time); recorded {
		return false
	}
	if p.workingFolder == "" {
		p.workingFolder = cmp.Or(p.world.StartingFolder(p.Life), "/")
	}
	p.approximate("its working folder", "it was taken to be the one in which the process was started")
	stat := make([]byte, statSize)
	binary.LittleEndian.PutUint32(stat[modeAt:], unix.S_IFDIR|0o755)
	r.Data = pieces(stat)
	return true
}
