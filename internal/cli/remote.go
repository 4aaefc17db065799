package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"reprise.dev/reprise/internal/team/answer"
	"reprise.dev/reprise/internal/team/investigate"
	"reprise.dev/reprise/internal/team/remote"
	"reprise.dev/reprise/internal/window"
)

// With --server, a command becomes a question to `reprise serve`. The question's arguments have the names of the command's flags,
// so all that is said here is which operation each command is, and what its other arguments are called.

// A served command is one that a server answers.
type served struct {
	operation string
	arguments []string // if fewer are given, they are the last of these
}

var servedCommands = map[string]served{
	"history": {"history", []string{"window", "text"}},
	"trace":   {"trace", []string{"window", "event"}},
	"state":   {"state", []string{"window", "event"}},
	"why":     {"why", []string{"window", "event", "other"}},
	"explain": {"explain", []string{"window"}},
	"rerun":   {"rerun", []string{"window"}},
	"pull":    {"pull", nil},

	"fault apply": {"fault_apply", []string{"faults"}},
	"fault list":  {"fault_list", nil},
	"fault clear": {"fault_clear", nil},

	"investigation open":   {"open", nil},
	"investigation show":   {"show", []string{"id"}},
	"investigation note":   {"note", []string{"investigation", "text"}},
	"investigation cancel": {"cancel", []string{"id"}},
	"investigation close":  {"close", []string{"investigation"}},
}

// answerFile is all that a folder holds if its window is on a server. It has the id of the answer.
const answerFile = "server-answer"

// offerServer lets the commands that a server answers use one.
func (a *app) offerServer(root *cobra.Command) {
	root.PersistentFlags().StringVar(&a.server, "server", os.Getenv("REPRISE_SERVER"),
		"ask the team's server at this `URL`, with no config and no keys (default $REPRISE_SERVER)")
	for path, s := range servedCommands {
		cmd, _, err := root.Find(strings.Fields(path))
		cobra.CheckErr(err)
		if s.takes("investigation") && !slices.Contains(s.arguments, "investigation") {
			cmd.Flags().String("investigation", "", "with --server, add it to the investigation with this `id`")
		}
		cmd.RunE = a.onServer(s, cmd.RunE)
	}
}

// takes reports whether the operation has an argument.
func (s served) takes(name string) bool {
	return slices.ContainsFunc(reflect.VisibleFields(investigate.Find(s.operation).Question), func(f reflect.StructField) bool {
		tagged, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		return tagged == name
	})
}

func (a *app) onServer(s served, here runFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) > len(s.arguments) { // the command has a form that a server lacks
			return here(cmd, args)
		}
		question := map[string]any{}
		for i, arg := range args {
			question[s.arguments[len(s.arguments)-len(args)+i]] = arg
		}
		var isServers, isHere bool
		dir, hasWindow := question["window"].(string)
		if hasWindow && a.env == nil {
			id, unread := os.ReadFile(filepath.Join(dir, answerFile))
			_, absent := os.Stat(dir)
			if isServers, isHere = unread == nil, unread != nil && absent == nil; isServers {
				question["window"] = strings.TrimSpace(string(id))
			}
		}
		if a.env != nil || isHere && !cmd.Flags().Changed("investigation") {
			return here(cmd, args)
		}
		switch remotely, err := a.usesServer(cmd); {
		case err != nil:
			return err
		case remotely && !isHere:
			return a.askServer(cmd, s, question)
		case isServers:
			return misuse("the window of %s is on a server: give --server URL, or set REPRISE_SERVER", dir)
		case cmd.Flags().Changed("investigation"):
			return misuse("--investigation needs --server, and no window of this machine's")
		}
		return here(cmd, args)
	}
}

// usesServer reports whether a command is for a server. A config and a server may be of different fleets, and a fault must never go
// to the wrong one. So a flag outranks the environment, and a tie is refused.
func (a *app) usesServer(cmd *cobra.Command) (bool, error) {
	byFlag := cmd.Flags().Changed
	if a.server == "" || a.config == "" {
		return a.server != "", nil
	}
	if byFlag("server") == byFlag("config") {
		return false, misuse("both a server and a config are named, by flags or by REPRISE_SERVER and REPRISE_CONFIG; give one as a flag, and it is used")
	}
	return byFlag("server"), nil
}

// addFlags adds a command's flags to its question, and returns that of its output.
func (s served) addFlags(cmd *cobra.Command, question map[string]any) (output string, err error) {
	cmd.Flags().Visit(func(f *pflag.Flag) {
		many, isList := f.Value.(pflag.SliceValue)
		switch {
		case f.Name == "output":
			output = f.Value.String()
		case slices.Contains([]string{"json", "config", "server"}, f.Name):
		case !s.takes(f.Name):
			err = misuse("a server does not take --%s", f.Name)
		case isList:
			question[f.Name] = many.GetSlice()
		case f.Value.Type() == "bool" || f.Value.Type() == "int64":
			question[f.Name] = json.RawMessage(f.Value.String())
		default:
			question[f.Name] = f.Value.String()
		}
	})
	return output, err
}

