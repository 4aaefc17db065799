package simkernel

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// A process that starts on another build has no recorded files. It reads this machine's, from the folder in which the old one was started.

// localFiles is such a process's part in this file.
type localFiles struct {
	readNames    []string        // of the files that it has read, and the folders that it has listed
	listed       map[string]bool // those folders
	missingNames []string        // the relative ones that it did not find
	folder       string          // see localFolder
}

// localFolder is a new build's working folder: the old one's $PWD if this machine has that, and otherwise the command's.
func (p *process) localFolder() string {
	if w := p.world; p.folder == "" {
		p.folder = w.LocalFolder
		if started := p.startedIn(); started != "" {
			p.folder = started
		}
	}
	return p.folder
}

// startedIn returns that $PWD, or "" if it is not known or not on this machine.
func (p *process) startedIn() string {
	if p.world.StartingFolder == nil {
		return ""
	}
	folder := p.world.StartingFolder(p.Replaces)
	if info, _, err := p.world.LocalFile(folder); !path.IsAbs(folder) || err != nil || !info.IsDir() {
		return ""
	}
	return folder
}

// readLocal is Options.LocalFile for a name as the process gives it. $PWD may be its supervisor's, so a relative name is also looked for in the command's folder.
func (p *process) readLocal(name, suffix string) (fs.FileInfo, []byte, error) {
	if !path.IsAbs(name) && p.localFolder() != p.world.LocalFolder {
		if info, held, err := p.world.LocalFile(path.Join(p.localFolder(), name) + suffix); !errors.Is(err, fs.ErrNotExist) {
			return info, held, err
		}
	}
	return p.world.LocalFile(name + suffix)
}

// The devices that a new build has.
var (
	emptyDevices  = []string{"/dev/null", "/dev/stdout", "/dev/stderr"}
	randomDevices = []string{"/dev/urandom", "/dev/random"}
)

// loadLocalFile puts in the scratch layer what this machine has under a name that a new build uses.
func (p *process) loadLocalFile(q *Question, name string) {
	if p.Replaces == nil || p.disk.files[name] != nil || p.disk.files[path.Dir(name)].known() {
		return
	}
	f := p.fileAt(name)
	if slices.Contains(emptyDevices, name) || slices.Contains(randomDevices, name) {
		f.learn(nil)
		f.touched = false
		return
	}
	if ofTheKernel(name + "/") { // with no /proc at all, Prometheus's client and its like ask no more about it
		if f.gone = true; strings.HasPrefix(name, "/dev/") {
			p.cannotAnswer(name, "a new build has no such device")
		}
		return
	}
	info, held, err := p.readLocal(name, "")
	switch {
	case name == "/etc/hosts" && p.world.Hosts != "":
		f.learn([]byte(p.world.Hosts + "127.0.0.1 localhost\n"))
		f.touched = false
	case errors.Is(err, fs.ErrNotExist):
		if f.gone = true; !path.IsAbs(name) && (q.Op == kernel.SysFstatat || q.Op == kernel.SysOpenat && q.Args[2]&unix.O_CREAT == 0) {
			p.missingNames = append(p.missingNames, name)
		}
		p.loadLocalFile(q, path.Dir(name))
	case err != nil:
		f.gone = true
		p.cannotAnswer(name, fmt.Sprint("it could not be read on this machine: ", err))
	case info.IsDir():
		f.folder, f.size = true, 0
	default:
		f.learn(held)
		f.touched = false
		if q.Op == kernel.SysOpenat && (q.Args[2]&unix.O_ACCMODE == unix.O_WRONLY || q.Args[2]&unix.O_TRUNC != 0) {
			return
		}
		if !p.listed[path.Dir(name)] {
			p.readNames = append(p.readNames, name)
		}
		p.doubtNewer(name, info)
	}
}

func (p *process) doubtNewer(name string, info fs.FileInfo) {
	if info.ModTime().After(window.Time(p.Segments[0].From)) && !strings.HasPrefix(name, "/etc/") {
		p.doubt(p.seq, name, "it was read from this machine, where it is newer than the window").Remedy = "put back the file of that time, with its date"
	}
}

