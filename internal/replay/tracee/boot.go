package tracee

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/shim/abi"
)

// Boot starts a binary afresh in a sandbox, and writes its image from before any package's init, as a checkpoint of a process.
// It first sets some variables, by address. It returns the features that the process may use.
func Boot(ctx context.Context, b *Binary, args, env []string, variables map[uint64]int32, process, checkpoint uint64, image io.Writer) (abi.Features, error) {
	p := &Process{HangTimeout: DefaultHangTimeout, moved: true}
	if err := p.spawn(b, sandbox.Spec{Args: args, Env: append([]string{fmt.Sprintf("%s=%016x", abi.EnvBoot, process)}, env...), Starting: true}); err != nil {
		return 0, err
	}
	defer p.Close()
	asked := false
	p.Queue(&abi.Record{Op: abi.OpAsk})
	err := p.Exchange(ctx, func() bool { return asked }, func(r *abi.Record) (err error) {
		if asked = r.Kind != abi.Start; !asked {
			_, err = binary.Decode(r.Data, binary.LittleEndian, &p.header)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	for address, value := range variables {
		b := binary.LittleEndian.AppendUint32(nil, uint32(value))
		if _, err := unix.ProcessVMWritev(p.pid, []unix.Iovec{{Base: &b[0], Len: uint64(len(b))}}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(b)}}, 0); err != nil {
			return 0, fmt.Errorf("setting a variable of a new process at %#x: %w", address, err)
		}
	}
	p.header.Process = process
	return p.header.Features, p.WriteImage(image, checkpoint)
}
