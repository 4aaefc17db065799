package stores

import (
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/protocols"
)

// redisValues returns the values that b begins with, and reports whether they are all of it.
func redisValues(b []byte) (values []protocols.RESP, whole bool) {
	for len(b) > 0 {
		v, size, _ := protocols.ReadRESP(b) // the size of what is not RESP is 0
		if size == 0 {
			return values, false
		}
		values, b = append(values, v), b[size:]
	}
	return values, true
}

// redisCommands splits a request into commands, and each into its arguments. It reports false unless all of it is RESP.
func redisCommands(b []byte) (commands [][][]byte, ok bool) {
	values, whole := redisValues(b)
	for _, v := range values {
		if !whole || v.Kind != '*' || len(v.Items) == 0 {
			return nil, false
		}
		var args [][]byte
		for _, item := range v.Items {
			args = append(args, item.Text)
		}
		commands = append(commands, args)
	}
	return commands, len(commands) > 0
}

func setOf(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// The commands of Redis that are understood, by what they touch. Any other may read and write every key, as a script may.
var (
	redisNoData   = setOf("auth command discard echo exec hello multi ping quit readonly select unwatch watch")
	redisReadsOne = setOf(`bitcount get getbit getrange hexists hget hgetall hkeys hlen hmget hscan hstrlen hvals lindex llen lpos lrange pttl
		scard sismember smembers smismember sscan strlen ttl type xlen xrange xrevrange zcard zcount zmscore zrange zrangebyscore zrank
		zrevrange zrevrangebyscore zrevrank zscan zscore`)
	redisWritesOne = setOf(`append decr decrby expire expireat getdel getex getset hdel hincrby hincrbyfloat hmset hset hsetnx incr incrby
		incrbyfloat linsert lpop lpush lpushx lrem lset ltrim persist pexpire pexpireat pfadd psetex publish rpop rpush rpushx sadd set setbit setex
		setnx setrange spop srem xack xadd xdel xtrim zadd zincrby zpopmax zpopmin zrem zremrangebyrank zremrangebyscore`)
	// Any argument of these may be a key.
	redisReadsMany  = setOf("exists mget pfcount sdiff sinter sunion xread")
	redisWritesMany = setOf(`blmove blpop brpop brpoplpush bzpopmax bzpopmin del lmove mset msetnx rpoplpush sdiffstore
		sinterstore smove subscribe sunionstore unlink unsubscribe xreadgroup`)
	redisReadsAll = setOf("dbsize info keys randomkey scan time")
	redisClocks   = setOf("eval eval_ro evalsha evalsha_ro fcall fcall_ro pttl time ttl")
	// redisTroubles begin the errors that tell of the server's own condition.
	redisTroubles = setOf("ASK BUSY CLUSTERDOWN LOADING MASTERDOWN MISCONF MOVED NOREPLICAS OOM READONLY TRYAGAIN")
)

// namesClient reports whether a command only labels its connection.
func namesClient(args []string) bool {
	return args[0] == "client" && len(args) > 2 && slices.Contains([]string{"setinfo", "setname", "maint_notifications"}, strings.ToLower(args[1]))
}

// A redisSession follows one connection.
type redisSession struct {
	database string // "" for the first
	watch    *op    // what the next EXEC depends on, or nil
	queued   *transaction
}

func (s *redisSession) setUp(process int, preamble []byte) {
	s.decode(&Call{Process: process, Request: preamble})
}

func (s *redisSession) decode(c *Call) (ops []*op, ok bool) {
	commands, ok := redisCommands(c.Request)
	if !ok {
		return nil, false
	}
	answers, whole := redisValues(c.Answer)
	for i, command := range commands {
		args := make([]string, len(command))
		for j, arg := range command {
			args[j] = withoutClock(arg, c.Clock)
		}
		args[0] = strings.ToLower(args[0])
		o := s.follow(c, args)
		if o == nil {
			continue
		}
		answer := protocols.RESP{}
		if i < len(answers) {
			answer = answers[i]
		}
		o.context, o.blind = digest(0, s.database), o.blind && !answer.IsError()
		o.findExpiry(args[0], command[1:])
		if s.queued != nil {
			s.queued.add(o)
		}
		ops = append(ops, o)
	}
	c.troubled = slices.ContainsFunc(answers, func(v protocols.RESP) bool {
		return v.IsError() && redisTroubles[strings.SplitN(string(v.Text), " ", 2)[0]]
	})
	if !whole || len(answers) > len(commands) || slices.ContainsFunc(answers, func(v protocols.RESP) bool { return v.Kind == '>' }) {
		ops = append(ops, pushed(c, channelsOf(answers, len(commands), whole)))
	}
	return ops, true
}

// channelsOf returns the channels of the published messages among the answers to some commands, or nil if those may hold any other push.
func channelsOf(answers []protocols.RESP, commands int, whole bool) (channels []string) {
	for _, v := range answers {
		if len(v.Items) == 3 && string(v.Items[0].Text) == "message" && !strings.HasPrefix(string(v.Items[1].Text), "__") {
			channels = append(channels, string(v.Items[1].Text))
		}
	}
	if !whole || len(answers) != commands+len(channels) {
		return nil
	}
	return slices.Compact(channels)
}

// follow takes one command, and returns its op, if it has one.
func (s *redisSession) follow(c *Call, args []string) *op {
	name, watch := args[0], s.watch
	switch {
	case name == "select" && len(args) == 2:
		s.database = strings.TrimPrefix(args[1], "0")
	case name == "watch" && watch == nil:
		s.watch = &op{verb: commands, in: &transaction{begin: c}, scope: scope{tables: args[1:]}}
	case name == "watch":
		watch.scope.tables = slices.Concat(watch.scope.tables, args[1:])
	case name == "unwatch":
		s.watch = nil
	case name == "multi":
		s.queued = &transaction{begin: c, explicit: true}
	case name == "exec", name == "discard":
		if s.queued != nil {
			s.queued.end, s.queued.rolledBack, c.commits = c, name == "discard", append(c.commits, s.queued.ops...)
		}
		s.watch, s.queued = nil, nil
	}
	if name == "exec" && watch != nil {
		watch.call, watch.in.end, watch.shape = c, c, "exec\x00"+strings.Join(watch.scope.tables, "\x00")
		watch.text = abridge("exec, which watches " + strings.Join(watch.scope.tables, " "))
		return watch
	}
	if redisNoData[name] || namesClient(args) {
		return nil
	}
	o := redisOp(name, args[1:])
	o.call, o.in = c, &transaction{begin: c, end: c}
	o.text, o.shape, o.statement = abridge(strings.Join(args, " ")), strings.Join(args, "\x00"), name
	return o
}

func redisOp(name string, args []string) *op {
	o := &op{writes: !redisReadsAll[name]}
	switch {
	case len(args) == 0:
	case redisReadsOne[name], redisWritesOne[name]:
		o.verb, o.writes, o.scope.tables = commands, redisWritesOne[name], args[:1]
	case redisReadsMany[name], redisWritesMany[name]:
		o.verb, o.writes, o.scope.tables = commands, redisWritesMany[name], args
	}
	timed := slices.ContainsFunc(args, func(arg string) bool { return strings.Contains(arg, clockMark) })
	o.blind = name == "setex" || name == "psetex" || name == "mset" || name == "set" && isUnconditional(args)
	o.waits = strings.HasPrefix(name, "bl") || strings.HasPrefix(name, "br") || strings.HasPrefix(name, "bz") || strings.HasPrefix(name, "xread")
	o.writesClock = o.writes && (timed || redisClocks[name])
	o.readsClock = redisClocks[name] || timed && (!o.writes || name == "zremrangebyscore" || name == "xtrim")
	return o
}

// isUnconditional reports whether the arguments of a SET are a key, a value, and at most a time to live.
func isUnconditional(args []string) bool {
	return len(args) == 2 || len(args) == 4 && expiryOptions[strings.ToLower(args[2])] != expiryForm{}
}