// localEntries lists a new build's folder as this machine has it, with the process's own changes. It reports false if it cannot.
func (h *handle) localEntries() (all [][]byte, ok bool) {
	p := h.owner
	info, listing, err := p.readLocal(h.name, "/")
	if err != nil {
		return nil, false
	}
	entries := map[string][]byte{}
	for name := range strings.SplitSeq(string(listing), "\x00") {
		if base, isFolder := strings.CutSuffix(name, "/"); isFolder {
			entries[base] = folderEntry(base, unix.DT_DIR)
		} else if name != "" {
			entries[name] = folderEntry(name, unix.DT_REG)
		}
	}
	for name, f := range p.disk.files {
		if path.Dir(name) != h.name || name == h.name {
			continue
		}
		if entries[path.Base(name)] = f.entry(); f.gone {
			delete(entries, path.Base(name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		all = append(all, entries[name])
	}
	if p.listed == nil {
		p.listed = map[string]bool{}
	}
	if !p.listed[h.name] {
		p.listed[h.name], p.readNames = true, append(p.readNames, h.name+"/")
	}
	p.doubtNewer(h.name, info)
	return all, true
}

// answerAboutStandardFile answers a new build's look at its standard input or output, or its sync, and reports whether q is one.
// They are what the old life found them to be, or else pipes.
func (p *process) answerAboutStandardFile(q *Question, r *abi.Record) bool {
	if q.FD < 0 || q.FD > 2 {
		return false
	}
	if recorded, ok := p.Replaces.Answer(q.Op, q.Digest, r.Time); ok {
		r.Result, r.Data = recorded.Result, recorded.Data
	} else if q.Op == kernel.SysFstat {
		stat := make([]byte, statSize)
		binary.LittleEndian.PutUint32(stat[modeAt:], unix.S_IFIFO|0o600)
		r.Data = pieces(stat)
	} else {
		r.Result = failure(unix.EINVAL)
	}
	return true
}

// readsAtRandom answers a new build's read of a device of random bytes, and reports whether q is one.
func (h *handle) readsAtRandom(q *Question, r *abi.Record) bool {
	if h.owner.Replaces == nil || !baseline.IsRead(q.Op) || !slices.Contains(randomDevices, h.name) {
		return false
	}
	r.Result, r.Data = q.Result, pieces(h.owner.random(q))
	return true
}

// listLocalFiles states what the process took from this machine.
func (p *process) listLocalFiles() {
	if len(p.readNames) > 0 {
		p.world.presume(fmt.Sprintf("%s had the same %s as this machine", p.Process.Service, strings.Join(p.readNames, ", ")))
	}
	if len(p.missingNames) > 0 && p.world.StartingFolder != nil {
		p.world.presume(fmt.Sprintf("%s had no %s in its working folder", p.Process.Service, strings.Join(p.missingNames, ", ")))
	}
}

// blameMissingFiles notes that a new build has ended after it missed a file, and reports whether it did miss one.
func (p *process) blameMissingFiles() bool {
	if len(p.missingNames) == 0 || p.world.StartingFolder == nil {
		return false
	}
	d := p.doubt(p.seq-1, "its working folder", fmt.Sprintf("the process ended, after it found no %s in %s", strings.Join(p.missingNames, " or "), cmp.Or(p.localFolder(), ".")))
	d.unanswered, d.Remedy = true, "run the command in a folder that has the service's files"
	return true
}

// hostname is a new build's: the old one's $HOSTNAME, which tells a pod from the others of its node, or else its host's name.
func (p *process) hostname() string { return cmp.Or(p.variable("HOSTNAME"), p.Process.Host) }

// variable returns one of the environment in which a new build was started, or "".
func (p *process) variable(name string) string {
	if p.world.Variable == nil {
		return ""
	}
	return p.world.Variable(p.Replaces, name)
}
