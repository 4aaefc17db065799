package redis

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

func TestACommandThatANamedUserIsNotSeenToMakeIsAPremise(t *testing.T) {
	request := func(text string) *engine.Request {
		args := strings.Fields(text)
		return &engine.Request{Answer: []byte("+OK\r\n"), Meaning: engine.Meaning{Statement: args[0], Detail: &detail{args: args}}}
	}
	for login, isNamed := range map[string]bool{"auth secret": false, "hello 3 AUTH default secret": false, "auth shop secret": true, "hello 3 auth shop secret": true, "mset auth a b c": false} {
		m := &image{users: users{taken: map[string]bool{}}}
		m.noteUser(request(login))
		m.noteUser(request("get a"))
		if seen, other := m.Premise(request("get b")), m.Premise(request("del b")); seen != "" || other != "" != isNamed {
			t.Errorf("after %s the premises are %q and %q", login, seen, other)
		}
	}
}
