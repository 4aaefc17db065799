package redis

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const grace = 2000 // µs, by which any rerun may move a request

// findMayExpire finds the keys from before the window. Any of them may have been given a time to live then.
func (m *image) findMayExpire(absent map[string]bool) {
	m.mayExpire = map[string]int64{}
	for _, r := range m.recording.Requests {
		for _, o := range outcomes(r) {
			for _, key := range o.keys {
				if subject := subjectOf(o.database, key); !absent[subject] && !m.lasting.Has(key) {
					m.mayExpire[subject] = max(m.mayExpire[subject], r.Finished+grace)
				}
			}
		}
	}
	m.findVanishing()
	m.findLingering()
}

// findLingering finds the keys that may have expired before their first use, since that does not show them to exist.
func (m *image) findLingering() {
	m.lingers = map[string]int64{}
	for _, r := range m.recording.Requests {
		for _, o := range outcomes(r) {
			for i, key := range o.keys {
				subject := subjectOf(o.database, key)
				if _, isUsed := m.lingers[subject]; isUsed {
					continue
				}
				m.lingers[subject] = 0
				if !o.showsKey(i) && !m.lasting.Has(key) {
					m.lingers[subject] = r.Sent - grace
				}
			}
		}
	}
}

// checkLasting looks for a plain command that contradicts the declaration. A script or a transaction may give its time to live to another key.
func (m *image) checkLasting() error {
	for _, r := range m.recording.Requests {
		if all := outcomes(r); len(all) == 1 && len(all[0].keys) == 1 {
			if err := m.lasting.Check(r, all[0].keys[0]); err != nil {
				return err
			}
		}
	}
	return nil
}

// findVanishing finds when such a key may have expired before its last use: after a use that may have left something in it,
// unless the next shows that it was still there. Once its whole value is set, later uses show nothing of the older one.
func (m *image) findVanishing() {
	m.vanishes = map[string][][2]int64{}
	found := map[string]int64{} // when each last held something, unless it has since been found empty
	replaced := map[string]bool{}
	for _, r := range m.recording.Requests {
		for _, o := range outcomes(r) {
			for i, key := range o.keys {
				subject := subjectOf(o.database, key)
				if m.mayExpire[subject] == 0 || replaced[subject] {
					continue
				}
				existed, isBlind := o.showsKey(i), o.writes && !slices.Contains(removing, o.args[0])
				replaced[subject] = slices.Contains(r.Defines, subject)
				switch {
				case replaced[subject] && !existed && found[subject] != 0:
					m.mayExpire[subject] = found[subject]
				case replaced[subject]:
					m.mayExpire[subject] = r.Finished + grace
				case !existed && found[subject] != 0:
					m.vanishes[subject] = append(m.vanishes[subject], [2]int64{found[subject], r.Sent - grace})
				}
				delete(found, subject)
				if existed || isBlind || !isEmpty(o.answer) {
					found[subject] = r.Finished + grace
				}
			}
		}
	}
}

// removing are the writes that never make a key, and say whether they found something.
var removing = []string{
	"del", "unlink", "getdel", "getex", "expire", "pexpire", "expireat", "pexpireat", "persist",
	"hdel", "srem", "spop", "zrem", "zpopmin", "zpopmax", "zremrangebyscore", "lrem", "lpop", "rpop",
}

// showsKey reports whether the answer shows that the command's i-th key existed before it.
func (o outcome) showsKey(i int) bool {
	if seed, shown := firstValue(o.args, i, o.answer); shown {
		return len(seed) > 1
	}
	switch name := o.args[0]; {
	case o.answer.Kind == 0 || o.answer.IsError():
		return false
	case name == "set": // firstValue has the answers that show that it did not
		return hasOption(o.args[3:], "nx", "xx")
	case name == "lpush", name == "rpush":
		return true
	case slices.Contains([]string{"setnx", "hsetnx", "hset", "sadd", "zadd"}, name):
		return string(o.answer.Text) == "0" && !hasOption(o.args[2:], "xx")
	default:
		return len(o.keys) == 1 && (!o.writes || slices.Contains(removing, name)) && !isEmpty(o.answer)
	}
}

// isEmpty reports whether an answer is one that a key which does not exist would give.
func isEmpty(v value) bool {
	if strings.ContainsRune("_*%~", rune(v.Kind)) {
		return !slices.ContainsFunc(v.Items, func(item value) bool { return !isEmpty(item) && string(item.Text) != "0" }) // the cursor of a scan
	}
	said := string(v.Kind) + string(v.Text)
	return said == ":0" || said == ":-2" || said == "+none" || said == "$"
}

var expiryInScript = regexp.MustCompile(`(?i)expire|setex|['"][pe]x['"]`)

// setsExpiry reports whether a command may give its keys a time to live.
func (m *image) setsExpiry(args []string) bool {
	switch name := args[0]; {
	case isScript(name):
		return expiryInScript.MatchString(m.sourceOf(args))
	case name == "set", name == "getex":
		return hasOption(args[min(2, len(args)):], "ex", "px", "exat", "pxat", "keepttl")
	default:
		return strings.Contains(name, "expire") || strings.HasSuffix(name, "setex")
	}
}

// lifetimes returns the time to live that a command gives its keys, if any, as engine.Meaning has it.
func (m *image) lifetimes(args []string, clock int64) []int64 {
	if !m.setsExpiry(args) {
		return nil
	}
	form, rest := args[0], args[min(2, len(args)):]
	if form == "set" || form == "getex" {
		at := slices.IndexFunc(rest, func(arg string) bool { return hasOption([]string{arg}, "ex", "px", "exat", "pxat") })
		if at < 0 {
			return nil
		}
		form, rest = strings.ToLower(rest[at]), rest[at+1:]
	}
	if len(rest) == 0 || isScript(form) {
		return []int64{0}
	}
	lifetime, _ := strconv.ParseInt(rest[0], 10, 64) // 0 is not known
	lifetime *= 1000
	if form[0] != 'p' && !strings.HasPrefix(form, "hp") {
		lifetime *= 1000
	}
	if strings.HasSuffix(form, "at") {
		lifetime -= clock
	}
	return []int64{lifetime}
}