func (a *app) askServer(cmd *cobra.Command, s served, question map[string]any) error {
	output, err := s.addFlags(cmd, question)
	if err != nil {
		return err
	}
	if path, hasFaults := question["faults"].(string); hasFaults {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		question["faults"] = string(text)
	}
	for name, value := range question {
		if !utf8.ValidString(fmt.Sprint(value)) { // JSON would replace those bytes
			return misuse("a server takes only UTF-8, and the %s is not that; use a config, or pull the window", name)
		}
	}
	if err := checkOutput(output, s.operation == "pull"); err != nil {
		return err
	}
	client, err := remote.Open(a.server)
	if err != nil {
		return err
	}
	got, err := a.await(cmd.Context(), client, s.operation, question)
	if r, ok := errors.AsType[*answer.Refusal](err); ok && r.Reason == answer.Invalid {
		return misuse("%w", err)
	} else if err != nil {
		return err
	}
	switch {
	case got.State == answer.Failed:
		return a.failedOnServer(got)
	case s.operation == "pull":
		err = download(cmd.Context(), client, got.ID, output)
	case output != "":
		err = cmp.Or(os.MkdirAll(output, 0o700), os.WriteFile(filepath.Join(output, answerFile), []byte(got.ID+"\n"), 0o600))
	}
	if err != nil {
		return err
	}
	if err := a.printAnswer(got); err != nil || got.Code == 0 {
		return err
	}
	return fmt.Errorf("the verdict is not %s", question["expect"])
}

// checkOutput refuses a folder with anything that would be lost. A pull replaces only a window that can be made again.
func checkOutput(dir string, isPull bool) error {
	if dir == "" {
		return nil
	}
	if isPull {
		return cmp.Or(window.Expendable(dir), window.Replaceable(dir))
	}
	entries, _ := os.ReadDir(dir) // writing there reports any trouble
	if slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != answerFile }) {
		return fmt.Errorf("%s is not empty; name another folder", dir)
	}
	return nil
}

// await asks a question, and waits for its answer. The server goes on with it if this command is interrupted.
func (a *app) await(ctx context.Context, client *remote.Client, operation string, question map[string]any) (*answer.Answer, error) {
	told := map[string]bool{}
	for manner := (investigate.Manner{Wait: 2 * time.Second, Results: a.json}); ; manner.Wait = 5 * time.Second {
		text, err := json.Marshal(question)
		if err != nil {
			return nil, err
		}
		got, err := client.Ask(ctx, operation, text, manner)
		if err != nil || got.State != answer.Running {
			return got, err
		}
		for _, l := range got.Lines {
			if row, _ := l.Row(); !told[row] {
				told[row] = true
				fmt.Fprintf(a.stderr, "%s: %s\n", printable(got.ID), row)
			}
		}
		operation, question = "show", map[string]any{"id": got.ID}
	}
}

func (a *app) failedOnServer(got *answer.Answer) error {
	said := strings.TrimPrefix(got.Lines[0].Data, "reprise: ")
	e := &exit{code: cmp.Or(got.Code, exitError), err: errors.New(cmp.Or(said, got.Lines[0].Text))}
	if len(got.Results) == 1 {
		e.report = got.Results[0]
	} else if got.Masked && e.code >= exitUnsealed {
		e.report = got
	}
	return e
}

func download(ctx context.Context, client *remote.Client, id, dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	beside, err := os.MkdirTemp(parent, ".pulling-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(beside)
	archive, err := os.Create(filepath.Join(beside, "archive"))
	if err != nil {
		return err
	}
	defer archive.Close()
	if err := client.Download(ctx, id, archive); err != nil {
		return err
	}
	return window.Receive(archive, filepath.Join(beside, "received"), dir)
}

// printAnswer prints, under --json, what the command printed on the server. If that is masked, or no command ran, it prints the answer itself.
func (a *app) printAnswer(got *answer.Answer) error {
	isCommands := got.ID != "" && got.ID != got.Investigation && !got.Masked
	if a.json && !isCommands {
		return a.printJSON(got)
	}
	if heading := got.Heading(); heading != "" {
		fmt.Fprintln(a.stderr, printable(heading))
	}
	if !a.json {
		return printRows(a.stdout, got.Lines)
	}
	for _, result := range got.Results {
		if err := a.printJSON(result); err != nil {
			return err
		}
	}
	return printRows(a.stderr, slices.DeleteFunc(got.Lines, func(l answer.Line) bool { return l.Kind != answer.Caveat }))
}

// printRows gives the data of events in brief, as the commands do, and any other whole.
func printRows(w io.Writer, lines []answer.Line) error {
	out := bufio.NewWriter(w)
	for _, l := range lines {
		data := l.Data
		l.Data = ""
		row, _ := l.Row()
		fmt.Fprintln(out, row)
		if l.Kind == answer.Event || l.Kind == answer.Span {
			data = excerpt(data, data[min(max(l.Focus, 0), len(data)):])
		}
		for line := range strings.Lines(data) {
			fmt.Fprintln(out, "   ", printable(strings.TrimSuffix(line, "\n")))
		}
	}
	return out.Flush()
}
