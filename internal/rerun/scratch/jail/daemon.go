package jail

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path"
	"path/filepath"
	"syscall"
	"time"
)

// A Daemon is a server that runs in a jail, and listens on a Unix socket.
type Daemon struct {
	jail    *Jail
	ctx     context.Context
	dir     string
	process Process
	// Socket is the path that it must listen on, from the jail's root.
	Socket, log string
}

// FindProgram returns the real path of the first of some programs that is in a folder, or on the PATH if that is "".
func FindProgram(bindir string, names ...string) (string, error) {
	for _, name := range names {
		for _, dir := range []string{bindir, "/usr/sbin"} {
			if program, err := exec.LookPath(filepath.Join(dir, name)); err == nil && (dir == bindir || bindir == "") {
				return filepath.EvalSymlinks(program)
			}
		}
	}
	return "", fmt.Errorf("%s was not found; install it, or give its folder as bindir", names[0])
}

// StartDaemon runs a server in a folder, and waits until it listens. Command returns its arguments, given the full path of its socket.
func (j *Jail) StartDaemon(ctx context.Context, dir string, command func(socket string) []string) (d *Daemon, err error) {
	sockets := path.Dir(dir) + "/sockets"
	d = &Daemon{jail: j, ctx: ctx, dir: dir, Socket: sockets + "/server.sock", log: sockets + "/log"}
	if err := j.Mkdir(sockets); err != nil {
		return nil, err
	}
	args := command("/" + d.Socket)
	if d.process, err = j.Start(ctx, Command{Args: args, Dir: dir, Output: d.log}); err != nil {
		return nil, err
	}
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		if j.Exited(d.process) {
			return nil, fmt.Errorf("%s did not start: %s", path.Base(args[0]), j.LastLines(d.log))
		}
		if conn, err := d.Dial(); err == nil { // until then it does not listen
			return d, conn.Close()
		}
	}
	return nil, ctx.Err()
}

// Dial connects to the server.
func (d *Daemon) Dial() (net.Conn, error) { return d.jail.Dial(d.Socket) }

// Stop has the server shut down, which leaves its files ready for another start.
func (d *Daemon) Stop() error {
	if err := d.jail.Signal(d.ctx, d.process, syscall.SIGTERM); err != nil {
		return err
	}
	return d.jail.Wait(d.ctx, d.process)
}

// Discard kills a server that runs in a fork, and frees that. Whatever it fails to end, ends with the jail.
func (d *Daemon) Discard() {
	_ = d.jail.Signal(d.ctx, d.process, syscall.SIGKILL)
	_ = d.jail.Wait(d.ctx, d.process)
	_ = d.jail.Drop(d.ctx, d.dir)
}

// ThreadNamed returns the server's thread with a name, or 0. That can be given to ProcessorTime.
func (d *Daemon) ThreadNamed(name string) Process { return d.jail.threadNamed(d.process, name) }
