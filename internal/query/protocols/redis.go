package protocols

import (
	"bytes"
	"regexp"
	"strings"
)

var redisCommandStart = regexp.MustCompile(`^\*[1-9]\d{0,6}\r\n\$\d\d?\r\n[A-Za-z][A-Za-z._]+\r\n`)

func beginsRedis(b []byte) bool { return redisCommandStart.Match(b[:min(len(b), 64)]) }

var redisListStart = regexp.MustCompile(`^[*>%][1-9]\r\n[$*]\d+\r\n`)

// isFromRedis reports whether a read begins with what a subscriber, or a client that waits for records, may be sent.
func isFromRedis(b []byte) bool { return redisListStart.Match(b[:min(len(b), 64)]) }

// redis pairs commands with their answers, which come in the same order.
type redis struct {
	pending []*redisCommand
	queued  []*redisCommand // since MULTI
	// early has the first commands that were answered. The connection may have had others under way when the
	// session began. That shows as an answer too many, and the answers are then moved to their true commands.
	early   []*redisCommand
	settled bool

	hasWritten bool
	doubt      *doubt // while that may have happened, and has not been ruled out
}

// A doubt is shared by the commands that may have been given the answers of earlier ones.
type doubt struct{ cleared bool }

// beginWrite is told whether the service awaited an answer as it made a write. If it did not, then every answer has come,
// and any that was too many has been moved.
func (r *redis) beginWrite(overlaps bool) {
	if overlaps && !r.hasWritten {
		r.doubt = new(doubt)
	} else if !overlaps && r.doubt != nil {
		r.doubt.cleared, r.doubt = !r.settled, nil
	}
	r.hasWritten = true
}

func (r *redis) request(b []byte, m *message) int {
	v, size, err := ReadRESP(b)
	if err != nil || size > 0 && (v.Kind != '*' || len(v.Items) == 0) || len(r.pending) > maxPending {
		return malformed
	}
	if size == 0 {
		return 0
	}
	name := strings.ToUpper(string(v.Items[0].Text))
	o := &Operation{Protocol: Redis, Verb: name, doubt: r.doubt}
	if !redisCommands[name] {
		o.Verb, o.Target = otherVerb, name[:min(len(name), 40)]
	}
	line := []byte(name)
	for _, arg := range v.Items[1:] {
		if name == "AUTH" || name == "HELLO" && strings.EqualFold(string(arg.Text), "auth") {
			break // a password follows
		}
		line = arg.spell(append(line, ' '))
	}
	m.asks(o, line)
	if strings.HasSuffix(name, "SUBSCRIBE") { // its confirmations are pushes
		o.Answered = true
	} else {
		r.pending = append(r.pending, newRedisCommand(o, v.Items[1:]))
	}
	return size
}

var redisPushes = setOf("message pmessage smessage subscribe psubscribe ssubscribe unsubscribe punsubscribe sunsubscribe")

func (r *redis) answer(b []byte, m *message) int {
	const maxEarly = 4096
	v, size, err := ReadRESP(b)
	if err != nil {
		return malformed
	}
	if size == 0 {
		return 0
	}
	var c *redisCommand
	isPush := r.isPush(v)
	if !isPush {
		m.decoded.answers++
	}
	switch {
	case isPush:
		c = &redisCommand{Operation: &Operation{Protocol: Redis, Verb: "PUSH"}}
		if n := len(v.Items); n >= 3 && bytes.HasSuffix(v.Items[0].Text, []byte("message")) {
			c.Verb, c.Record = "MSG", newRecord(Published, string(v.Items[n-2].Text), v.Items[n-1].Text)
		}
	case len(r.pending) > 0:
		c, r.pending = r.pending[0], r.pending[1:]
		if len(r.early) == maxEarly {
			r.early, r.settled = nil, true
		} else if !r.settled {
			r.early = append(r.early, c)
		}
	case len(r.early) > 0:
		c = shiftAnswers(r.early)
	default: // its command was before the session, and may have waited for records
		takeKeyedRecords(otherVerb, v, m)
		return size
	}
	m.answers(c.Operation, v.spell(nil))
	firstRecord := len(m.decoded.Operations)
	c.conclude(v, m)
	r.followTransaction(c, v, m)
	for _, record := range m.decoded.Operations[firstRecord:] {
		record.within, record.doubt = c.Operation, c.doubt
	}
	return size
}

// isPush reports whether a value answers no command. In version 2 of the protocol only its shape says so, and
// the only commands that a subscriber may then be waiting on never have an answer of that shape.
func (r *redis) isPush(v RESP) bool {
	mayBeSubscribed := len(r.pending) == 0 || subscribersCommands[r.pending[0].Verb]
	return v.Kind == '>' || mayBeSubscribed && len(v.Items) > 0 && redisPushes[string(v.Items[0].Text)]
}

