package recorder_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestOnlyAHostsOwnStartNoticeIsTaken(t *testing.T) {
	f, c := start(t)
	joined, _ := join(t, c, "web").Latest("web")
	taken := func(notice []byte) bool {
		conn := must.Get(net.Dial("tcp", f.Config.Clusters[0].Recorders[0].Address))
		defer conn.Close()
		var answer [1]byte
		must.Get(conn.Write(notice))
		must.Get(io.ReadFull(conn, answer[:]))
		return answer[0] == abi.StartNoticeTaken
	}
	strangers := config.Keys(f.Dir("strangers"))
	must.Do(t, strangers.Generate())
	notice := func(keys config.Keys, host, cluster string) []byte {
		return must.Get(client.StartNotice(must.Get(keys.AgentTLS(host)), cluster, joined.Since))
	}
	for name, forged := range map[string][]byte{
		"another fleet's":   notice(strangers, "web", "us"),
		"another cluster's": notice(f.Config.Keys, "web", "eu"),
		"another host's":    bytes.ReplaceAll(notice(f.Config.Keys, "bad", "us"), []byte("agent:bad"), []byte("agent:web")),
	} {
		if taken(forged) && name != "another host's" || len(join(t, c, "other").Fenced()) > 0 {
			t.Errorf("%s notice was taken", name)
		}
	}
	must.Eventually(t, "its own notice", func() error {
		if !taken(notice(f.Config.Keys, "web", "us")) {
			return errors.New("it was refused")
		}
		return nil
	})
	if fenced := join(t, c, "other").Fenced(); len(fenced) != 1 {
		t.Errorf("the absent hosts are %q", fenced)
	}
}

// The agent was back before its host had left, so the roster has no sign of its farewell.
func TestAStartNoticeIsVoidOnceItsAgentHasBeenBack(t *testing.T) {
	f, c := start(t)
	joined, _ := join(t, c, "web").Latest("web")
	m := seal.Manifest{Cluster: "us", Stored: map[string]int64{"web": joined.Since + 1}}
	manifest := client.Note(client.TopicManifests, joined.Since, m.Encode())
	publisher := f.Dial(config.RoleRecorder).Cluster("us")
	must.Eventually(t, "storing a manifest", func() error { return publisher.Put(t.Context(), manifest) })
	awaitWhole(t, c, []client.Item{manifest})

	conn := must.Get(net.Dial("tcp", f.Config.Clusters[0].Recorders[0].Address))
	defer conn.Close()
	must.Get(conn.Write(must.Get(client.StartNotice(must.Get(f.Config.Keys.AgentTLS("web")), "us", joined.Since))))
	must.Get(conn.Read(make([]byte, 1)))
	if r := join(t, c, "other"); len(r.Fenced())+len(r.Removals) > 0 {
		t.Errorf("the roster is %+v", r)
	}
}

// Any agent with services sends one of these while it starts, if its recorders are slow to answer.
func TestANoticeAgainstARemovalLeavesAMemberAlone(t *testing.T) {
	f, c := start(t)
	joined, _ := join(t, c, "web").Latest("web")
	notice := must.Get(client.StartNotice(must.Get(f.Config.Keys.AgentTLS("web")), "us", -joined.Since))
	must.Eventually(t, "the notice", func() error {
		conn, answer := must.Get(net.Dial("tcp", f.Config.Clusters[0].Recorders[0].Address)), make([]byte, 1)
		defer conn.Close()
		must.Get(conn.Write(notice))
		if _, err := conn.Read(answer); answer[0] != abi.StartNoticeTaken {
			return errors.Join(errors.New("it was refused"), err)
		}
		return nil
	})
	if r := join(t, c, "other"); len(r.Fenced())+len(r.Removals) > 0 {
		t.Errorf("the roster is %+v", r)
	}
}
