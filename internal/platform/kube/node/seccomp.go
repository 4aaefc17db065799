package node

import (
	"encoding/json"
	"path"
	"path/filepath"

	"github.com/moby/profiles/seccomp"
	"github.com/opencontainers/runtime-spec/specs-go"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/platform/kube"
)

// InstallSeccompProfile writes kube.SeccompProfile into its folder. It is Docker's default for a container with no
// capabilities, which a replay can run under, and also allows the userfaultfd by which a large heap is checkpointed.
// That is only for faults in user mode: it is the kernel's own faults that exploits stall.
func InstallSeccompProfile(folder string) error {
	const userModeOnly = 1
	profile, err := seccomp.GetDefaultProfile(&specs.Spec{Process: &specs.Process{Capabilities: &specs.LinuxCapabilities{}}})
	if err != nil {
		return err
	}
	profile.Syscalls = append(profile.Syscalls, specs.LinuxSyscall{
		Names: []string{"userfaultfd"}, Action: specs.ActAllow,
		Args: []specs.LinuxSeccompArg{{Index: 0, Op: specs.OpMaskedEqual, Value: userModeOnly, ValueTwo: userModeOnly}},
	})
	text, err := json.Marshal(profile)
	if err != nil {
		return err
	}
	return config.WriteFile(filepath.Join(folder, path.Base(kube.SeccompProfile)), text)
}
