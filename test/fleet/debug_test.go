package fleet

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-dap"
)

const (
	handler = "services.(*booking).Book"
	exactly = "It followed its recording exactly."
)

// A booking is an order that the live process printed, and the event that delivered it.
type booking struct{ window, event, shipment, order string }

func TestDelveStopsInAHandlerAndGoesOnExactly(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12)
	finish := f.load()
	time.Sleep(2 * time.Second)
	w := f.pull(next(3 * epoch)) // so that going on crosses checkpoints
	finish(true)

	type event struct{ ID, Kind, Method, Text string }
	lines := list[event](f, f.ok("events", w.path, "--kind", "output", "--process", "booking-us-1"))
	_, said := f.delve(booking{window: f.open(w.span, "opened"), event: lines[0].ID}, "continue\nexit\n")
	if last := lines[len(lines)-1].Text; !strings.Contains(said, last) || !strings.Contains(said, exactly) {
		t.Errorf("on an opened window, it does not go on to %q:\n%.300s\n...\n%s", last, said, said[max(len(said)-1000, 0):])
	}
	f.down()

	b := booking{window: w.path}
	booked := regexp.MustCompile(`msg=booked shipment=(\S+) order=(\S+)`)
	for _, e := range lines {
		m := booked.FindStringSubmatch(e.Text)
		if m == nil || b.event != "" {
			continue
		}
		for _, e := range list[event](f, f.ok("find", w.path, m[2], "--process", "booking-us-1")) {
			if e.Kind == "deliver" && e.Method == "/larkspur.Booking/Book" && b.event == "" {
				b.event, b.shipment, b.order = e.ID, m[1], m[2]
			}
		}
	}
	if b.event == "" {
		t.Fatal("the window holds no booking")
	}

	stop := fmt.Sprintf("break book %s\ncondition book r.Order == %q\ncontinue\n", handler, b.order)
	code, said := f.delve(b, stop+"next\nnext\nprint id\nclearall\ncontinue\nexit\n")
	if code != 0 || !strings.Contains(said, `"`+b.shipment+`"`) || !strings.Contains(said, "order="+b.order) || !strings.Contains(said, exactly) {
		t.Errorf("want %s read, its booking printed, and an exact end; got exit %d from\n%s", b.shipment, code, said)
	}
	code, said = f.delve(b, stop+"set r.Order = r.Shipment.Id\nclearall\ncontinue\nexit\n")
	if code != 4 || strings.Contains(said, exactly) {
		t.Errorf("want a divergence once a variable is set; got exit %d from\n%s", code, said)
	}
	f.editor(b)
}

func (f *fleet) delve(b booking, commands string) (code int, said string) {
	cmd := f.command(program("reprise"), "debug", b.window, b.event)
	cmd.Env, cmd.Stdin = []string{"HOME=" + f.TempDir()}, strings.NewReader(commands)
	out, _ := cmd.CombinedOutput() // the code is the answer
	return cmd.ProcessState.ExitCode(), string(out)
}

// editor does what one does when it attaches.
func (f *fleet) editor(b booking) {
	var said strings.Builder
	cmd := f.command(program("reprise"), "debug", b.window, b.event, "--listen", "127.0.0.1:0", "--json")
	out, err := cmd.StdoutPipe()
	f.must(err)
	cmd.Stderr = &said
	f.must(cmd.Start())
	f.Cleanup(func() { _ = cmd.Process.Kill() }) // in case the test failed first
	var server struct{ Address string }
	f.must(json.NewDecoder(out).Decode(&server))
	conn, err := net.Dial("tcp", server.Address)
	f.must(err)
	defer conn.Close()
	f.must(conn.SetDeadline(time.Now().Add(patience)))

	replies := bufio.NewReader(conn)
	// ask sends a request, and returns the body of the first response or event that has a name.
	ask := func(command, arguments, until string) (body struct {
		Result      string
		ThreadID    int
		StackFrames []struct{ ID int }
	},
	) {
		f.must(dap.WriteBaseMessage(conn, fmt.Appendf(nil, `{"seq":1,"type":"request","command":%q,"arguments":%s}`, command, arguments)))
		for {
			text, err := dap.ReadBaseMessage(replies)
			f.must(err)
			var m struct {
				Type, Command, Event string
				Success              bool
				Body                 json.RawMessage
			}
			if f.must(json.Unmarshal(text, &m)); m.Type == "response" && !m.Success {
				f.Fatalf("%s failed: %s", command, text)
			}
			if m.Command+m.Event == until {
				_ = json.Unmarshal(m.Body, &body) // some have none
				return body
			}
		}
	}
	ask("initialize", `{"adapterID":"go","pathFormat":"path","linesStartAt1":true,"columnsStartAt1":true}`, "initialize")
	ask("attach", `{"mode":"remote"}`, "attach")
	ask("setFunctionBreakpoints", fmt.Sprintf(`{"breakpoints":[{"name":%q,"condition":"r.Order == \"%s\""}]}`, handler, b.order), "setFunctionBreakpoints")
	thread := fmt.Sprintf(`{"threadId":%d}`, ask("configurationDone", `{}`, "stopped").ThreadID)
	frame := ask("stackTrace", thread, "stackTrace").StackFrames[0].ID
	if got := ask("evaluate", fmt.Sprintf(`{"expression":"r.Shipment.Id","frameId":%d}`, frame), "evaluate").Result; got != `"`+b.shipment+`"` {
		f.Errorf("the editor read %s, want %s", got, b.shipment)
	}
	ask("continue", thread, "terminated")
	f.must(cmd.Process.Signal(syscall.SIGTERM))
	if err := cmd.Wait(); err != nil || !strings.Contains(said.String(), exactly) {
		f.Errorf("want an exact end; got %v from\n%s", err, &said)
	}
}
