package conformance

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// Stock Go runs under each of these filters, so a service with the shim must too.
func TestTheDoctorNamesAForbiddenCall(t *testing.T) {
	t.Parallel()
	plain.build(t)
	const refused, unknown = unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM), unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)
	for name, c := range map[string]struct {
		call, answer uint32
		andLater     bool   // as in a kernel from before that call
		hole, doctor string // or else it is recorded
	}{
		"renameat fails":          {call: unix.SYS_RENAMEAT, answer: refused, hole: "could not use the host folder", doctor: "forbidden: renameat"},
		"pwrite is fatal":         {call: unix.SYS_PWRITE64, answer: fatal, hole: "seccomp", doctor: "its seccomp filter forbids"},
		"flock is fatal":          {call: unix.SYS_FLOCK, answer: fatal, hole: "could not use the host folder", doctor: "forbidden: flock"},
		"epoll_pwait2 is fatal":   {call: unix.SYS_EPOLL_PWAIT2, answer: fatal},
		"the calls of Linux 4.19": {call: unix.SYS_RSEQ + 1, answer: unknown, andLater: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := record(t, pace{length: time.Millisecond, epoch: usual.epoch})
			r.start("bystander", plain.shimmed.path(t), "timers")
			r.wait(0)
			if c.andLater {
				forbidIf(t, unix.BPF_JGE, c.call, c.answer)
			} else {
				forbid(t, c.call, c.answer)
			}
			for _, build := range []binary{plain.stock, plain.shimmed} {
				r.shell(`exec "$0" -for 1ms timers`, build.path(t)).expect(t, 0)
			}
			w := r.finish()
			if c.hole != "" {
				wantHole(t, w, c.hole)
				reprise(t, "doctor").expect(t, 1, c.doctor)
			} else if len(w.Holes) > 0 || len(w.Processes) != 2 {
				t.Errorf("it was not recorded: the holes are %v", w.Holes)
			}
		})
	}
}

func TestDoctorNamesAMissingAgent(t *testing.T) {
	t.Parallel()
	r := record(t, usual)
	reprise(t, "doctor", "--host-dir", r.host).expect(t, 0, "agent: one has the host folder")
	c := command(t, repriseTool.path(t), "doctor")
	c.Env = []string{abi.EnvHost + "=" + t.TempDir()}
	run(t, c).expect(t, 1, "agent: none has the host folder", "Start 'reprise agent'")
}
