package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// width is how much of a line of output is shown.
const width = 170

// A terminal runs commands in a folder, and shows them as a shell would.
type terminal struct{ bin, dir string }

// A trim chooses the lines of an output that are worth showing.
type trim func(lines []string) []string

func whole(lines []string) []string { return lines }

// holding keeps the lines that hold any of the texts, and marks what it leaves out.
func holding(texts ...string) trim {
	return func(lines []string) []string {
		for i, line := range lines {
			if !slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(line, text) }) {
				lines[i] = "..."
			}
		}
		return slices.Compact(lines)
	}
}

func say(format string, args ...any) { fmt.Printf("\n"+format+"\n", args...) }

// echo prints a command line, quoted so that it could be pasted.
func echo(command ...string) {
	plain := regexp.MustCompile(`^[\w./:=,>-]+$`)
	fmt.Print("\n$")
	for _, word := range command {
		if !plain.MatchString(word) {
			word = "'" + word + "'"
		}
		fmt.Print(" ", word)
	}
	fmt.Println()
}

func (t *terminal) command(ctx context.Context, command ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(t.bin, command[0]), command[1:]...)
	cmd.Dir, cmd.Env = t.dir, append(os.Environ(), "REPRISE_CONFIG="+fleet+"/config.yaml")
	// Ctrl-C reaches a command only through its context, so that a second one cannot cut the cleaning short.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 30*time.Second
	return cmd
}

// run runs a command without showing it.
func (t *terminal) run(ctx context.Context, command ...string) (stdout []byte, err error) {
	var stderr bytes.Buffer
	cmd := t.command(ctx, command...)
	cmd.Stderr = &stderr
	if stdout, err = cmd.Output(); err != nil {
		return stdout, fmt.Errorf("%s: %w\n%s", strings.Join(command, " "), err, stderr.Bytes())
	}
	return stdout, nil
}

// show prints a command of reprise's, runs it, and prints some of its answer.
func (t *terminal) show(ctx context.Context, some trim, args ...string) error {
	command := append([]string{"reprise"}, args...)
	echo(command...)
	out, err := t.run(ctx, command...)
	if len(out) > 0 {
		display(some(strings.Split(strings.TrimRight(string(out), "\n"), "\n"))...)
	}
	return err
}

// capture is show for an answer in sentences. It wraps long lines, and returns the answer even if the command fails.
func (t *terminal) capture(ctx context.Context, args ...string) (answer string, err error) {
	err = t.show(ctx, func(lines []string) []string {
		answer = strings.Join(lines, "\n")
		gist, _, _ := strings.Cut(answer, "\nThe first difference is")
		return strings.Split(longLine.ReplaceAllString(gist, "$1\n   "), "\n")
	}, args...)
	return answer, err
}

var longLine = regexp.MustCompile(`(.{130,}?) `)

func display(lines ...string) {
	for _, line := range lines {
		if letters := []rune(line); len(letters) > width {
			line = string(letters[:width-3]) + "..."
		}
		fmt.Println(line)
	}
}

// save prints a command, and runs it with its answer going to a file.
func (t *terminal) save(ctx context.Context, file string, command ...string) error {
	echo(append(command, ">", file)...)
	out, err := t.run(ctx, command...)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(t.dir, file), out, 0o644)
}

func (t *terminal) read(file string) ([]byte, error) { return os.ReadFile(filepath.Join(t.dir, file)) }

// ask runs a command of reprise's again for its answer in JSON, which is what the story goes by.
func ask[T any](ctx context.Context, t *terminal, args ...string) ([]T, error) {
	out, err := t.run(ctx, append([]string{"reprise", "--json"}, args...)...)
	var all []T
	for answers := json.NewDecoder(bytes.NewReader(out)); err == nil && answers.More(); {
		var one T
		err = answers.Decode(&one)
		all = append(all, one)
	}
	return all, err
}
