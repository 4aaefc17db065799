package incident

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// A bug may need its machine's time zone, or more than one core. A file has both, unless a release up to 0.8 wrote it.

const localZone = "/etc/localtime"

// isOfSystem reports whether a file is the machine's, such as its certificates, and so is not kept. Time zones are kept, since they decide what a service computes.
func isOfSystem(name string) bool {
	return !strings.Contains(name, "/zoneinfo/") && slices.ContainsFunc([]string{"/usr/share/", "/usr/lib/", "/usr/local/go/", "/etc/ssl/certs", "/etc/pki/", "/etc/mime", "/etc/services"},
		func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func (inc *Incident) lacksMachine() bool { return inc.Files[localZone] == nil }

const lacksMachineNote = "An earlier release wrote this file, so it lacks the recorded cores, time zone and timers. Keep the incident again."

// onOtherMachines describes the symptom, if the builds show it with many cores in a zone far to the west or the east. It may return "".
func (p *player) onOtherMachines(ctx context.Context) (string, error) {
	const cores = 8
	for _, hours := range []int32{-8, 9} {
		other, incident := *p, *p.Incident
		other.Incident, incident.Processes, incident.Files = &incident, slices.Clone(p.Processes), map[string]*File{}
		maps.Copy(incident.Files, p.Files)
		incident.Files[localZone] = &File{Bytes: simkernel.ZoneFile(hours)}
		for i := range incident.Processes {
			incident.Processes[i].Cores = rerun.Cores{NumCPU: cores, MaxProcs: cores}
		}
		r, err := other.play(ctx, p.Timings[0])
		if err != nil {
			return "", err
		}
		if r.hasSymptom() {
			return fmt.Sprintf("The builds show the symptom with %d cores at UTC%+d, and the file does not say which the recorded machine had", cores, hours), nil
		}
	}
	return "", nil
}
