package edits

const (
	netSocket = "net/sock_posix.go"
	netUDP    = "net/udpsock_posix.go"
)

// Stray has a process that no agent watches show where it has traffic; see abi.StrayKey.
var Stray = []Edit{
	after(netSocket, "fd.setAddr(fd.addrFunc()(lsa), raddr)\n\t}", "; if repriseStray != 0 { repriseDialled(fd) }",
		"claim the address that was dialled"),
	before(netSocket, "return nil\n}\n\nfunc (fd *netFD) listenDatagram(", "if repriseStray != 0 { repriseListens(fd) }; ",
		"claim a listener's address"),
	before(netSocket, "return fd, nil\n\t\t}\n\t}\n\tif err := fd.dial(", "if repriseStray != 0 { repriseListens(fd) }; ",
		"claim the address of a socket for datagrams"),
	after("net/fd_unix.go", "netfd.setAddr(netfd.addrFunc()(lsa), netfd.addrFunc()(rsa))", "; if repriseStray != 0 { repriseAccepted(fd, netfd) }",
		"claim a connection, and keep its listener's claim while it is open"),
	after("net/fd_unix.go", "func (fd *netFD) dup() (f *os.File, err error) {", "if repriseStray != 0 { repriseShares(fd, nil) }",
		"keep the claim of a socket that has been copied"),
	after("net/fd_posix.go", "func (fd *netFD) Close() error {", "if repriseStray != 0 { repriseCloses(fd) }",
		"end a socket's claims"),
	after(netUDP, "writeTo(b []byte, addr *UDPAddr) (int, error) {", "if repriseStray != 0 { repriseSends(c.fd, addr.AddrPort()) }",
		"claim a datagram's destination"),
	after(netUDP, "writeToAddrPort(b []byte, addr netip.AddrPort) (int, error) {", "if repriseStray != 0 { repriseSends(c.fd, addr) }",
		"claim a datagram's destination"),
	after(netUDP, "writeMsg(b, oob []byte, addr *UDPAddr) (n, oobn int, err error) {", "if repriseStray != 0 { repriseSends(c.fd, addr.AddrPort()) }",
		"claim a datagram's destination"),
	after(netUDP, "writeMsgAddrPort(b, oob []byte, addr netip.AddrPort) (n, oobn int, err error) {", "if repriseStray != 0 { repriseSends(c.fd, addr) }",
		"claim a datagram's destination"),
}
