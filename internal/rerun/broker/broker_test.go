package broker

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/simkernel"
)

// One order went to the first of two connections, and the front asks again.
func TestANewMessageIsAGuessUnlessAQueueGroupIsRuledOut(t *testing.T) {
	for name, c := range map[string]struct {
		service, subject        string // of the second connection, and of a message that it got
		gotIt, isPlain, isGuess bool
	}{
		"a replica did not get it":           {service: "worker", isGuess: true},
		"another service got a like subject": {service: "spare", subject: "orders.SHP-2", isGuess: true},
		"a replica got it too":               {service: "worker", gotIt: true},
		"the subscription has no group":      {service: "worker", isPlain: true},
		"another service got other subjects": {service: "mailer", subject: "mail.SHP-2"},
	} {
		b, guessed := &Broker{published: map[string]int{}}, false
		front := &client{broker: b, name: "front", service: "front", deliver: func(r simkernel.Reply) { guessed = guessed || r.Guess != "" }}
		first := &client{broker: b, name: "first", service: "worker", plain: map[string]bool{"1": c.isPlain}}
		second := &client{broker: b, name: "second", service: c.service, families: map[string]bool{familyOf(c.subject): true}}
		order := &publication{content: content{subject: "orders.SHP-1"}, by: front, made: true, messages: []*message{{to: subscription{first, "1"}}}}
		if c.gotIt {
			order.messages = append(order.messages, &message{to: subscription{second, "1"}})
		}
		b.clients, b.routes = []*client{front, first, second}, map[string][]*publication{order.route(): {order}}
		if b.publish(front, order.content, 0); guessed != c.isGuess {
			t.Errorf("%s: it is a guess: %v", name, guessed)
		}
	}
}

func TestANewMessageIsAsSlowAsItsOwnClustersOrAGuess(t *testing.T) {
	for cluster, want := range map[string]int64{"ap": 90_000, "us": 300, "eu": 0} {
		b, guessed := &Broker{published: map[string]int{}}, false
		reader, said := &client{broker: b, name: "reader", plain: map[string]bool{"1": true}}, content{subject: "orders"}
		from := func(cluster string, at, took int64) *publication {
			return &publication{content: said, by: &client{name: cluster, cluster: cluster}, at: at, messages: []*message{{to: subscription{reader, "1"}, at: at + took}}}
		}
		b.routes = map[string][]*publication{"orders": {from("ap", -100_000, 90_000), from("us", 0, 300)}}
		by := &client{broker: b, name: "new", cluster: cluster, deliver: func(r simkernel.Reply) { guessed = guessed || r.Guess != "" }}
		if b.publish(by, said, 0); guessed != (want == 0) || want != 0 && reader.lastDue[by] != want {
			t.Errorf("from %s it takes %d µs, and is a guess: %v", cluster, reader.lastDue[by], guessed)
		}
	}
}