var subscribersCommands = setOf("PING QUIT RESET")

// followTransaction gives the commands between MULTI and EXEC their results, which are the items of EXEC's answer.
func (r *redis) followTransaction(c *redisCommand, answer RESP, m *message) {
	if answer.Kind == '+' && string(answer.Text) == "QUEUED" {
		r.queued = append(r.queued, c)
	}
	if c.Verb != "EXEC" && c.Verb != "DISCARD" && c.Verb != "RESET" {
		return
	}
	unseen := len(answer.Items) - len(r.queued) // they were queued before the session
	for i, queued := range r.queued {
		if unseen < 0 {
			queued.Outcome, queued.Failed, queued.Puts = "discarded", c.Verb == "EXEC", nil
			continue
		}
		result := answer.Items[unseen+i]
		queued.Answer = extend("", result.spell(nil))
		queued.conclude(result, m)
	}
	r.queued = nil
}

// shiftAnswers gives each command the answer of the next. It returns the last, which then has none.
func shiftAnswers(all []*redisCommand) *redisCommand {
	for i, c := range all {
		next := new(Operation)
		if i+1 < len(all) {
			next = all[i+1].Operation
		}
		c.Answer, c.Outcome, c.Failed, c.Reads = next.Answer, next.Outcome, next.Failed, next.Reads
		c.settlePuts()
		next.gaveAnswerTo = c.Operation
	}
	return all[len(all)-1]
}

var redisCommands = setOf(`ACL APPEND ASKING AUTH BITCOUNT BITFIELD BITOP BITPOS BLMOVE BLMPOP BLPOP BRPOP BRPOPLPUSH BZMPOP BZPOPMAX BZPOPMIN
	CLIENT CLUSTER COMMAND CONFIG COPY DBSIZE DECR DECRBY DEL DISCARD DUMP ECHO EVAL EVALSHA EVALSHA_RO EVAL_RO EXEC EXISTS EXPIRE EXPIREAT EXPIRETIME
	FCALL FCALL_RO FLUSHALL FLUSHDB FUNCTION GEOADD GEODIST GEOHASH GEOPOS GEORADIUS GEOSEARCH GET GETBIT GETDEL GETEX GETRANGE GETSET
	HDEL HELLO HEXISTS HEXPIRE HGET HGETALL HINCRBY HINCRBYFLOAT HKEYS HLEN HMGET HMSET HRANDFIELD HSCAN HSET HSETNX HSTRLEN HVALS
	INCR INCRBY INCRBYFLOAT INFO KEYS LINDEX LINSERT LLEN LMOVE LMPOP LPOP LPOS LPUSH LPUSHX LRANGE LREM LSET LTRIM MEMORY MGET MOVE MSET MSETNX MULTI
	OBJECT PERSIST PEXPIRE PEXPIREAT PEXPIRETIME PFADD PFCOUNT PFMERGE PING PSETEX PSUBSCRIBE PTTL PUBLISH PUBSUB PUNSUBSCRIBE QUIT
	RANDOMKEY READONLY READWRITE RENAME RENAMENX RESET RESTORE ROLE RPOP RPOPLPUSH RPUSH RPUSHX
	SADD SCAN SCARD SCRIPT SDIFF SDIFFSTORE SELECT SENTINEL SET SETBIT SETEX SETNX SETRANGE SINTER SINTERCARD SINTERSTORE SISMEMBER SMEMBERS SMISMEMBER
	SMOVE SORT SPOP SPUBLISH SRANDMEMBER SREM SSCAN SSUBSCRIBE STRLEN SUBSCRIBE SUNION SUNIONSTORE SUNSUBSCRIBE TIME TOUCH TTL TYPE
	UNLINK UNSUBSCRIBE UNWATCH WAIT WATCH XACK XADD XAUTOCLAIM XCLAIM XDEL XGROUP XINFO XLEN XPENDING XRANGE XREAD XREADGROUP XREVRANGE XTRIM
	ZADD ZCARD ZCOUNT ZDIFF ZDIFFSTORE ZINCRBY ZINTER ZINTERSTORE ZLEXCOUNT ZMPOP ZMSCORE ZPOPMAX ZPOPMIN ZRANDMEMBER ZRANGE ZRANGEBYLEX ZRANGEBYSCORE
	ZRANGESTORE ZRANK ZREM ZREMRANGEBYLEX ZREMRANGEBYRANK ZREMRANGEBYSCORE ZREVRANGE ZREVRANGEBYLEX ZREVRANGEBYSCORE ZREVRANK ZSCAN ZSCORE ZUNION ZUNIONSTORE`)
