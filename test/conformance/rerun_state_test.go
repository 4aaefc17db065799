package conformance

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

// A lineClient is an outside client that sends a line, and reads one.
type lineClient struct {
	t       *testing.T
	conn    net.Conn
	replies *bufio.Reader
}

// serve starts a program that prints a line once it listens, and connects to it.
func (r *recording) serve(path, name string) *lineClient {
	r.start(name, path, name)
	r.waitUntil(name+" listens", func() bool { return read(r.t, r.in(name+".out")) != "" })
	c, err := net.Dial("tcp", read(r.t, r.in("work/address")))
	must(r.t, err)
	r.t.Cleanup(func() { c.Close() })
	return &lineClient{r.t, c, bufio.NewReader(c)}
}

func (c *lineClient) ask(line string) string {
	c.t.Helper()
	_, err := fmt.Fprintln(c.conn, line)
	must(c.t, err)
	reply, err := c.replies.ReadString('\n')
	must(c.t, err)
	return strings.TrimSpace(reply)
}

// Live, the first life stores six names and is killed. In the rerun the fourth request is held until after that.
func TestRerunGivesTheNextLifeTheDatabaseAsTheLastOneLeftIt(t *testing.T) {
	for _, program := range []string{"ledger", "roster"} {
		t.Run(program, func(t *testing.T) { rerunAcrossARestart(t, program) })
	}
}

func rerunAcrossARestart(t *testing.T, program string) {
	t.Parallel()
	path := borrowed.shimmed.path(t)
	r := record(t, pace{length: time.Hour, epoch: endless})
	began := time.Now()
	client := r.serve(path, program)
	for _, name := range strings.Fields("a b c d e f") {
		client.ask(name)
	}
	must(t, r.processes[program].Process.Kill())
	r.wait(-9)
	must(t, os.Remove(r.in(program+".out")))
	client = r.serve(path, program)
	// A rerun ends with the window, and gives each sync a time from the recording, which may be that of a slower one.
	time.Sleep(time.Second + 2*time.Since(began))
	must(t, client.conn.Close())
	r.wait(0)
	w := r.finish()

	d := rerun(t, w, process(w, program).Event(deliveries(t, w, program)[3].Seq), time.Hour)
	if got := d.processes[len(d.processes)-1].stdout; !strings.HasSuffix(got, "found true [a b c]\n") {
		t.Errorf("the next life printed %q: %s\n%+v", got, d.window.Derived, d.Unanswered)
	}
}
